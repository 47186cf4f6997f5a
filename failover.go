package blindlot

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A rotation is a device's order of preference among equal servers. It stays with one until that one fails.
// Devices start at random and go round in either direction, so a failed server's load is split.
type rotation struct {
	at   atomic.Int64
	step int64
	// usual is how long a small request has been taking, in nanoseconds, or 0 before the first.
	usual atomic.Int64
	path  path
}

// A server is one place in a rotation.
type server struct {
	url string
	at  int64
}

func (r *rotation) start() {
	r.at.Store(1<<40 + rand.Int64N(1<<40)) // spreads load, and keeps no secret
	r.step = 2*rand.Int64N(2) - 1          // likewise
}

// startAt moves the start to the ith of n servers.
func (r *rotation) startAt(i, n int) { r.at.Add(int64(i) - r.at.Load()%int64(n)) }

func (r *rotation) current(urls []string) server { return pick(urls, r.at.Load()) }

func pick(urls []string, at int64) server { return server{urls[at%int64(len(urls))], at} }

// leave moves on from a server that failed, unless another call has done so already.
func (r *rotation) leave(s server) { r.at.CompareAndSwap(s.at, s.at+r.step) }

func (r *rotation) observe(took time.Duration) {
	if usual := time.Duration(r.usual.Load()); usual > 0 {
		took = (3*usual + took) / 4
	}
	r.usual.Store(int64(took))
}

// slowAfter is how long a small request may take before it counts as slow.
func (r *rotation) slowAfter(least time.Duration) time.Duration {
	return max(least, 2*time.Duration(r.usual.Load()))
}
