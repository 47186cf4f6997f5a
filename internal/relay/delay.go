package relay

import (
	"sync"
	"time"
)

const (
	// leastResume is the size of plain Oblivious HTTP around a resume alone. A bundle request is smaller, unless it is padded.
	leastResume = 7 + 32 + 63 + 16
	// leastQuestion is more than a resume's size, and less than any question's.
	leastQuestion = 512
)

// A queueing measures how long requests wait on the way to the gateways and back. A gateway answers
// a bundle request as soon as it reads it, so all that one takes beyond the shortest trip is waiting.
type queueing struct {
	mu    sync.Mutex
	least time.Duration // since the last look, if timed
	timed bool
	last  time.Duration
}

func (q *queueing) observe(g *gateway, took time.Duration) {
	wait, known := g.trip.beyond(took)
	if !known {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.timed || wait < q.least {
		q.least, q.timed = wait, true
	}
}

// look returns the least wait since the last look, so that one slow request or gateway counts for nothing.
// A gateway that is behind answers in bursts, so between them the last measure stands, and fades.
func (q *queueing) look() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.last = q.last * 3 / 4
	if q.timed {
		q.last, q.timed = q.least, false
	}
	return q.last
}
