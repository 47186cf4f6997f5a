// Package draw decides which seat a question goes to.
//
// It guarantees that n new questions make at most 4 + n·33/32 draws whatever the servers do, and that
// nothing a server does after it has seen a draw decides whether that draw is used.
//
// The package has no I/O and no clock. The caller passes the time and the randomness, and must store
// a changed State durably, under a lock, before it sends anything that names a seat.
// docs/protocol/client.md gives the rules in words.
package draw

import (
	"slices"
	"time"
)

const (
	// Unit is the price of one redraw. Each new question earns 1.
	Unit = 32
	// MaxBudget is what a new device starts with, and the most that it can hold.
	MaxBudget = 4 * Unit

	// HoldFor is how long a prepared draw waits for a question.
	HoldFor = 20 * time.Second
	// RememberFor is how long after its end an unanswered question makes an identical one a retry.
	RememberFor = 10 * time.Minute
	// MaxFlight is the longest that the caller may let a question run. If the process dies meanwhile,
	// the question is remembered as though it had failed at the last moment.
	MaxFlight = 30 * time.Minute
	// MaxRemembered bounds the memory. A full memory delays new draws: forgetting would give free ones.
	MaxRemembered = 4096

	// othersFlight is how long a question that may belong to a dead process keeps Prepare from drawing.
	othersFlight = 2 * time.Minute
	// witnessLag is how far the phone's clock may run ahead of the witnesses' and still expire memories.
	witnessLag = time.Minute
)

// A Digest identifies a question's content under a key that never leaves the device.
type Digest [16]byte

// A Lot picks seats from one verified manifest.
type Lot interface {
	// Live is the number of live seats. It is at least 1.
	Live() int
	// Pick returns a live seat, uniformly, with the phone's own randomness.
	Pick() uint32
}

// A Pick is a drawn seat, and the number of seats that it was drawn from.
type Pick struct {
	Seat uint32
	Live uint32
}

// Held is a draw that Prepare made and no question has taken yet.
type Held struct {
	Pick
	At time.Time
	// Pinned keeps the draw past HoldFor. It is set when the app waits for the servers meanwhile: they have
	// seen the draw, and by stalling could otherwise choose whether the next question is in time for it.
	Pinned bool
}

// A Question is one that is in flight, or that ended without a whole answer.
type Question struct {
	Digest Digest
	Pick
	Expiry   time.Time
	InFlight bool
	Counted  bool // toward the alarm, which counts a question once however often it is retried
}

// State is all that a device remembers about its draws. The zero State has an empty budget.
type State struct {
	Budget    int // in 1/Unit of a redraw; 0 ≤ Budget ≤ MaxBudget
	Held      *Held
	Questions []Question // no two have one Digest
	// Clock is the latest time that both the phone and the witnesses had reached. It never goes back.
	Clock time.Time
	Alarm Alarm
}

// New returns the state of a new device.
func New() State { return State{Budget: MaxBudget} }

// Kind says how a question came by its seat.
type Kind uint8

// The ways to come by a first seat.
const (
	None     Kind = iota // it has none yet
	Free                 // drawn now
	Prepared             // drawn by Prepare
	Retry                // not drawn: remembered from an identical question
)

// Claim gives a question the seat that is already its own: that of an identical question, or else the held draw.
// It must be called the moment a question is asked, before anything that a server could delay.
// If it returns None, the caller fetches a manifest and calls Begin.
func (s *State) Claim(d Digest, now time.Time) (Pick, Kind) {
	s.dropExpiredHold(now)
	if q := s.find(d); q != nil {
		if s.Held != nil {
			s.Held.Pinned = true
		}
		if now.After(q.Expiry) {
			return Pick{}, None // the clock may have jumped: Begin asks the witnesses
		}
		return s.resume(q, now), Retry
	}
	if s.Held == nil {
		return Pick{}, None
	}
	return s.takeHeld(d, now), Prepared
}

// Begin gives a question its first seat, from a manifest that was just verified and that the witnesses
// cosigned at the time given. If new draws are being spaced, it returns None and how long to wait.
func (s *State) Begin(d Digest, lot Lot, now, witnessed time.Time) (Pick, Kind, time.Duration) {
	s.expire(now, witnessed)
	if q := s.find(d); q != nil {
		return s.resume(q, now), Retry, 0
	}
	// Only a pinned draw is taken here. Any other was made after Claim, so the servers,
	// which chose when the manifest came, would be choosing whether this question gets it.
	if s.Held != nil && s.Held.Pinned {
		return s.takeHeld(d, now), Prepared, 0
	}
	if wait := s.wait(now); wait > 0 {
		return Pick{}, None, wait
	}
	p := s.draw(lot, now)
	s.add(d, p, now)
	return p, Free, 0
}

// CanPrepare reports whether Prepare might draw now.
func (s *State) CanPrepare(now time.Time) bool {
	s.dropExpiredHold(now)
	if s.Held != nil {
		return false
	}
	return !slices.ContainsFunc(s.Questions, func(q Question) bool {
		started := q.Expiry.Add(-MaxFlight - RememberFor)
		return q.InFlight && now.Sub(started) < othersFlight
	})
}

// Prepare makes and holds a draw for the next new question, unless one is held,
// a question is in flight or new draws are being spaced.
func (s *State) Prepare(lot Lot, now, witnessed time.Time) (Pick, bool) {
	s.expire(now, witnessed)
	if !s.CanPrepare(now) || s.wait(now) > 0 {
		return Pick{}, false
	}
	stalled := slices.ContainsFunc(s.Questions, func(q Question) bool { return q.InFlight })
	s.Held = &Held{Pick: s.draw(lot, now), At: now, Pinned: stalled}
	return s.Held.Pick, true
}

// Pin keeps any draw that has been held since the time given, at which the app began to wait for the servers.
func (s *State) Pin(since time.Time) {
	if h := s.Held; h != nil && since.Sub(h.At) <= HoldFor {
		h.Pinned = true
	}
}

// Move takes a question away from the seat that failed it. If an identical question has already paid
// to move, it follows that one for nothing. Otherwise it pays for a redraw, provided that
// the given number of redraws stays in the budget afterwards. It reports whether it paid.
// The question has not moved if the seat returned is still from.
func (s *State) Move(d Digest, from Pick, lot Lot, reserve int, now time.Time) (to Pick, paid bool) {
	q := s.remember(d, from)
	s.resume(q, now)
	if q.Seat != from.Seat || s.Budget < (1+reserve)*Unit {
		return q.Pick, false
	}
	seat := lot.Pick()
	for seat == from.Seat {
		if lot.Live() == 1 {
			return q.Pick, false
		}
		seat = lot.Pick()
	}
	s.Budget -= Unit
	q.Pick = Pick{seat, uint32(lot.Live())}
	return q.Pick, true
}

// An Ending is how a question ended.
type Ending uint8

// The ways that a question ends.
const (
	Answered   Ending = iota // a whole answer came
	Unanswered               // none came, though a relay was in reach
	Abandoned                // none came, through no fault of the servers: no signal, or the user's own choice
)

// End records the end of a question that held the seat given.
func (s *State) End(d Digest, at Pick, how Ending, now time.Time) {
	q := s.remember(d, at)
	if how == Answered {
		s.Alarm.answered(q.Counted)
		s.Questions = slices.DeleteFunc(s.Questions, func(q Question) bool { return q.Digest == d })
		return
	}
	q.InFlight = false
	q.Expiry = s.latest(now).Add(RememberFor)
	if how == Unanswered && !q.Counted {
		q.Counted = true
		s.Alarm.unanswered()
	}
}

func (s *State) find(d Digest) *Question {
	for i := range s.Questions {
		if s.Questions[i].Digest == d {
			return &s.Questions[i]
		}
	}
	return nil
}

// remember finds a question, or puts it back: an identical one may have been answered while it was in flight.
func (s *State) remember(d Digest, at Pick) *Question {
	if q := s.find(d); q != nil {
		return q
	}
	s.Questions = append(s.Questions, Question{Digest: d, Pick: at})
	return &s.Questions[len(s.Questions)-1]
}

func (s *State) resume(q *Question, now time.Time) Pick {
	q.InFlight = true
	q.Expiry = s.latest(now).Add(MaxFlight + RememberFor)
	return q.Pick
}

// add records a new question, which is the only thing that earns budget.
func (s *State) add(d Digest, p Pick, now time.Time) {
	s.Budget = min(s.Budget+1, MaxBudget)
	s.resume(s.remember(d, p), now)
}

func (s *State) takeHeld(d Digest, now time.Time) Pick {
	p := s.Held.Pick
	s.Held = nil
	s.add(d, p, now)
	return p
}

func (s *State) draw(lot Lot, now time.Time) Pick {
	s.Alarm.drew(now)
	return Pick{lot.Pick(), uint32(lot.Live())}
}

// wait is how long until the next free draw may be made.
func (s *State) wait(now time.Time) time.Duration {
	if len(s.Questions) >= MaxRemembered {
		return maxSpacing
	}
	return s.Alarm.wait(now)
}

func (s *State) dropExpiredHold(now time.Time) {
	switch h := s.Held; {
	case h == nil:
	case now.Before(h.At): // the clock went back
		h.At = now
	case !h.Pinned && now.Sub(h.At) > HoldFor:
		s.Held = nil
	}
}

// expire forgets old questions. It goes by the witnesses' time as well as the phone's,
// so that a clock that jumps ahead does not turn retries into new questions.
func (s *State) expire(now, witnessed time.Time) {
	if bound := witnessed.Add(witnessLag); bound.Before(now) {
		now = bound
	}
	s.Clock = s.latest(now)
	// No honest expiry lies beyond this, so one that does was written while the clock was far ahead.
	furthest := s.Clock.Add(MaxFlight + 2*RememberFor)
	for i := range s.Questions {
		if s.Questions[i].Expiry.After(furthest) {
			s.Questions[i].Expiry = furthest
		}
	}
	s.Questions = slices.DeleteFunc(s.Questions, func(q Question) bool { return now.After(q.Expiry) })
}

func (s *State) latest(now time.Time) time.Time {
	if now.Before(s.Clock) {
		return s.Clock
	}
	return now
}
