package core

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// Follow takes in what a cosigned manifest says: the shard's life, the floors, and the
// open epochs that are mapped to this shard. An old manifest does no harm.
func (r *Replica) Follow(life lives.Life, floors Floors, open []Terms) {
	if r.logged == nil || life.Number >= r.logged.Number {
		r.logged = &life
	}
	r.enter(life.Number)
	if life.Origin != lives.Unborn {
		floors[Tokens] = max(floors[Tokens], life.First)
	}
	r.close(floors)
	current := life.Number == r.state.Life
	for _, t := range open {
		if t.Epoch.Kind == Quota || current && life.Has(t.Epoch.Number) {
			r.open(t)
		}
	}
	if current {
		r.heedFounders(life)
	}
}

// enter takes in that a life has been founded. No run and no token epoch carries over from an earlier one.
func (r *Replica) enter(life uint32) {
	if life <= r.state.Life {
		return
	}
	if r.phase <= voting {
		r.seal() // which counts in the new life too, until this replica has joined it
		r.beginRun()
	}
	r.state.Life, r.announced, r.dirty = life, false, true
	r.state.Open = slices.DeleteFunc(r.state.Open, func(t Terms) bool { return t.Epoch.Kind == Tokens })
}

// heedFounders acts on the founder that the log names in this replica's place.
func (r *Replica) heedFounders(life lives.Life) {
	named := RunID(life.Founders[r.config.Index].ID)
	switch {
	case named == 0 || r.phase > voting:
	case named == r.applicant:
		r.applicant, r.applied = RunID(r.random()), false
		// A run that this process has announced in the life would displace the founder.
		if !r.announced {
			r.beginRun()
			r.beginVoting(life.Founders)
		}
	case !r.announced && slices.Contains(r.state.Withdrawn[:], named) && (r.state.Seal == nil || r.state.Seal.Life < life.Number):
		// That founder stopped before it knew, so it has never voted or granted, and this disk has all that it held.
		r.state.Seal, r.dirty = &founding.Seal{Life: life.Number, Vector: life.Founders}, true
	}
}

func (r *Replica) beginVoting(vector lives.Vector) {
	r.phase, r.vector, r.before = voting, vector, vector
	r.state.Seal, r.state.Damaged, r.dirty = nil, false, true
	clear(r.state.Withdrawn[:])
}

// seal ends a voting run for good, and keeps its last word. The caller then gives the process another phase.
func (r *Replica) seal() {
	if r.phase == voting {
		r.state.Seal, r.dirty = &founding.Seal{Life: r.state.Life, Vector: r.vector, Before: new(r.before)}, true
	}
}

// raise puts a run in a voter's vector, if it is higher than the one there.
func (r *Replica) raise(place int, run lives.Run) {
	if r.vector[place].Compare(run) < 0 {
		r.before[place], r.vector[place] = r.vector[place], run
	}
}

// isAnnounced reports whether the present run has asked for grants, and does not vote yet. Its peers' seals then name it, and not this disk's.
func (r *Replica) isAnnounced() bool { return r.phase == starting && r.own().Number > 0 }

// withdrawAnnounced keeps the word that such a run never voted. The caller then ends the run.
func (r *Replica) withdrawAnnounced() {
	if r.isAnnounced() {
		r.withdraw(r.Run())
	}
}

// withdraw stores a run's ID. A full list keeps its oldest, since an entry that waits for witnesses is likeliest to name the first applicant.
func (r *Replica) withdraw(id RunID) {
	ids := r.state.Withdrawn[:]
	if ids[len(ids)-1] != 0 {
		ids = ids[:len(ids)-1]
	}
	copy(ids[1:], ids)
	ids[0], r.dirty = id, true
}

// Stop ends the process's last run. Once the caller has committed what is pending, the disk has its seal.
func (r *Replica) Stop() {
	r.seal()
	r.withdrawAnnounced()
	if r.applied {
		r.withdraw(r.applicant)
		r.applied = false
	}
	r.phase = max(r.phase, stopped)
}

// LeavesSeal reports whether the process has stopped, and has a seal on its disk. The caller then tells its peers.
func (r *Replica) LeavesSeal() bool {
	return r.phase == stopped && r.state.Seal != nil && !r.Pending() && !r.Rewriting()
}

// HearStop takes in that a peer's run has stopped by plan, and has left a seal.
func (r *Replica) HearStop(from int, run RunID) {
	r.mayHaveStopped |= 1 << from
	r.stoppedRuns[from] = run
}

// displace ends the process, since another has its place.
func (r *Replica) displace() {
	r.Stop()
	r.phase = displaced
}

// Displaced reports whether the replica has heard of a later run or machine in its place, and must exit.
func (r *Replica) Displaced() bool { return r.phase == displaced }

// Doing returns what a report would say that the replica is doing.
func (r *Replica) Doing() founding.State {
	switch {
	case r.phase == voting:
		return founding.Voting
	case r.phase > voting || r.mayAnnounce() || r.waitsInLifeZero():
		return founding.Joining
	}
	return founding.Applying
}

// Report returns the replica's word to the controller, or false if it has none. An application
// names the life that it would end, so only a replica that has seen a manifest can make one.
func (r *Replica) Report() (founding.Report, bool) {
	if r.logged == nil || r.phase > voting {
		return founding.Report{}, false
	}
	report := founding.Report{
		Shard: r.config.Shard, Place: r.config.Index, Places: r.config.Shape.Replicas(),
		State: r.Doing(), Life: r.logged.Number, Run: lives.Run{Generation: r.config.Machine.Generation},
	}
	switch report.State {
	case founding.Voting:
		report.Life, report.Run.Number, report.Run.ID = r.state.Life, r.own().Number, r.own().ID
	case founding.Applying:
		report.Run.ID, report.Seal, r.applied = uint64(r.applicant), r.state.Seal, true
		report.Stopped, report.Announced = uint8(r.mayHaveStopped), r.isAnnounced()
		for _, id := range r.state.Withdrawn {
			if id != 0 {
				report.Withdrawn = append(report.Withdrawn, uint64(id))
			}
		}
	case founding.Joining:
	}
	return report, true
}

// Obey takes in the controller's answer to a report.
func (r *Replica) Obey(report founding.Report, answer founding.Answer) {
	if answer.Seal && r.phase == voting && report.Run.ID == r.own().ID {
		r.seal()
		r.beginRun()
	} else if answer.Seal && report.Announced && r.isAnnounced() {
		r.beginRun()
	}
}
