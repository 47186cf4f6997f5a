package draw

import (
	"slices"
	"time"
)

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

// Heard records the text that has reached the app of an answer that is still open,
// so that a later turn can tell its chat from others that opened alike.
func (s *State) Heard(q Seating, answer string) {
	i := slices.IndexFunc(s.Ties, func(t Tie) bool { return t.ID == q.Tie })
	if i >= 0 && q.content.chat {
		s.markAnswer(&s.Ties[i], q.content, answer)
	}
}

// Follows reports whether a request's history holds the turn that q asked.
func (c Content) Follows(q Seating) bool {
	message := messageHash(q.content.last)
	return q.content.chat && slices.ContainsFunc(c.earlier, func(t earlierTurn) bool { return t.message == message })
}

func (s *State) markAnswer(tie *Tie, c Content, answer string) {
	tie.closeTurn(s.mark(openHash(c.last)), s.marks(answerHashes(c.last, answer)))
	if answer != "" && !s.followed(tie, c) {
		tie.Answer = s.loneAnswerMark(c, answer)
	}
}

// followed reports whether a later turn of a question's chat has begun.
func (s *State) followed(tie *Tie, c Content) bool {
	return c.chat && tie.Last != Mark{} && tie.Last != s.mark(messageHash(c.last))
}

// End records how a question ended, and the text of its answer that reached the app: whole, part or none.
// No more than the first AnswerBytes of the text matter. If an answer turns out not to have reached the app after all,
// End may be called again, and the question has its seat back.
func (s *State) End(q Seating, how Ending, answer string, now time.Time) {
	digest := s.digest(q.content)
	released := s.release(q.Tie, digest, how)
	tie := s.remember(q, now)
	question := tie.question(digest)
	if q.content.chat {
		s.markAnswer(tie, q.content, answer)
	}
	tie.Used = s.latest(now)
	if how == Answered || how == Settled || answer != "" {
		tie.FailingSince = time.Time{}
	}
	switch {
	case how == Answered:
		s.In(q.Pool).Alarm.answered(question.Counted)
	case how == Unanswered && !question.Counted && !q.overlaps:
		question.Counted = true
		s.In(q.Pool).Alarm.unanswered()
	}
	if how == Answered {
		s.answeredTogether(tie, q.content)
	}
	if how == Answered || released || s.followed(tie, q.content) {
		tie.keepQuestions(func(other Question) bool { return other.Digest != digest })
		s.dropEmptyTies()
		return
	}
	question.Shown = question.Shown || q.Shown
	question.Started = time.Time{}
	question.Settled = how == Settled
	if question.Settled {
		question.Expiry = earliest(question.Expiry, s.latest(now).Add(VerdictLife))
		s.forgetOldVerdicts()
		return
	}
	if !question.Failed {
		question.Failed = true
		question.Expiry = s.latest(now).Add(TieLife)
	}
}
