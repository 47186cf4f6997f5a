package core

// Two disks that go back in time together leave no trace inside the shard if the third replica was not looking.
// Spenders see every ballot, so they remember each replica's mark, and show it to the replica when it starts.

// Show takes in the mark that a spender last saw. A disk that is behind it is damaged.
func (r *Replica) Show(seen Mark) {
	// A disk that has never voted goes by the log, so that a new fleet's ledger can be created again.
	if r.voting || r.unused || seen <= r.state.Marks[r.config.Index] {
		return
	}
	// The mark itself rises only when the replica votes, or a shard that has lost all its disks would not look new.
	r.shown = max(r.shown, seen)
	r.state.Damaged, r.dirty = true, true
}

// Vouch says that the spenders in reach have shown their marks.
func (r *Replica) Vouch() {
	r.vouched = true
	if !r.voting {
		r.tryVoting()
	}
}

// AwaitsSpenders reports whether the replica cannot yet tell that its disk is not old.
func (r *Replica) AwaitsSpenders() bool {
	return !r.voting && !r.state.Damaged && !r.vouched && !r.unused
}
