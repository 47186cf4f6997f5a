package draw

import "time"

// A Schedule is the app team's signed word on which of a pool's seats are in service when. No server has a say in it.
type Schedule interface {
	// Has reports whether a seat is in the shift of a time.
	Has(seat uint32, at time.Time) bool
	// Differs reports whether the shifts of two times have other seats.
	Differs(a, b time.Time) bool
}

// SendersTie returns the tie that a Daily question would go to, or nil.
func (s *State) SendersTie(c Content) *Tie {
	if !c.Daily() {
		return nil
	}
	return s.find(s.keys(c).holder, c.pool)
}

// FollowShift keeps a sender's seat a uniform draw from the shift of the witnesses' time, for nothing, and reports whether it
// has moved. lot must be that shift's. The tie takes a new draw if its seat has left, or if that draw is a seat that has been added.
// So when a shift grows from A seats to B, it moves with the chance 1 − A/B. Its end and its count of moves stay as they are.
func (s *State) FollowShift(tie *Tie, lot Lot, shifts Schedule, now, witnessed time.Time) bool {
	left := !shifts.Has(tie.Seat, witnessed)
	changed := witnessed.After(tie.Rostered) && shifts.Differs(tie.Rostered, witnessed)
	excess := &s.In(tie.Account()).Excess
	if !left && !changed || !excess.mayDraw(tollOf(lot), true, now) {
		return false
	}
	pick, before := lot.Pick(), tie.Rostered
	if tie.Rostered = pick.Rostered; !left && shifts.Has(pick.Seat, before) {
		return false
	}
	excess.pay(max(tollOf(lot), 0), true, now)
	tie.reseat(pick, tie.Moves)
	return true
}
