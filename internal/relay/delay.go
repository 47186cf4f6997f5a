package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
)

const (
	// leastResume is the size of plain Oblivious HTTP around a resume alone. A bundle request is smaller, unless it is padded.
	leastResume = 7 + 32 + 63 + 16
	// leastQuestion is more than a resume's size, and less than any question's.
	leastQuestion = 512
)

// routeSamples is over how many pings a longer route is learnt. A queue begins a few pings before its gateway says so.
const routeSamples = 16

// A route is the part of the round trip to one gateway that is distance. A relay cannot tell that from a queue,
// so it takes a trip for distance unless the gateway says that it is backlogged.
type route struct{ trip atomic.Int64 }

func (r *route) observe(ping time.Duration, backlogged bool) {
	if trip := r.trip.Load(); trip == 0 || int64(ping) < trip {
		r.trip.Store(max(int64(ping), 1))
	} else if !backlogged {
		r.trip.Add((int64(ping) - trip) / routeSamples)
	}
}

// beyond returns how much of a request's time is known to be waiting.
func (r *route) beyond(took time.Duration, backlogged bool) time.Duration {
	distance := hop.LongestRoute
	if trip := time.Duration(r.trip.Load()); backlogged && trip > 0 {
		distance = min(distance, trip)
	}
	return max(took-distance, 0)
}

// A queueing measures how long requests wait on the way to the gateways and back. A gateway answers
// a bundle request as soon as it reads it, so all that one takes beyond its route is waiting.
type queueing struct {
	mu    sync.Mutex
	least time.Duration // since the last look, if timed
	timed bool
	last  time.Duration
}

func (q *queueing) observe(wait time.Duration) {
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
