package model

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A spareSlot keeps the server's last slot for the node's test while no open answer keeps the release's rate. Those answers may be
// costly questions on a sound server, and only a test beside them can tell. At other times users get every slot.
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
	// last is when its latest token came, and onTime when one last came within tokenTime of the one before.
	last, onTime time.Time
}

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

// noteToken notes that a place's answer has had a token.
func (s *spareSlot) noteToken(p *place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(p.last) <= s.tokenTime {
		p.onTime = now
		s.grant()
	}
	p.last = now
}

func (s *spareSlot) leave(p *place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	same := func(other *place) bool { return other == p }
	s.open, s.waiting = slices.DeleteFunc(s.open, same), slices.DeleteFunc(s.waiting, same)
	s.grant()
}

func (s *spareSlot) grant() {
	keepsRate := func(p *place) bool { return time.Since(p.onTime) <= s.tokenTime }
	for len(s.waiting) > 0 && (s.slots < 2 || len(s.open) < s.slots-1 || slices.ContainsFunc(s.open, keepsRate)) {
		close(s.waiting[0].granted)
		s.open, s.waiting = append(s.open, s.waiting[0]), s.waiting[1:]
	}
}
