// Package founding decides when a ledger shard begins a new life, who founds it, and which token epochs it has.
// It has no I/O and no clock, so the ledger's simulation drives the same code as the controller.
//
// Three rules keep a token from being accepted twice:
//   - A life keeps the epochs of the one before only if a quorum has agreeing seals of that life, and only those runs found it.
//   - Any other life begins after the last epoch that the one before was given.
//   - Replicas act on a life only once a cosigned manifest holds it.
package founding

import (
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
	return Answer{Seal: r.State == Voting && r.Life == life.Number && s.stuckFor(now, Patience)}
}

// Step returns what the log should say of the shard next, given what it says now and the token epoch in use.
// A result that is never logged does no harm.
func (s *Shard) Step(now time.Time, life lives.Life, inUse uint32) lives.Life {
	c := s.look(now, life)
	sealed := s.agreeing(c.applicants, life.Number)
	switch {
	case life.Origin != lives.Unborn && sealed.size() >= s.quorum():
		// Nothing follows a quorum of agreeing seals, so there is nothing to wait for.
		return s.found(life, lives.Sealed, sealed)
	case c.voters.size() >= s.quorum():
		if life.Founders = (lives.Vector{}); inUse >= life.First {
			life.Last = max(life.Last, inUse)
		}
	case c.applicants.size() < s.quorum():
	case life.Origin == lives.Unborn:
		if c.applicants.size() == s.places || s.stuckFor(now, Patience) {
			return s.found(life, lives.New, c.applicants)
		}
	case s.allApplied(c), s.stuckFor(now, Grace), s.stuckFor(now, Patience) && sealed.size()+s.maySeal(now, c) < s.quorum():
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

// maySeal counts the places that have not applied, and have not been silent for long.
func (s *Shard) maySeal(now time.Time, c census) (n int) {
	for place, r := range s.reports[:s.places] {
		if !c.applicants.has(place) && min(now.Sub(r.at), now.Sub(s.listening)) < Grace {
			n++
		}
	}
	return n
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

// Returning reports whether a shard lacks a quorum of voters, and has one with the replicas that are back with seals. Its next life may then keep its epochs.
func (s *Shard) Returning(now time.Time, life lives.Life) bool {
	c := s.census(now, life)
	back := c.voters
	if life.Origin == lives.Sealed {
		back |= c.founders
	}
	for place := range s.places {
		back |= s.agreeing(c.applicants&(1<<place), life.Number)
	}
	return c.voters.size() < s.quorum() && back.size() >= s.quorum()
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

// A set has a bit for each place.
type set uint8

func (s set) has(place int) bool { return s>>place&1 != 0 }
func (s set) size() int          { return bits.OnesCount8(uint8(s)) }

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

// agreeing returns a largest set of the applicants whose seals are of a life, and each name the runs of all the others.
func (s *Shard) agreeing(applicants set, life uint32) (best set) {
	for some := applicants; some != 0; some = (some - 1) & applicants {
		if some.size() > best.size() && s.agree(some, life) {
			best = some
		}
	}
	return best
}

func (s *Shard) agree(some set, life uint32) bool {
	for i, a := range s.reports {
		if !some.has(i) {
			continue
		}
		if a.Seal == nil || a.Seal.Life != life || a.Seal.Vector[i].ID == 0 {
			return false
		}
		for j, b := range s.reports[:i] {
			if some.has(j) && (a.Seal.Vector[i] != b.Seal.Vector[i] || a.Seal.Vector[j] != b.Seal.Vector[j]) {
				return false
			}
		}
	}
	return true
}

func (s *Shard) found(life lives.Life, origin lives.Origin, founders set) lives.Life {
	life.Number, life.Origin, life.Founders = life.Number+1, origin, lives.Vector{}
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
