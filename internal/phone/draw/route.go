package draw

import (
	"slices"
	"time"
)

// This file decides which tie a request belongs to, and what it must do before it is sent. It keeps two invariants.
// A draw shows a seat the words of one chat only, so a seat gains nothing by being slow or by failing.
// A request that servers may have provoked gets no draw for free, so they gain nothing by failing other seats.
// Where the phone cannot tell a retry from another chat, the request pays for a draw.

// A step is what a request must do to get its seat.
// The steps from drawOwn on need a manifest.
type step uint8

const (
	openChat  step = iota // it has no tie, and makes a new chat's free draw
	retry                 // it repeats an unanswered request of its tie
	goOn                  // it is a later turn of its tie's chat
	share                 // it shows the tie's seat nothing new, and goes there under a tie of its own
	drawOwn               // it is a later turn of a chat that has had no draw of its own, and makes its free one
	payToGoOn             // it may be a later turn or another chat's, so its tie pays to move
	payToOpen             // it may be a retry or a new chat, so it pays for a draw and takes a tie of its own
)

// A route is where a request belongs.
type route struct {
	step step
	tie  *Tie // nil for openChat
	// question is the tie's unanswered one that decided the step, if any.
	question *Question
}

// route goes by a request's name, then by its being identical to an unanswered one, then by its history, and last by its words.
func (s *State) route(c Content) route {
	identical := s.identicalTo(c)
	if tie := s.tieNamed(c); tie != nil {
		if i := slices.IndexFunc(tie.Questions, identical); i >= 0 {
			return route{retry, tie, &tie.Questions[i]}
		}
		return s.laterTurn(tie, c)
	}
	chat := s.chatOf(c)
	digest := s.digest(c)
	// An unnamed retry must find its own request before a named chat's, or it would pass for another chat and be owed a draw.
	tie, twin := s.find(c.pool, func(q Question) bool { return q.Digest == digest && identical(q) && !q.inFlight() })
	if tie == nil {
		tie, twin = s.find(c.pool, identical)
	}
	if tie != nil {
		// Chats may be identical for several turns, so another that waits for this turn may be the request's own.
		other := chat != nil && chat != tie && chat.Last == s.mark(c.earlier[c.newest()].message)
		switch {
		case other && twin.inFlight():
			return s.laterTurn(chat, c)
		case other || c.named() || tie.named() || c.chat && !tie.Continued:
			return route{share, tie, twin}
		default:
			return route{retry, tie, twin}
		}
	}
	if chat != nil {
		return s.laterTurn(chat, c)
	}
	if !c.chat {
		return route{}
	}
	tie, failed := s.find(c.pool, func(q Question) bool {
		return q.Digest == digest && q.failed() && !q.Replaced && q.Sender.mayBe(s.sender(c))
	})
	switch {
	case tie == nil:
		return route{}
	case failed.Shown || tie.Displaced:
		return route{payToOpen, tie, failed}
	default:
		return route{share, tie, failed}
	}
}

// laterTurn routes a request that goes on with a tie's chat.
func (s *State) laterTurn(tie *Tie, c Content) route {
	second := tie.second()
	switch {
	case tie.Displaced && tie.Retried:
		return route{payToGoOn, tie, nil}
	case tie.Displaced:
		return route{drawOwn, tie, nil}
	case second == nil || !s.mayBeStranger(tie, second, c):
		return route{goOn, tie, nil}
	case !second.failed():
		return route{}
	case second.Shown:
		return route{payToGoOn, tie, second}
	default:
		return route{goOn, tie, nil}
	}
}

// mayBeStranger reports whether a request matches a chat only because that chat's second turn has had no answer.
func (s *State) mayBeStranger(tie *Tie, second *Question, c Content) bool {
	if !s.isSecond(tie, c) || second.Setting == s.setting(c) || tie.Answer != tie.Asked && slices.Contains(s.answerMarks(c), tie.Answer) {
		return false
	}
	return tie.idle(s.Clock) || !slices.Contains(tie.Marks, s.mark(c.earlier[c.newest()].keptHash()))
}

func (s *State) tieNamed(c Content) *Tie {
	if !c.named() {
		return nil
	}
	name := s.marker()(c.name)
	if i := slices.IndexFunc(s.Ties, func(t Tie) bool { return t.Name == name && t.Pool == c.pool }); i >= 0 {
		return &s.Ties[i]
	}
	return nil
}

// identicalTo returns a test of whether a question has a request's sender and all of its messages, under any name or none.
func (s *State) identicalTo(c Content) func(Question) bool {
	var all, users Digest
	var setting Mark
	return func(q Question) bool {
		if all == (Digest{}) { // Most devices have no unanswered question, and need none of these.
			marker := s.marker()
			all, users, setting = marker(c.all), marker(c.users), marker.mark(c.setting)
		}
		same := q.Digest == all || q.Digest == users && (q.Setting == setting || q.Setting == Mark{})
		return same && q.Sender.mayBe(s.sender(c))
	}
}

// find returns the longest idle question of a pool that passes a test and has ended, or else one that is in flight.
func (s *State) find(pool PoolID, test func(Question) bool) (tie *Tie, found *Question) {
	for i := range s.Ties {
		for j := range s.Ties[i].Questions {
			q := &s.Ties[i].Questions[j]
			if s.Ties[i].Pool != pool || !test(*q) {
				continue
			}
			if !q.inFlight() {
				return &s.Ties[i], q
			}
			tie, found = &s.Ties[i], q
		}
	}
	return tie, found
}

// overdue reports whether a route's tie has ended by the phone's clock alone.
func (r route) overdue(now time.Time) bool {
	if r.step == goOn {
		return r.tie.chatOver(now)
	}
	return now.After(r.question.Expiry)
}

// take seats a request whose step needs no draw.
func (s *State) take(r route, c Content, now time.Time) Seating {
	switch r.step {
	case goOn:
		return s.seat(r.tie, Later, c, now)
	case share:
		overlaps := r.question.inFlight()
		q := s.seat(s.share(r.tie, r.question, c), Retry, c, now)
		q.overlaps = overlaps
		return q
	default:
		return s.seat(r.tie, Retry, c, now)
	}
}
