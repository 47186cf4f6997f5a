package core

// Two disks that go back in time together leave no trace inside the shard if the third replica was not looking.
// Spenders see every ballot, so they remember each replica's mark, and show it to the replica on every new link.

// A Sighting is a replica's mark in the last ballot that a spender counted, and the run and the machine that sent that ballot.
type Sighting struct {
	Run         RunID     `json:"run"`
	Mark        Mark      `json:"mark"`
	Replacement uint32    `json:"replacement,omitempty"`
	Number      RunNumber `json:"number,omitempty"`
}

func (s Sighting) machine() Machine { return Machine{uint16(s.Mark >> generationShift), s.Replacement} }

// After returns the sighting of replica i after one of its ballots. The ballot does not count if the spender has seen
// a later machine or a twin vote in that place, or if the log lists one. The sighting then names that machine.
func (s Sighting) After(i int, b *Ballot, listed Machine) (next Sighting, counts bool) {
	next = Sighting{b.Runs[i], b.Mark, b.Replacement, b.Number}
	switch holder := s.machine().Latest(listed); {
	case b.Mark == 0:
		return s, true
	case holder.Latest(next.machine()) == next.machine():
		return next, true
	case holder != s.machine():
		s = Sighting{Mark: Mark(holder.Generation) << generationShift, Replacement: holder.Replacement}
	}
	return s, false
}

// A Showing is what a spender tells a replica first on a link.
type Showing struct {
	// Sighting is of that replica, and Shard has those of all.
	Sighting
	Shard [MaxReplicas]Sighting
	Shape Shape
	// Brief says that Shard has only generations, as in a showing to or from the last release.
	Brief bool
}

// ShowingTo returns what a spender with these sightings shows replica i.
func ShowingTo(shape Shape, i int, seen [MaxReplicas]Sighting) Showing {
	return Showing{Sighting: seen[i], Shard: seen, Shape: shape}
}

// Show takes in what a spender last saw. The replica refuses from now on any machine whose successor the spender has seen.
//
// The disk is damaged if an earlier run got further than this one knows. In a shard of three it is also damaged if a peer has voted
// in a later generation than it knows, since no machine votes before both peers have stored that. One of five may only have missed it.
//
// The first spenders may have known no better, so damage can come out at any time. The replica then stops voting, and
// Show reports that it is recalled. The caller gives the spender time to reach the peers too, and calls Rejoin.
func (r *Replica) Show(seen Showing) (recalled bool) {
	if seen.Run == r.Run() || r.madeGood(seen) {
		seen.Mark = 0
	}
	old := seen.Mark > r.known
	for i, s := range seen.Shard {
		old = old || r.config.Shape == Three && s.machine().Generation > r.state.Machines[i].Generation
		r.learn(i, s.machine())
	}
	// A disk that has never voted goes by the log, so that a new fleet's ledger can be created again.
	if r.unused || !old || r.Superseded() {
		return false
	}
	// A replica that started alone has copied a quorum of voting peers, and so lacks nothing,
	// unless it went back with one of them before an earlier start.
	if r.voting && !r.together && (seen.Mark <= r.known || !r.startedTogetherSince(seen)) {
		return false
	}
	// The mark itself rises only when the replica votes, or a shard that has lost all its disks would not look new.
	r.shown = max(r.shown, seen.Mark)
	recalled = !r.state.Damaged && (r.voting || r.together && r.vouched)
	if !r.state.Damaged && r.refilledAPeerSince(seen) || recalled && r.sawDamage != 0 {
		r.sawRefills().Mark |= 1 << r.config.Index
	}
	r.state.Damaged, r.dirty = true, true
	r.accuse(seen.Shard)
	if recalled {
		r.voting, r.recalled = false, true
		for i := range r.peers {
			r.peers[i] = peer{challenge: r.peers[i].challenge}
		}
	}
	return recalled
}

// Rejoin has a recalled replica go through its start again.
func (r *Replica) Rejoin() { r.recalled = false }

// Vouch says that enough spenders have shown their marks.
func (r *Replica) Vouch() {
	r.vouched = true
	if !r.voting {
		r.tryVoting()
	}
}

// AwaitsSpenders reports whether the replica cannot yet tell that its disk is not old.
func (r *Replica) AwaitsSpenders() bool {
	return !r.voting && !r.state.Damaged && r.needsVouching()
}

func (r *Replica) needsVouching() bool { return !r.vouched && !r.unused }

// mayBeRecalled reports whether the first spenders would recall the replica if it voted now on a disk that has lost something.
// It then waits for them. A vote tells the operator that the disk is made good, and that the shard can bear the loss of another.
func (r *Replica) mayBeRecalled() bool { return r.together && r.needsVouching() }

// AwaitsOnlySpenders reports whether the replica has copied both peers, and votes once enough spenders have come.
func (r *Replica) AwaitsOnlySpenders() bool {
	waits := r.AwaitsSpenders() || !r.voting && r.mayBeRecalled() && !r.InDoubt()
	return waits && r.most(func(p *peer) bool { return p.copiedOnce })
}
