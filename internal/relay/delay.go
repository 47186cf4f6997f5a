package relay

import (
	"sync"
	"time"
)

const (
	// maxBundleRequest is more than a bundle request's size, and less than any question's.
	maxBundleRequest = 512
	// drift is the share of its excess by which each trip raises a gateway's shortest, in case the route has changed.
	drift = 1 << 16
)

// A queueing measures how long requests wait on the way to the gateways and back. A gateway answers
// a bundle request as soon as it reads it, so all that one takes beyond the shortest ever is waiting.
type queueing struct {
	mu    sync.Mutex
	least time.Duration // since the last look, if timed
	timed bool
	last  time.Duration
}

func (q *queueing) observe(g *gateway, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if g.shortest == 0 || took < g.shortest {
		g.shortest = took
	}
	wait := took - g.shortest
	g.shortest += wait / drift
	if !q.timed || wait < q.least {
		q.least, q.timed = wait, true
	}
}

// look returns the least wait since the last look, so that one slow request or gateway counts for nothing.
// A gateway that is behind answers in bursts, so between them the last measure stands, and fades.
func (q *queueing) look() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.last = q.last * 3 / 4; q.timed {
		q.last, q.timed = q.least, false
	}
	return q.last
}
