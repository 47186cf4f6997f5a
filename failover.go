package blindlot

import (
	"context"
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

// A race asks servers in turn for something that is safe to ask for twice. It goes on to the next server
// at once when one fails, and also, without giving up on it, when one is slow.
type race[T any] struct {
	among *rotation
	urls  []string
	// slow is the least wait before the next server is asked too.
	slow time.Duration
	// allow is how long the first server may take over its receipt, before the next is asked early.
	allow allowance
	fetch func(ctx context.Context, url string) (T, error)
	// reconnect is called once if every server stays silent. They are then asked again.
	reconnect func()
	// judge is called with each result, one at a time.
	judge func(server, T, error) verdict
}

type verdict int

const (
	useless verdict = iota
	usable          // but a better result may come from another server
	best
)

const (
	// raceLimit ends a race that no server finishes. It allows for a handshake on a poor link.
	raceLimit = 10 * time.Second
	// enough usable results end a race: by then, all servers probably have the same trouble.
	enough = 3
)

// run returns when judge has had the best result, or no better one is to be expected.
func (r race[T]) run(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, raceLimit)
	defer cancel()
	type result struct {
		server server
		value  T
		err    error
		took   time.Duration
	}
	var (
		first                    = r.among.at.Load()
		slow                     = r.among.slowAfter(r.slow)
		timer                    = time.NewTimer(slow)
		results                  = make(chan result, 2*len(r.urls))
		limit, start             = len(r.urls), time.Now()
		silent                   = make(chan struct{}, 1)
		asked, answered, usables int
	)
	defer timer.Stop()
	askNext := func() bool {
		if asked == limit {
			return false
		}
		s, began := pick(r.urls, first+int64(asked)*r.among.step), time.Now()
		asked++
		timer.Reset(slow)
		early := asked == 1 && limit > 1 && r.allow.slack > 0
		go func() {
			ctx := ctx
			if path := &r.among.path; !path.justHeard(s.url) {
				watch := newLookout(path)
				if ctx = watch.context(ctx); early {
					watch.doubt(r.allow, 0, func() { silent <- struct{}{} })
					defer watch.stop()
				}
			}
			value, err := r.fetch(ctx, s.url)
			results <- result{s, value, err, time.Since(began)}
		}()
		return true
	}
	for askNext(); answered < asked; {
		select {
		case <-silent:
			if asked == 1 {
				askNext()
			}
		case <-timer.C:
			slow *= 2 // if the link is what is slow, more requests only make it worse
			switch {
			case askNext():
			case usables > 0:
				return
			case time.Since(start) < quiet:
				timer.Reset(quiet - time.Since(start))
			case limit == len(r.urls):
				// The connections may have died with the phone's last network.
				r.reconnect()
				limit *= 2
				askNext()
			}
		case got := <-results:
			if answered++; got.err == nil {
				r.among.path.heard(got.server.url)
			}
			v := r.judge(got.server, got.value, got.err)
			if v == usable {
				usables++
			}
			if v == best || usables == enough {
				r.among.observe(got.took)
				return
			}
			if ctx.Err() == nil {
				askNext()
			}
		}
	}
}
