// Package founding decides when a ledger shard begins a new life, who founds it, and which token epochs it has.
// It has no I/O and no clock, so the ledger's simulation drives the same code as the controller.
//
// Three rules keep a token from being accepted twice:
//   - A life keeps the epochs of the one before only if a quorum has agreeing seals, and only those runs found it.
//   - Any other life begins after the last epoch that the one before was given.
//   - Replicas act on a life only once a cosigned manifest holds it.
package founding

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// A Shard is what one leader of the log has heard from one shard's replicas. The zero value has heard nothing.
// Times must come from a clock that never steps.
type Shard struct {
	reports [lives.MaxPlaces]heard
	places  int
	// listening is since when the leader has run without a pause, and looked when it last ran.
	listening, looked time.Time
	// stuck is since when life stuckIn has needed a successor that its replicas could found, or zero.
	stuck   time.Time
	stuckIn uint32
	// reach and miss count the gateways that reach a voting quorum of the shard, and those that do not.
	reach, miss int
}

type heard struct {
	Report
	// at is when the report came, and since when that run has said the same.
	at, since time.Time
}

func (h heard) counts(now time.Time) bool { return h.State != "" && now.Sub(h.at) < Lapse }

// Hear takes in a valid report, given the shard's life as the log has it.
func (s *Shard) Hear(now time.Time, life lives.Life, r Report) Answer {
	// A replaced machine may run on, and must not hide its successor.
	if last := s.reports[r.Place]; !last.counts(now) || r.Run.Generation >= last.Run.Generation {
		if !last.counts(now) || last.State != r.State || last.Run != r.Run || last.Life != r.Life {
			last.since = now
		}
		s.reports[r.Place], s.places = heard{r, now, last.since}, r.Places
	}
	s.look(now, life)
	// A voter that this leader does not hear may still make a quorum with the one that it would ask to seal.
	serves := s.reach > s.miss && life.Origin != lives.Ending
	return Answer{Seal: (r.State == Voting || r.Announced) && r.Life == life.Number && s.stuckFor(now, Patience) && !serves}
}

// HearGateways takes in how many gateways now reach a voting quorum of the shard, and how many do not.
func (s *Shard) HearGateways(reach, miss int) { s.reach, s.miss = reach, miss }

// Step returns what the log should say of the shard next, given what it says now and the token epoch in use.
// A result that is never logged does no harm.
func (s *Shard) Step(now time.Time, life lives.Life, inUse uint32) lives.Life {
	c := s.look(now, life)
	sealed := s.agreeing(c.applicants, life)
	for place := range c.voters.places() {
		life.Absentees[place] = lives.Absentee{} // it has a run in this life, so no earlier seal of it can agree
	}
	switch {
	case life.Origin != lives.Unborn && sealed.size() >= s.quorum():
		// Nothing follows a quorum of agreeing seals. But voters that are being asked to seal get a moment to become
		// founders too, since they could not join through a founder that takes no connections.
		if c.voters == 0 || !s.stuckFor(now, Patience) || s.stuckFor(now, Patience+2*ReportEvery) {
			next := s.found(life, lives.Sealed, sealed)
			next.Absentees = s.absentees(life, sealed, c.heard)
			return next
		}
	case c.voters.size() >= s.quorum():
		// A founder that has yet to read its name needs it, to vote or to present its seal.
		if named(life.Founders)&^c.voters == 0 {
			life.Founders = lives.Vector{}
		}
		if inUse >= life.First {
			life.Last = max(life.Last, inUse)
		}
	case c.applicants.size() < s.quorum():
	case life.Origin == lives.Unborn:
		if c.applicants.size() == s.places || s.stuckFor(now, Patience) {
			return s.found(life, lives.New, c.applicants)
		}
	case s.mayWithdraw(c) && !s.stuckFor(now, Grace):
	case s.allApplied(c), s.stuckFor(now, Patience) && (sealed|s.maySeal(now, life, c, sealed)).size() < s.quorum():
		return s.found(life, lives.Broken, c.applicants)
	}
	return life
}

// allApplied reports whether every place has applied again since the last of them began to. There was then a moment with no voter,
// after which nobody can join, and no further seal can come.
func (s *Shard) allApplied(c census) bool {
	reports := s.reports[:s.places]
	last := slices.MaxFunc(reports, func(a, b heard) int { return a.since.Compare(b.since) }).since
	return c.applicants.size() == s.places && !slices.ContainsFunc(reports, func(r heard) bool { return !r.at.After(last) })
}

// mayWithdraw reports whether some applicant's seal may yet agree with the others, once it has withdrawn the run that it announced.
func (s *Shard) mayWithdraw(c census) bool {
	for place := range c.applicants.places() {
		if r := s.reports[place]; r.Announced && r.Seal != nil {
			return true
		}
	}
	return false
}

// maySeal returns the places that have not applied, and whose seals a break still waits for: for Grace
// those that have not been silent for long, and for PlannedGrace those that may have stopped by plan.
func (s *Shard) maySeal(now time.Time, life lives.Life, c census, sealed set) (may set) {
	for place, r := range s.reports[:s.places] {
		if !s.stuckFor(now, Grace) && min(now.Sub(r.at), now.Sub(s.listening)) < Grace {
			may |= 1 << place
		}
	}
	if !s.stuckFor(now, PlannedGrace) {
		may |= s.awaited(life, sealed)
	}
	return may &^ c.applicants
}

// Count returns how many replicas are heard to vote in a life, how many to apply, and how many the shard has, or 0 if none has said.
func (s *Shard) Count(now time.Time, life lives.Life) (voters, applicants, places int) {
	c := s.census(now, life)
	return c.voters.size(), c.applicants.size(), s.places
}

// Votes reports whether a quorum is heard to vote in a life.
func (s *Shard) Votes(now time.Time, life lives.Life) bool {
	return s.census(now, life).voters.size() >= s.quorum()
}

// Returning reports whether a shard lacks a quorum of voters, and has one with the replicas that are back with seals that agree, or may yet.
// Its next life may then keep its epochs.
func (s *Shard) Returning(now time.Time, life lives.Life) bool {
	c := s.census(now, life)
	back := c.voters | s.agreeing(c.applicants, life)
	if s.mayWithdraw(c) {
		back |= s.withSeals(c.applicants, life)
	}
	if life.Origin == lives.Sealed {
		back |= c.founders
	}
	return c.voters.size() < s.quorum() && back.size() >= s.quorum()
}

// withSeals returns the applicants whose seals count in a life.
func (s *Shard) withSeals(applicants set, life lives.Life) (sealed set) {
	for place := range applicants.places() {
		sealed |= s.agreeing(1<<place, life)
	}
	return sealed
}

// VotedSince is Votes by the reports that have come after a time.
func (s *Shard) VotedSince(since, now time.Time, life lives.Life) bool {
	voters, n := s.census(now, life).voters, 0
	for place, r := range s.reports {
		if voters.has(place) && r.at.After(since) {
			n++
		}
	}
	return n >= s.quorum()
}

func (s *Shard) quorum() int { return s.places/2 + 1 }
func (s *Shard) all() set    { return 1<<s.places - 1 }

// A set has a bit for each place.
type set uint8

func (s set) has(place int) bool { return s>>place&1 != 0 }
func (s set) size() int          { return bits.OnesCount8(uint8(s)) }

func (s set) places() iter.Seq[int] {
	return func(yield func(int) bool) {
		for place := range lives.MaxPlaces {
			if s.has(place) && !yield(place) {
				return
			}
		}
	}
}

// named returns the places in which a vector has a run.
func named(v lives.Vector) (places set) {
	for place, run := range v {
		if run.ID != 0 {
			places |= 1 << place
		}
	}
	return places
}

// A census sorts the places whose reports count. Founders are those that have yet to learn that they were named.
type census struct{ heard, voters, founders, applicants set }

func (s *Shard) census(now time.Time, life lives.Life) (c census) {
	for place, r := range s.reports[:s.places] {
		if !r.counts(now) {
			continue
		}
		bit := set(1) << place
		switch c.heard |= bit; {
		case r.State != Voting && r.Run.ID != 0 && r.Run == life.Founders[place]:
			c.founders |= bit
		case r.Life != life.Number:
		case r.State == Voting && life.Origin != lives.Unborn:
			c.voters |= bit
		case r.State == Applying:
			c.applicants |= bit
		}
	}
	return c
}

// look takes a census, and keeps the timers by it.
func (s *Shard) look(now time.Time, life lives.Life) census {
	if s.looked.IsZero() || now.Sub(s.looked) >= Lapse {
		s.listening, s.stuck = now, time.Time{}
	}
	s.looked = now
	c := s.census(now, life)
	voters, applicants := (c.voters | c.founders).size(), c.applicants.size()
	stuck := voters < s.quorum() && s.quorum() <= voters+applicants
	// A voter that takes no connections still reports, and keeps its peers from joining. Those with seals can vote as founders.
	if s.miss > s.reach && s.withSeals(c.applicants, life) != 0 {
		stuck = s.quorum() <= voters+applicants
	}
	switch life.Origin {
	case lives.Trusting:
		stuck = applicants >= s.quorum() // voters of the earlier release send no reports
	case lives.Ending:
		stuck = voters+applicants >= s.quorum()
	}
	// To a leader that has only just begun to listen, a sound voter may look like a lost one.
	if informed := c.heard.size() == s.places || now.Sub(s.listening) >= Lapse; !stuck || !informed {
		s.stuck = time.Time{}
	} else if s.stuck.IsZero() || s.stuckIn != life.Number {
		s.stuck, s.stuckIn = now, life.Number
	}
	return c
}

func (s *Shard) stuckFor(now time.Time, d time.Duration) bool {
	return !s.stuck.IsZero() && now.Sub(s.stuck) >= d
}

func (s *Shard) found(life lives.Life, origin lives.Origin, founders set) lives.Life {
	life = lives.Life{Shard: life.Shard, Number: life.Number + 1, Origin: origin, First: life.First, Last: life.Last}
	for place, r := range s.reports {
		if founders.has(place) {
			life.Founders[place] = r.Run
		}
	}
	if origin != lives.Sealed {
		life.First = life.Last + 1
	}
	return life
}
