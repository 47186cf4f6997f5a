package founding

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// This file decides which seals hold every spend of a shard. Safety rests on it, and on no timer.

// word returns the vector by which an applicant's seal is judged in a life, or false if the seal does not count there.
// The seal of an absentee stands for a run that is lower than any of this life, and that knows none of them.
func (r Report) word(life lives.Life) (_ lives.Vector, counts bool) {
	if r.Seal == nil || r.Seal.Vector[r.Place].ID == 0 {
		return lives.Vector{}, false
	}
	if r.Seal.Life == life.Number {
		return r.Seal.Vector, true
	}
	last := life.Absentees[r.Place]
	sealedLast := r.Seal.Life == last.Life && r.Seal.Vector[r.Place].Compare(last.Run) >= 0
	// A founder that stopped before it read its name has added nothing to the seal with which it applied.
	withdrewLast := last.Run.Number == 0 && slices.Contains(r.Withdrawn, last.Run.ID)
	return lives.Vector{}, last.Listed() && (sealedLast || withdrewLast)
}

// agreeing returns a largest set of the applicants whose seals count in a life, and agree.
func (s *Shard) agreeing(applicants set, life lives.Life) (best set) {
	for some := applicants; some != 0; some = (some - 1) & applicants {
		if some.size() > best.size() && s.agree(some, life) {
			best = some
		}
	}
	return best
}

// agree reports whether none of some seals knows of a later run than one that has left another of them.
// An earlier run in its vector does no harm: it shows only that the one replica stopped before the other restarted.
func (s *Shard) agree(some set, life lives.Life) bool {
	var words [lives.MaxPlaces]lives.Vector
	for place := range some.places() {
		var counts bool
		if words[place], counts = s.reports[place].word(life); !counts {
			return false
		}
	}
	for a := range some.places() {
		for b := range some.places() {
			known := words[a][b]
			if before := s.reports[a].Seal.Before; before != nil && known.Number > 0 && slices.Contains(s.reports[b].Withdrawn, known.ID) {
				known = before[b] // that run asked for grants, and never voted
			}
			// The runs of life 0 have no order, so any other run may be a later one.
			if order := known.Compare(words[b][b]); order > 0 || order < 0 && life.TrustsDisks() {
				return false
			}
		}
	}
	return true
}

// absentees returns what a life that these agreeing seals found must know of the other places: the last run that each has had.
func (s *Shard) absentees(life lives.Life, founders, heard set) (absent [lives.MaxPlaces]lives.Absentee) {
	if life.TrustsDisks() {
		return absent
	}
	for place := range (s.all() &^ founders).places() {
		absent[place] = life.Absentees[place]
		if last := s.lastRun(place, life, founders); last.ID != 0 {
			absent[place] = lives.Absentee{Life: life.Number, Run: last}
		}
		absent[place].Awaited = absent[place].Listed() && (heard | s.awaited(life, founders)).has(place)
	}
	return absent
}

// lastRun returns the highest run of a life that some seals know in a place, or zero.
func (s *Shard) lastRun(place int, life lives.Life, sealed set) (last lives.Run) {
	for sealer := range sealed.places() {
		if word, _ := s.reports[sealer].word(life); word[place].Compare(last) > 0 {
			last = word[place]
		}
	}
	return last
}

// awaited returns the places that may have stopped with a seal that counts, by the word of every replica that has brought one.
func (s *Shard) awaited(life lives.Life, sealed set) set {
	awaited, current := s.all(), false
	for sealer := range sealed.places() {
		awaited &= set(s.reports[sealer].Stopped)
		current = current || s.reports[sealer].Seal.Life == life.Number
	}
	for place := range awaited.places() {
		// Only a seal of this life shows that a place which is no absentee has had no run in it.
		absentee := life.Absentees[place]
		if s.lastRun(place, life, sealed).ID == 0 && !absentee.Awaited && (current || absentee.Listed()) {
			awaited &^= 1 << place
		}
	}
	return awaited
}
