package core

// Doubt returns what InDoubt does, and the runs of the peers whose copies the doubt rests on. A disk is damaged before
// its run begins. So a manifest that was asked for after this call follows all the damage that the replica
// has found, for as long as Doubt returns the same runs. Only such a manifest may be given to Settle.
func (r *Replica) Doubt() (copied Runs, inDoubt bool) {
	for i, p := range r.peers {
		if p.copied {
			copied[i] = p.run
		}
	}
	return copied, r.InDoubt()
}
