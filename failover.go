package blindlot

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A rotation is a device's order of preference among equal servers. It stays with one until that one fails.
// Devices start at random and go round by random steps, so a failed server's load is spread over the others.
type rotation struct {
	at   atomic.Int64
	step atomic.Int64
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
	r.at.Store(1<<62 + rand.Int64N(1<<40)) // spreads load, and keeps no secret
	r.shuffle()
}

// shuffle draws a new step. A gateway that refuses a question sees where it goes next, so a lasting step would mark the device.
func (r *rotation) shuffle() { r.step.Store(steps[rand.IntN(len(steps))] * (2*rand.Int64N(2) - 1)) }

// after returns the place that follows s.
func (r *rotation) after(s server) int64 { return s.at + r.step.Load() }

// steps are primes larger than any list of servers, so each visits them all before it repeats one.
var steps = []int64{
	10007, 10009, 10037, 10039, 10061, 10067, 10069, 10079, 10091, 10093, 10099, 10103, 10111, 10133, 10139, 10141,
	10151, 10159, 10163, 10169, 10177, 10181, 10193, 10211, 10223, 10243, 10247, 10253, 10259, 10267, 10271, 10273,
}

// startAt moves the start to the ith of n servers.
func (r *rotation) startAt(i, n int) { r.at.Add(int64(i) - r.at.Load()%int64(n)) }

func (r *rotation) current(urls []string) server { return pick(urls, r.at.Load()) }

func pick(urls []string, at int64) server { return server{urls[at%int64(len(urls))], at} }

// leave moves on from a server that failed, unless another call has done so already.
func (r *rotation) leave(s server) { r.at.CompareAndSwap(s.at, r.after(s)) }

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
