package draw

import "time"

// Move takes a question away from the seat that failed it, and its chat or its sender with it. If another question of
// its tie, or an identical one, has already paid to move, this one follows for nothing. Otherwise it pays for a redraw, provided that
// the given number of redraws stays in the budget, or that the seat has been barred or failing for long enough to overdraw it.
// Other questions earn budget too, so the tie must also be within its own number of moves.
// The question has not moved if it returns the same seat and false.
func (s *State) Move(q Seating, lot Lot, reserve int, now time.Time) (moved Seating, paid bool) {
	tie := s.tieOf(q, now)
	if tie == nil {
		// The sender's day has ended under the question, and no other has drawn for the next yet.
		if next, _ := s.Begin(q.content, lot, now, s.Clock.Add(-witnessLag)); next.Kind != None {
			return next, false
		}
		return q, false
	}
	if s.follow(tie, lot, now); tie.Seat == q.Seat {
		if paid = s.mayMove(tie, reserve, now) && s.redraw(tie, lot); !paid {
			return q, false
		}
	}
	if q.Pick, q.Moves, q.FailingSince = tie.Pick, tie.Moves, tie.FailingSince; q.Daily {
		q.Tie = tie.ID
	}
	return q, paid
}

// tieOf returns the tie that says where a question in flight belongs now. It is nil only for a sender who has none.
func (s *State) tieOf(q Seating, now time.Time) *Tie {
	k := s.keys(q.content)
	if q.Daily {
		return s.find(k.holder, q.Pool)
	}
	if chat := s.exactly(k.holder, q.Tie); chat != nil {
		return chat
	}
	if request := s.exactly(k.request, q.request); request != nil {
		return request
	}
	return s.restore(q, k, now)
}

// mayMove reports whether a tie may pay for a move. It notes when the tie first wanted to.
func (s *State) mayMove(tie *Tie, reserve int, now time.Time) bool {
	tie.fail(now)
	// Servers can fail a victim unseen, so only a logged bar shows a chat to more seats than it could have paid for.
	most, mostIfBarred, kept := uint8(MaxMoves), uint8(2*MaxMoves), uint8(0)
	if tie.Daily {
		most, mostIfBarred, kept = MaxDailyMoves, MaxDailyMoves, uint8(reserve) // A sender runs out of moves before the budget does.
	}
	budget := s.budgetOf(tie)
	longBarred := !tie.BarredSince.IsZero() && now.Sub(tie.BarredSince) >= OverdraftAfter && tie.Moves < mostIfBarred
	longFailing := now.Sub(tie.FailingSince) >= OverdraftAfter && tie.Moves < most
	return budget >= (1+reserve)*Unit && tie.Moves+kept < most || (longBarred || longFailing) && budget-Unit >= MinBudget
}

func (s *State) budgetOf(t *Tie) int { return min(s.Budget, MaxBudget-int(s.In(t.Account()).Debt)) }

// Stranded follows a Move that did not move. It reports whether the question's sender has waited long enough
// at a barred seat, which not even an overdraft can pay to leave.
func (s *State) Stranded(q Seating, now time.Time) bool {
	tie := s.SendersTie(q.content)
	return tie != nil && !tie.BarredSince.IsZero() && now.Sub(tie.FailingSince) >= strandedAfter &&
		(tie.Moves >= MaxDailyMoves || s.budgetOf(tie)-Unit < MinBudget)
}

// redraw pays to move a tie and those that hold the same request, unless there is no other seat,
// or the Excess has no room for so small a pool.
func (s *State) redraw(tie *Tie, lot Lot) bool {
	own := s.In(tie.Account())
	if !own.Excess.mayMove(tollOf(lot)) {
		return false
	}
	// A seat that is barred for its release may be drawn again, as any other: that draw is paid for and uniform.
	barred := !tie.BarredSince.IsZero()
	pick := lot.Pick()
	for pick.Seat == tie.Seat && !barred {
		if lot.Live() == 1 {
			return false
		}
		pick = lot.Pick()
	}
	own.Excess.Sum += tollOf(lot).beyondFloor()
	own.Debt += Unit
	s.Budget -= Unit
	moves := tie.Moves + 1
	for _, other := range s.Ties {
		if other.movesWith(tie) {
			other.reseat(pick, moves)
		}
	}
	return true
}
