package relay

import (
	"cmp"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// maxKept is the size of the largest request that can be sent again. Larger
	// ones take a link of their own, so that they do not hold up text.
	maxKept  = 64 << 10
	maxTries = 3
	// maxHeld bounds the uploads that wait for a gateway to catch up. Each holds its transport's window,
	// so more are refused.
	maxHeld = 256
)

// A forward carries one request to a gateway, and its answer back. It is the
// link.Receiver of what the phone sends.
//
// Until the answer begins it keeps the request, and sends it to another gateway
// if the first refuses it unopened or seems never to have read it. That is safe
// even when the guess is wrong: the ledger accepts the token once, and only one
// gateway's answer is passed on.
type forward struct {
	relay  *relay
	phone  link.Stream
	bulk   bool
	small  bool // it is too small to be a question
	bundle bool // it is too small to be a resume, which lasts as long as its answer

	mu       sync.Mutex
	kept     *link.Buffer // the mode, then the request so far; nil once it cannot be sent again
	complete bool         // the whole request has come
	progress progress
	tries    int
	unsure   bool      // a gateway that went silent may have spent the token
	gateways *gateways // nil until the first try
	current  *attempt
	held     bool // it counts toward maxHeld
	ended    bool
	first    attempt // saves an allocation
}

// An attempt is the link.Receiver of what one gateway sends.
type attempt struct {
	*forward
	choice
	stream link.Stream
	sent   time.Time // if it is a bundle request, and whole
}

func (r *relay) accept(phone link.Stream, mode outer.Mode, size int64) link.Receiver {
	f := &forward{relay: r, phone: phone, bulk: size > maxKept || size < 0, small: 0 <= size && size < leastQuestion}
	f.bundle = f.small && size < leastResume
	f.kept = link.GetBuffer(1) // it grows as bytes come, not on the phone's word
	f.kept.B = append(f.kept.B, byte(mode))
	return f
}

func (f *forward) Data(b *link.Batch, p []byte, last bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ended {
		return
	}
	if f.complete = last; last {
		f.progress = max(f.progress, waiting)
	}
	if f.kept != nil {
		f.kept.Grow(len(p))
		f.kept.B = append(f.kept.B, p...)
	}
	switch {
	case f.current == nil && f.bundle && !f.relay.gate.Continue():
		f.fail(b, admit.ErrOverloaded)
	case f.current == nil:
		f.gateways = f.relay.gateways.Load()
		f.gateways.inUse.Add(1)
		f.try(b, nil)
	case f.current.stream.Send(b, p, last):
		f.hold(b)
	}
	if f.kept != nil && len(f.kept.B) > 1+maxKept {
		f.forget()
	}
}

func (f *forward) forget() {
	if f.kept != nil {
		f.kept.Free()
		f.kept = nil
	}
}

// hold stops the upload until the gateway has caught up.
func (f *forward) hold(b *link.Batch) {
	f.phone.Hold()
	f.setHeld(true)
	if !f.complete && f.relay.held.Load() > maxHeld {
		f.current.stream.Reset(b, errOverloaded)
		f.fail(b, errOverloaded)
	}
}

func (f *forward) setHeld(held bool) {
	switch {
	case held && !f.held:
		f.relay.held.Add(1)
	case f.held && !held:
		f.relay.held.Add(-1)
	}
	f.held = held
}

// try sends what has come so far to the best gateway but the current one, which
// has failed with cause.
func (f *forward) try(b *link.Batch, cause *problem.Error) {
	a, avoid := &f.first, (*gateway)(nil)
	if f.current != nil {
		a, avoid = new(attempt), f.current.gateway
	}
	a.forward = f
	var refusal *problem.Error
	// A question whose token may be spent is begun work, as a resume is.
	a.choice, a.stream, refusal = f.gateways.open(a, f.bulk, need{resume: f.small && !f.bundle, credit: !f.small && !f.unsure, avoid: avoid})
	if refusal != nil {
		f.fail(b, cmp.Or(cause, refusal))
		return
	}
	f.current = a
	f.tries++
	if f.bundle && f.complete {
		a.sent = time.Now()
	}
	// The last attempt's hold ends with it. This one's is made first, so that the upload never runs on.
	congested, wasHeld := a.stream.Send(b, f.kept.B, f.complete), f.held
	f.setHeld(congested)
	if congested {
		f.phone.Hold()
	}
	if wasHeld {
		f.phone.Release(b)
	}
	if due := &a.gateway.trip.due; !f.bulk && due.Load() && due.Swap(false) {
		a.lane.Ping(b)
	}
}

func (f *forward) end() {
	if !f.ended && f.gateways != nil {
		f.gateways.inUse.Add(-1)
	}
	f.setHeld(false)
	f.ended = true
	f.current = nil
	f.forget()
}

func (f *forward) fail(b *link.Batch, cause *problem.Error) {
	// Any other refusal tells the phone that its token is unspent. It fetches the
	// manifest after this one too, so it still learns of a new key.
	f.end()
	if f.unsure {
		cause = hop.ErrGatewayLost
	}
	f.phone.Reset(b, cause)
	f.relay.outcomes.Refused(cause)
}

func (f *forward) Drained(b *link.Batch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current != nil {
		f.progress = reading
		f.current.stream.Release(b)
	}
}

func (f *forward) Closed(b *link.Batch, cause *problem.Error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current != nil {
		f.current.stream.Reset(b, cause)
		f.relay.abandoned.Inc()
	}
	if !f.ended && !f.bundle {
		f.relay.abandonments[f.progress].Add(1)
	}
	f.end()
}

func (a *attempt) Data(b *link.Batch, p []byte, last bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.current != a {
		return
	}
	a.forget()
	a.progress = max(a.progress, reading)
	if a.phone.Send(b, p, last) {
		a.progress = notReading
		a.stream.Hold()
	}
	if last {
		a.end()
		a.relay.forwarded.Inc()
		if !a.sent.IsZero() {
			a.relay.queueing.observe(a.gateway.route.beyond(time.Since(a.sent), a.lane.has(hop.Backlogged)))
		}
	}
}

func (a *attempt) Drained(b *link.Batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.current == a {
		a.setHeld(false)
		a.phone.Release(b)
	}
}

func (a *attempt) Closed(b *link.Batch, cause *problem.Error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.current != a {
		return
	}
	again := cause != link.ErrLost && (cause.Code == problem.Unavailable || cause.Code == problem.Overloaded || cause.Code == problem.UnknownGatewayKey)
	if cause == link.ErrLost || cause == link.ErrUnread {
		cause, a.unsure = hop.ErrGatewayLost, true
	}
	if again && a.kept != nil && a.tries < maxTries {
		a.relay.resent.Inc()
		a.try(b, cause)
	} else {
		a.fail(b, cause)
	}
}
