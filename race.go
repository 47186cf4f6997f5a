package blindlot

import (
	"context"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/stack"
)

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
	// enough usable results, or refusals, end a race: by then, all servers probably have the same trouble.
	enough = 3
)

// A heat is one running of a race.
type heat[T any] struct {
	race[T]
	ctx    context.Context
	cancel context.CancelFunc
	first  int64 // in the rotation
	step   int64
	start  time.Time

	results  chan *result[T]
	silent   chan struct{} // takes a value if the first server is doubted
	followed atomic.Bool   // some goroutine has called follow, or is about to
	over     chan struct{} // closed when that returns, unless it is the caller's
}

type result[T any] struct {
	server server
	value  T
	err    error
	took   time.Duration
}

// run returns when judge has had the best result, or no better one is to be expected.
//
// The caller's goroutine asks the first server, which is usually the only one. If that is slow,
// another goroutine follows the race meanwhile, and frees the caller by ending its request.
func (r race[T]) run(ctx context.Context) {
	h := &heat[T]{
		race: r, first: r.among.at.Load(), step: r.among.step.Load(), start: time.Now(),
		results: make(chan *result[T], 2*len(r.urls)), silent: make(chan struct{}, 1), over: make(chan struct{}),
	}
	h.slow = r.among.slowAfter(r.slow)
	h.ctx, h.cancel = context.WithTimeout(ctx, raceLimit)
	defer h.cancel()
	slow := time.AfterFunc(h.slow, h.takeOver)
	h.ask(0)
	if slow.Stop(); h.followed.Swap(true) {
		<-h.over
		return
	}
	h.follow()
}

func (h *heat[T]) takeOver() {
	if !h.followed.Swap(true) {
		defer close(h.over)
		stack.Grow()
		h.follow()
	}
}

// ask asks the server that is so many places after the first.
func (h *heat[T]) ask(place int) {
	ctx, s, began := h.ctx, pick(h.urls, h.first+int64(place)*h.step), time.Now()
	if path := &h.among.path; !path.justHeard(s.url) {
		watch := newLookout(path)
		if place == 0 && len(h.urls) > 1 && h.allow.slack > 0 {
			watch.doubt(h.allow, 0, func() { h.silent <- struct{}{}; go h.takeOver() })
			defer watch.stop()
		}
		ctx = watch.context(ctx)
	}
	value, err := h.fetch(ctx, s.url)
	h.results <- &result[T]{s, value, err, time.Since(began)}
}

// follow judges results and asks further servers, until the race is over.
func (h *heat[T]) follow() {
	defer h.cancel()
	var (
		slow, limit       = h.slow, len(h.urls)
		timer             = time.NewTimer(slow - time.Since(h.start))
		answered, usables int
		refusals          int
		asked             = 1
	)
	defer timer.Stop()
	askNext := func() bool {
		if asked == limit || refusals >= enough {
			return false
		}
		timer.Reset(slow)
		go func(place int) { stack.Grow(); h.ask(place) }(asked)
		asked++
		return true
	}
	for answered < asked {
		select {
		case <-h.silent:
			if asked == 1 {
				askNext()
			}
		case <-timer.C:
			slow *= 2 // if the link is what is slow, more requests only make it worse
			switch {
			case askNext():
			case usables > 0:
				return
			case time.Since(h.start) < quiet:
				timer.Reset(quiet - time.Since(h.start))
			case refusals >= enough:
				return
			case limit == len(h.urls):
				// The connections may have died with the phone's last network.
				h.reconnect()
				limit *= 2
				askNext()
			}
		case got := <-h.results:
			if answered++; got.err == nil {
				h.among.path.heard(got.server.url)
			}
			v := h.judge(got.server, got.value, got.err)
			if v == usable {
				usables++
			}
			if v == best || usables == enough {
				h.among.observe(got.took)
				return
			}
			if got.err != nil {
				refusals = h.refused(got.server, faultOf(got.err), refusals)
			}
			if h.ctx.Err() == nil {
				askNext()
			}
		}
	}
}

// refused returns the count of refusals after one more failure. Asking every server would multiply
// the load just when they all have the same trouble, and an overloaded one is enough by itself.
func (r race[T]) refused(s server, f *fault, count int) int {
	switch f.blame {
	case blameLoad:
		count += enough
	case blamePath:
		count++
	default:
	}
	if count >= enough {
		r.among.at.Store(r.among.after(s))
	}
	return count
}
