package draw

import (
	"slices"
	"time"
)

// A request that may be a retry must get no free draw, and one that may be another chat's must not go to the seat that
// failed the first. A request that may be either pays for a draw, or is not sent.

// pay seats a request at a draw that it has paid for. If it cannot pay, it returns how long to wait.
func (s *State) pay(r route, c Content, lot Lot, now time.Time) (Seating, time.Duration) {
	if wait := s.waitToPay(r, now); wait > 0 {
		if r.step == payToGoOn {
			s.endRetries(r.tie)
		}
		s.noteUnsent(r, c, now)
		return Seating{Ambiguous: true}, wait
	}
	tie, kind := r.tie, Later
	switch {
	case r.step == payToOpen:
		r.question.Replaced = true
		counted := r.question.Counted
		s.noteGreeting(c)
		tie, kind = s.addKin(r, now), Retry
		s.addQuestion(tie, c, now).Counted = counted // If it is a retry, it counts toward the alarm once.
	case tie.Sharing == unsent:
		tie = s.addKin(r, now) // The record stays, since it may stand for other chats too.
	}
	moved := s.redraw(tie, lot)
	q := s.seat(tie, kind, c, now)
	q.Moved = moved
	return q, 0
}

func (s *State) waitToPay(r route, now time.Time) time.Duration {
	// A chat that is under way keeps its last moves for seats that are barred.
	mayOverdraw := s.mayOverdraw(r.tie) && (r.step == payToOpen || r.tie.Moves < MaxMoves)
	waited := now.Sub(r.tie.Used)
	switch {
	case s.mayPay(r.tie, 0):
		return 0
	case mayOverdraw:
		return OverdraftAfter - waited
	case r.question != nil:
		return max(r.question.Expiry.Sub(now), witnessLag)
	default:
		return max(TieIdle-waited, witnessLag)
	}
}

// unsent is the Sharing of a tie that only records a turn which could not pay.
var unsent = Sharing{Displaced: true, Retried: true}

// noteUnsent records such a turn. Its user may go on all the same,
// and the next turn would otherwise be taken for that of another chat with the same words.
func (s *State) noteUnsent(r route, c Content, now time.Time) {
	last, system, sender := s.mark(messageHash(c.last)), s.mark(c.system), s.sender(c)
	if slices.ContainsFunc(s.Ties, func(t Tie) bool {
		return t.Sharing == unsent && t.Pool == c.pool && t.Sender == sender && t.Last == last && slices.Contains(t.Marks, system)
	}) {
		return
	}
	tie := s.addKin(r, now)
	tie.Sharing, tie.Last, tie.Sender = unsent, last, sender
	tie.mark(len(tie.Marks), append(s.marks(c.words), system)...)
	s.markAnswer(tie, c, "")
	s.forgetIdlestChat()
}

// addKin adds a tie for a request that may belong to its route's, with the turns that they have in common.
func (s *State) addKin(r route, now time.Time) *Tie {
	r.tie.kin()
	of := *r.tie
	s.LastTie++
	tie := s.addTie(s.LastTie, of.Pick, now)
	tie.Kin, tie.Moves, tie.BarredSince = of.Kin, of.Moves, of.BarredSince
	if r.step == payToGoOn {
		tie.Marks, tie.Continued = slices.Clone(of.Marks), of.Continued
	}
	return tie
}
