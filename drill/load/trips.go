package load

import (
	"context"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/probe"
)

// A warm phone's client would remember how long its relay takes to reply, but is made only when it is needed.
// It is told the mean of what a client would have remembered at each moment of warm-up, so it learns nothing
// of a fault or of a later load.
type trips struct {
	mu          sync.Mutex
	latest, sum time.Duration
	count       int
}

// noteView takes the time from sending a request for a view to its reply's head.
func (a *asking) noteView(took time.Duration) {
	if t := &a.g.trips[a.plan.Link]; a.g.now() < 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.latest = probe.Remember(t.latest, took)
		t.sum, t.count = t.sum+t.latest, t.count+1
	}
}

func (g *Generator) recallTrip(ctx context.Context) time.Duration {
	a := sessionOf(ctx).asking
	if a == nil || a.plan.State != workload.Warm {
		return 0
	}
	t := &g.trips[a.plan.Link]
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sum / time.Duration(max(t.count, 1))
}
