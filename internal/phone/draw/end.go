package draw

import "time"

// An Ending is how a question ended, as the app saw it.
type Ending uint8

// The ways that a question ends.
const (
	Answered   Ending = iota // the app was given a whole answer
	Unanswered               // it was not, though a relay was in reach
	Abandoned                // it was not, through no fault of the servers: no signal, or the user's own choice
	// Settled is for a node's verdict, such as a rejection, and for a whole answer that the app may have missed.
	// The very same request then keeps its seat for VerdictLife.
	Settled
)

// End records how a question ended. If an answer turns out not to have reached the app after all,
// End may be called again, and the question has its seat back.
func (s *State) End(q Seating, how Ending, now time.Time) {
	k := s.keys(q.content)
	holder, request := s.exactly(k.holder, q.Tie), s.exactly(k.request, q.request)
	// A named request that has lost its tie need not have it back if its chat is owed a draw, which a retry then makes.
	// Nor does it take room that its sender has used up, since the name holds the seat.
	spare := q.Daily || holder != nil && (holder.Displaced || s.crowded)
	if request == nil && (!spare || how == Answered && !q.Daily) {
		request = s.restore(q, k, now)
	}
	for _, tie := range []*Tie{request, holder} {
		if tie == nil {
			continue
		}
		if s.use(tie, time.Time{}, now); how == Answered || how == Settled || q.Heard {
			tie.FailingSince = time.Time{}
		}
		if !q.FailingSince.IsZero() && tie.Seat == q.Seat && how != Answered && how != Settled {
			tie.fail(q.FailingSince)
		}
		if tie.Of != OfChat {
			s.count(tie, how)
		}
	}
	if holder != nil && holder.Of == OfChat && (holder.Request == q.request || holder.Request == 0) {
		holder.Request, holder.Asked, holder.Sender, holder.Owed = q.request, k.request, k.sender, how != Settled
		if how == Answered {
			holder.Request, holder.Asked, holder.Owed = 0, Digest{}, false
		}
	}
	switch {
	case request == nil:
	case how == Answered && request.Failed && !request.Claimed && holder != nil && holder.Displaced:
		// The draw is that of a question without a name, which has failed and is still owed its retry.
	case how == Answered:
		s.drop(func(t *Tie) bool { return t == request || t.holds(k, q.Pool) && t.Claimed && t.Seat == q.Seat })
	case how == Settled:
		request.Expiry = earliest(request.Expiry, s.latest(now).Add(VerdictLife))
	case !request.Failed:
		request.Failed, request.Expiry = true, s.latest(now).Add(TieLife)
	}
}

// count tells the alarm of an ending. A request counts as unanswered once, and a sender once until it has an answer.
func (s *State) count(tie *Tie, how Ending) {
	switch alarm := &s.In(tie.Account()).Alarm; {
	case how == Answered:
		alarm.answered(tie.Counted)
		tie.Counted = false
	case how == Unanswered && !tie.Counted:
		alarm.unanswered()
		tie.Counted = true
	}
}
