package blindlot

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/probe"
)

// A paused or powerless server closes no connection, so only its silence gives it away. The first request
// after a gap therefore asks for a receipt, which is HTTP's "100 Continue" unless the reply itself is as quick.
// A receipt waits for no gateway, ledger or model, so it is due within a few of the path's own round trips.
const (
	// relaySlack and issuerSlack allow for a server's own delay. An issuer gets more, since
	// asking a second one may cost the account a batch of quota.
	relaySlack  = 5 * time.Millisecond
	issuerSlack = 40 * time.Millisecond
	// receiptTrips is how many of the usual round trips a receipt may take, and handshakeTrips a new connection.
	receiptTrips   = 3
	handshakeTrips = 5
	// A request's head travels in a TLS record of up to recordSize, and the poorest link carries bytesPerTrip.
	recordSize   = 16 << 10
	bytesPerTrip = 4 << 10
	// justHeard is how long a server that has answered is taken to be there.
	justHeard = 100 * time.Millisecond
	// A timer that fires later than punctual shows that the device itself is slow, and may have a receipt unread.
	punctual = 2 * time.Millisecond
)

// A path is what a client has measured of the way to a kind of server.
type path struct {
	mu sync.Mutex
	// trip is the time from a request's leaving to its receipt, or 0 if the Transport has never reported one.
	trip     time.Duration
	answered string // the server that last did
	at       time.Time
}

func (p *path) measure(trip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trip = probe.Remember(p.trip, trip)
}

func (p *path) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trip
}

func (p *path) heard(url string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answered, p.at = url, time.Now()
}

func (p *path) justHeard(url string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answered == url && time.Since(p.at) <= justHeard+p.trip
}

// A lookout watches one request for its receipt.
type lookout struct {
	trace    httptrace.ClientTrace
	measured *path
	alive    func() // if set, is told of the receipt

	mu        sync.Mutex
	silent    func() // nil once it has been called, or will not be
	timer     *time.Timer
	due       time.Time
	patience  time.Duration // once the request has left
	wrote     time.Time
	receipted bool
}

func newLookout(measured *path) *lookout {
	l := &lookout{measured: measured}
	l.trace.WroteHeaders, l.trace.GotFirstResponseByte = l.left, l.receipt
	return l
}

// doubt has silent called, at most once, if the receipt for a request of that size is overdue. silent must not block.
// With no trip measured, the time that TCP takes to connect stands in: the kernel of a paused server still answers.
func (l *lookout) doubt(a allowance, size int, silent func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent = silent
	expect := func(trip time.Duration) {
		l.patience = a.slack + receiptTrips*trip + trip*time.Duration(min(size, recordSize))/bytesPerTrip
		l.waitFor(2*a.slack + handshakeTrips*trip)
	}
	if a.trip > 0 {
		expect(a.trip)
		return
	}
	began := time.Now()
	l.trace.ConnectDone = func(_, _ string, err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil && l.silent != nil && l.patience == 0 {
			expect(time.Since(began))
		}
	}
}

type lookoutKey struct{}

// context returns the context for the request. It must follow doubt, whose hook on the dial it copies.
func (l *lookout) context(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, lookoutKey{}, l), &l.trace)
}

// askReceipt adds to the header of a request with a body what its lookout needs. The body does not wait.
func askReceipt(ctx context.Context, header http.Header) {
	if ctx.Value(lookoutKey{}) != nil {
		header["Expect"] = []string{"100-continue"}
	}
}

func (l *lookout) left() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wrote = time.Now(); l.silent != nil && l.patience > 0 {
		l.waitFor(l.patience)
	}
}

func (l *lookout) waitFor(d time.Duration) {
	l.stopTimer() // to Reset one that is pending makes the runtime look at every other timer
	l.due, l.timer = time.Now().Add(d), time.AfterFunc(d, l.look)
}

func (l *lookout) stopTimer() {
	if l.timer != nil {
		l.timer.Stop()
	}
}

func (l *lookout) receipt() {
	l.mu.Lock()
	l.receipted = true
	wrote := l.wrote
	l.mu.Unlock()
	l.stop()
	if !wrote.IsZero() {
		l.measured.measure(time.Since(wrote))
	}
	if l.alive != nil {
		l.alive()
	}
}

func (l *lookout) look() {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch late := time.Since(l.due); {
	case l.silent == nil || late < 0:
	case late > punctual:
		l.waitFor(2 * late)
	default:
		l.silent()
		l.silent = nil
	}
}

// stop sees to it that silent is not called after it returns.
func (l *lookout) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.silent != nil {
		l.silent = nil
		l.stopTimer()
	}
}

// progress reports whether the request has begun to leave, and whether its receipt has come.
func (l *lookout) progress() (left, receipted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.wrote.IsZero(), l.receipted
}

// An allowance is the time that a server gets for its receipt. With the zero allowance none is doubted.
type allowance struct {
	trip  time.Duration // the usual one, or 0 if none has been measured
	slack time.Duration
}

// allow returns the allowance for a relay, or with its slack for an issuer.
func (c *Client) allow(ctx context.Context, slack time.Duration) allowance {
	if c.strained(waryFor) {
		return allowance{}
	}
	p := &c.relays.path
	if recall := c.opts.Probe.RoundTrip; recall != nil && p.roundTrip() == 0 {
		if trip := recall(ctx); trip > 0 {
			p.measure(trip)
		}
	}
	return allowance{p.roundTrip(), slack}
}
