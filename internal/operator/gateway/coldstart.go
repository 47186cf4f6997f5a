package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// A pool of under leastColdPool seats can lose most of them to a few ordinary crashes. So its cold start
	// ends as soon as a quarter serve, and never turns questions away.
	leastColdPool = 8
	// A cold start is over once no further seat has begun to serve for coldPatience. The rest are then just dead.
	coldPatience = 30 * time.Second
	// dialsDone is how long a gateway takes to reach the seats that were serving all along.
	dialsDone = 2 * time.Second
	// After coldWait, questions are refused before their draws. A briefer start is best waited out.
	coldWait = 10 * time.Second
)

var (
	errColdStart   = problem.New(problem.Unavailable, "the seat's pool is down or starting")
	coldStartReply = exchange.Refusal(errColdStart, true)
)

// A coldStart lasts from when under a quarter of a pool's listed seats serve until nearly all do.
//
// The manifest keeps its floor of seats however many are down, so a phone that left a dead seat would most likely pay
// for another, and soon have no redraw left. Meanwhile the gateway therefore blames no seat, and phones wait where they are.
// That frees no draw: a gateway could always refuse to pass a question on.
type coldStart struct {
	underWay atomic.Bool

	mu          sync.Mutex
	began, grew time.Time // when it did, and when most last rose
	few         time.Time // when under a quarter last served
	most        int       // seats that have served at once since it began
	spent       bool      // one has run out of patience, and the pool has not grown since
}

// observe takes a census, and reports whether a cold start has lasted for coldWait.
func (s *coldStart) observe(c census, now time.Time) (lasting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	few := c.few()
	if few {
		s.few = now
	}
	// A node that keeps crashing and returning is no growth.
	if c.serving > s.most || c.serving == 0 {
		s.most, s.grew, s.spent = c.serving, now, false
	}
	switch underWay := s.underWay.Load(); {
	case c.known < leastColdPool:
		s.began = now
		s.underWay.Store(few)
	case !underWay && !few:
		s.spent = s.spent && 2*c.serving < c.listed
	case !underWay && !s.spent:
		s.most, s.began, s.grew = c.serving, now, now
		s.underWay.Store(true)
	// A gateway that has itself just started, or been cut off, soon finds most seats serving, though a zone of them may be down.
	case underWay && (16*c.serving >= 15*c.listed || 2*c.serving >= c.listed && now.Sub(s.few) < dialsDone):
		s.underWay.Store(false)
	case underWay && now.Sub(s.grew) >= coldPatience:
		s.spent = true
		s.underWay.Store(false)
	}
	return s.underWay.Load() && now.Sub(s.began) >= coldWait
}
