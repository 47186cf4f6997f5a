package client

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
)

// A sender's unnamed chat requests all go to one seat, which a batch job would close to other users. So they queue on the device.
// The wait costs a request none of its patience. It ends only with the request's own deadline.

const (
	// maxDaily is how many of one sender's requests for a model may be in flight.
	maxDaily = 16
	// A gate that a busy seat has narrowed widens by one each time so many requests have ended.
	widenEvery = 4
	// Other devices may be what kept the seat busy, so it also widens by one if none has ended for firstWidening after a refusal.
	// That wait grows fourfold each time, since another refusal may cost a token.
	firstWidening = 3 * time.Second
)

// SpreadAdvice tells the author of a busy app how to reach more seats than one.
const SpreadAdvice = `a sender's unnamed chat requests all go to one node, up to 16 at a time: ` +
	`name each chat or item with the header Blindlot-Chat, or give each user their own "user"`

var errQueued = call.Errorf(call.Busy, "the request's time ran out in this device's queue, since %s", SpreadAdvice)

// gates has a gate for each sender and model with any request in flight.
type gates struct {
	mu   sync.Mutex
	open map[gateKey]*gate
}

type gateKey struct {
	sender [sha256.Size]byte
	model  string
}

// A gate has requests waiting only while inFlight is at least width, which is at least 1.
type gate struct {
	width, inFlight, ended int
	waiting                []*pass
	refusals, widenings    int // widenings counts those by time
}

// A pass is one request's place at a gate. The nil pass is that of a question that needs none.
type pass struct {
	gates    *gates
	key      gateKey
	inFlight bool
	admitted chan struct{}
	// queued says that it has had to wait. Only the request's own goroutine uses it.
	queued bool
}

// enter waits until a question may begin.
func (gs *gates) enter(ctx context.Context, q call.Question) (*pass, error) {
	if !q.Content.Daily() {
		return nil, nil
	}
	p := &pass{gates: gs, key: gateKey{q.Content.Sender(), q.Model}, admitted: make(chan struct{}, 1)}
	p.change(func(g *gate) { g.waiting = append(g.waiting, p) })
	if err := p.wait(ctx); err != nil {
		p.leave()
		return nil, call.Explain(err, ctx.Err())
	}
	return p, nil
}

// yield follows a busy seat's refusal. If other requests of the sender are in flight, they may be what keeps the seat busy.
// The gate then narrows to their number, and this request waits at the head of the queue. yield reports whether it did.
func (p *pass) yield(ctx context.Context) (waited bool, _ error) {
	p.change(func(g *gate) {
		if waited = p.inFlight && g.inFlight > 1; waited {
			g.inFlight--
			g.width, g.waiting, p.inFlight = g.inFlight, slices.Insert(g.waiting, 0, p), false
			g.refusals++
			p.widenLater(g)
		}
	})
	if !waited {
		return false, nil
	}
	return true, p.wait(ctx)
}

// widenLater widens a gate unless another refusal or a request's end comes first.
func (p *pass) widenLater(narrowed *gate) {
	events := narrowed.refusals + narrowed.ended
	time.AfterFunc(firstWidening<<min(2*narrowed.widenings, 16), func() {
		p.change(func(g *gate) {
			if g == narrowed && g.refusals+g.ended == events {
				g.width, g.widenings = g.width+1, g.widenings+1
			}
		})
	})
}

func (p *pass) wait(ctx context.Context) error {
	p.queued = p.queued || len(p.admitted) == 0
	select {
	case <-p.admitted:
		return nil
	case <-ctx.Done():
		return errQueued
	}
}

// leave gives up the request's place, in flight or in the queue.
func (p *pass) leave() {
	if p == nil {
		return
	}
	p.change(func(g *gate) {
		if !p.inFlight {
			g.waiting = slices.DeleteFunc(g.waiting, func(other *pass) bool { return other == p })
			return
		}
		p.inFlight = false
		g.inFlight--
		if g.ended++; g.ended%widenEvery == 0 {
			g.width = min(g.width+1, maxDaily)
		}
	})
}

// change changes the pass's gate, and then admits as many requests as there is room for.
func (p *pass) change(change func(*gate)) {
	gs := p.gates
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g := gs.open[p.key]
	if g == nil {
		g = &gate{width: maxDaily}
		gs.open[p.key] = g
	}
	for change(g); g.inFlight < g.width && len(g.waiting) > 0; g.waiting = g.waiting[1:] {
		g.inFlight++
		g.waiting[0].inFlight = true
		g.waiting[0].admitted <- struct{}{}
	}
	if g.inFlight == 0 {
		delete(gs.open, p.key)
	}
}
