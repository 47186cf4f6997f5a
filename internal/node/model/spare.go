package model

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
)

// A spareSlot keeps the server's last slot at hand for the node's test. Slow answers may be costly questions on a sound server,
// and only a test beside them can tell. Any answer may become slow, so that slot is only lent, and only while some open answer keeps
// the release's rate. The borrower's output is withheld until it is whole or another answer has ended. So if the test needs the slot,
// the borrower can begin again later, and its phone sees only a wait.
type spareSlot struct {
	// slots is how many questions the server works on at once. With under two, none is kept.
	slots     int
	tokenTime time.Duration

	mu   sync.Mutex
	open []*place
	// waiting are the questions that would have taken the last slot, oldest first.
	waiting []*place
}

// A place is one question's claim to a slot.
type place struct {
	granted chan struct{}
	tenure  tenure
	// last is when its latest tokens came. If they kept the rate, as many again are due by onTimeUntil.
	last, onTimeUntil time.Time
}

// A tenure says how a place holds its slot. Only a lent one changes.
type tenure int

const (
	owned tenure = iota
	lent
	recalled
)

var errRecalled = errors.New("the node's test needs the slot")

// enter waits until a question may go to the server, and returns a place that the caller must leave. It gives up after patience, or once questions are held back.
func (s *spareSlot) enter(ctx context.Context, patience time.Duration, heldBack func() bool) (_ *place, err error) {
	p := &place{granted: make(chan struct{})}
	s.mu.Lock()
	s.waiting = append(s.waiting, p)
	s.grant()
	s.mu.Unlock()
	for began := time.Now(); err == nil; {
		select {
		case <-p.granted:
			return p, nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(testPause):
			if heldBack() {
				err = errFailed
			} else if time.Since(began) >= patience {
				err = errTaken
			}
		}
	}
	s.leave(p)
	return nil, err
}

// use calls answer in a place's slot. If the slot is lent and the test is starved, answer's context ends with errRecalled.
// An answer that returns that error is called again in the next slot to come free.
func (s *spareSlot) use(ctx context.Context, p *place, starved func() bool, answer func(context.Context) error) error {
	for {
		loan, end := context.WithCancelCause(ctx)
		var lender sync.WaitGroup
		lender.Go(func() {
			for !s.owns(p) && sleep.For(loan, testPause) == nil {
				if starved() && s.recall(p) {
					end(errRecalled)
				}
			}
		})
		err := answer(loan)
		end(nil)
		if lender.Wait(); !errors.Is(err, errRecalled) {
			return err
		}
		select {
		case <-s.requeue(p):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *spareSlot) owns(p *place) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return p.tenure == owned
}

func (s *spareSlot) recall(p *place) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.tenure == lent {
		p.tenure = recalled
	}
	return p.tenure == recalled
}

// requeue frees a place's slot, and makes it the first to wait for another.
func (s *spareSlot) requeue(p *place) (granted <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(p)
	*p = place{granted: make(chan struct{})}
	s.waiting = slices.Insert(s.waiting, 0, p)
	s.grant()
	return p.granted
}

// noteTokens notes that a place's answer has had n tokens at once.
func (s *spareSlot) noteTokens(p *place, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if allowed := time.Duration(n) * s.tokenTime; now.Sub(p.last) <= allowed {
		p.onTimeUntil = now.Add(allowed)
		s.grant()
	}
	p.last = now
}

func (s *spareSlot) leave(p *place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(p)
	s.grant()
}

func (s *spareSlot) remove(p *place) {
	same := func(other *place) bool { return other == p }
	s.open, s.waiting = slices.DeleteFunc(s.open, same), slices.DeleteFunc(s.waiting, same)
	for _, other := range s.open {
		if other.tenure == lent && len(s.open) < s.slots {
			other.tenure = owned
		}
	}
}

func (s *spareSlot) grant() {
	keepsRate := func(p *place) bool { return !time.Now().After(p.onTimeUntil) }
	for len(s.waiting) > 0 {
		next := s.waiting[0]
		switch free := s.slots - len(s.open); {
		case s.slots < 2 || free > 1:
		case free == 1 && slices.ContainsFunc(s.open, keepsRate):
			next.tenure = lent
		default:
			return
		}
		close(next.granted)
		s.open, s.waiting = append(s.open, next), s.waiting[1:]
	}
}
