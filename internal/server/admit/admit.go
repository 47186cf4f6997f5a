// Package admit keeps a server that phones connect to doing useful work when it is offered more than it can carry.
//
// A Gate watches how long work waits. While a queue stands, it admits new work only at the rate that keeps the wait short.
// It books a place for each of the rest, says when that is, and lets them go first when they return. Once the book
// is full, it tells new callers to give up. So a question is either served or refused at once, and a burst or a stall costs only time.
//
// Callers state their [refusal.Priority]. A QUIC hello does too, so new work is refused before its handshake, which would take
// the CPU that admitted work needs. A connection that states none may be the resume of an answer, and is refused that early
// only in a flood or a lasting overload. Work that has begun is refused only if all that is not enough.
// A source that gets more than its share in is treated as new work, whatever it states.
// While nothing is refused, a Gate costs an atomic add.
package admit

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// The delays at which new work, and work that has begun, are held. A server that is behind
	// works in batches, so a shorter queue would also lower what it can carry.
	newTarget   = 100 * time.Millisecond
	begunTarget = 400 * time.Millisecond
	// staleAfter is the longest that a connection may have waited to be accepted, while new work is held.
	// Such a wait counts as backlogDelay, which holds new work back and leaves alone what has begun.
	staleAfter   = 400 * time.Millisecond
	backlogDelay = 2 * newTarget
	// A phone that has met overload sends a resume again after resentAfter, so an older hello of that kind is no longer awaited.
	resentAfter = time.Second
	// The process counts as short of CPU once its own delay reaches starvedDelay, and for starvedTicks afterwards.
	starvedDelay = newTarget / 2
	starvedTicks = 10
	// leavingTime is a slow round trip, after which a phone that has heard from a QUIC loop has closed its TCP connection.
	leavingTime = 150 * time.Millisecond
	// briefWait is the seconds for which a refused caller is asked to stay away, unless it is told to give up.
	briefWait = 1
)

// ErrOverloaded is the cause of a Gate's refusals.
var ErrOverloaded = problem.New(problem.Overloaded, "the server has more work than it can do")

// A Gate decides what one server takes on. It is safe for concurrent use.
type Gate struct {
	// Full, if it is set before Run, returns the share of the emptiest pool's nodes, or of the ledger, that has no room for a question.
	Full func() float64
	// Lag, if it is set before Run, returns how long datagrams wait for the QUIC loops, which the runtime does not see.
	Lag func() time.Duration

	fresh, begun lane
	shortage     shortage
	handshakes   handshakeLimit
	severity     severity
	shares       shares
	beyond       func() time.Duration
	delay        atomic.Int64
	starved      atomic.Int64 // ticks for which the process still counts as short of CPU
	hold         atomic.Int64 // how old a TCP connection must be before it is judged
	backlogged   atomic.Bool  // a stale connection has come in this tick

	connections, requests, draws prometheus.Counter // refused
}

// A lane is a valve with a clock and a lock.
type lane struct {
	engaged atomic.Bool
	offered atomic.Int64

	mu    sync.Mutex
	valve valve
	last  time.Time
}

// New returns a Gate, which admits everything until Run is called. It measures the wait for this
// process's own CPU. beyond returns the wait in any queue that lies further on.
func New(env serve.Env, beyond func() time.Duration) *Gate {
	refused := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "blindlot_overload_refusals_total", Help: "Connections and requests that were turned away for overload.",
	}, []string{"what"})
	env.Metrics.MustRegister(refused)
	g := &Gate{beyond: beyond, connections: refused.WithLabelValues("connection"), requests: refused.WithLabelValues("request")}
	g.draws = refused.WithLabelValues("question")
	g.fresh.valve.target, g.begun.valve.target = newTarget, begunTarget
	g.shares.hash = newSourceHash()
	env.Gauge("blindlot_queue_delay_seconds", "How long work is waiting, by the latest measure.", func() float64 {
		return time.Duration(g.delay.Load()).Seconds()
	})
	return g
}

// Run measures until ctx ends.
//
// A timer's lateness would miss the queue, which is of sockets that the runtime has not yet polled.
// A byte sent through a pipe waits its turn among them.
func (g *Gate) Run(ctx context.Context) error {
	in, out, err := sock.OpenPipe(ctx)
	if err != nil {
		return err
	}
	defer out.Close()
	arrived := make(chan time.Time, 1)
	go func() {
		defer in.Close()
		for b := []byte{0}; ; arrived <- time.Now() {
			if _, err := in.Read(b); err != nil {
				return
			}
		}
	}()
	ticker := periodic.NewTicker(ctx, tick)
	defer ticker.Stop()
	var (
		sent time.Time // zero unless a byte is on its way
		own  time.Duration
	)
	for {
		var due time.Time
		select {
		case due = <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		select {
		case at := <-arrived:
			own, sent = at.Sub(sent), time.Time{}
		default:
		}
		if !sent.IsZero() {
			own = max(own, time.Since(sent))
		} else if _, err := out.Write([]byte{0}); err != nil {
			return err
		} else {
			sent = due
		}
		g.step(own)
	}
}

// step ends a tick, in which work waited so long for this process.
func (g *Gate) step(own time.Duration) {
	if g.Lag != nil {
		lag := g.Lag()
		g.hold.Store(int64(holdAfter(time.Duration(g.hold.Load()), lag)))
		lag = g.handshakes.discount(lag, own)
		g.handshakes.step(lag)
		own = max(own, lag)
	}
	if g.backlogged.Swap(false) {
		own = max(own, backlogDelay)
	}
	delay := max(own, g.beyond())
	g.delay.Store(int64(delay))
	g.fresh.step(delay)
	g.begun.step(delay)
	g.severity.step()
	g.shares.step(g.begun.engaged.Load())
	if own >= starvedDelay {
		g.starved.Store(starvedTicks)
	} else {
		g.starved.Add(-1)
	}
	if g.Full != nil {
		g.shortage.step(g.Full())
	}
}

// holdAfter returns how long TCP connections are held in the next tick, given that for the last and the loops' lag.
func holdAfter(last, lag time.Duration) time.Duration {
	hold := max(last-max(last/8, tick/2), 0)
	if lag > handshakeWait {
		hold = max(hold, lag+leavingTime)
	}
	return hold
}

func (l *lane) step(delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.valve.step(delay, int(l.offered.Swap(0)))
	l.engaged.Store(l.valve.engaged)
}

// take reports whether one more may pass.
func (l *lane) take(p refusal.Priority) bool {
	if !l.engaged.Load() {
		l.offered.Add(1)
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.earn()
	return !l.valve.engaged || p == refusal.Waiting && l.valve.borrow() || l.valve.take()
}

// refuse counts one that was turned away with no try.
func (l *lane) refuse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.valve.refused++
}

// earn brings the valve's credit up to date.
func (l *lane) earn() {
	now := time.Now()
	l.valve.earn(now.Sub(l.last))
	l.last = now
}

// Swamped reports whether the process is short of CPU in a flood or a lasting overload, so that refusals must cost next to nothing.
func (g *Gate) Swamped() bool {
	return g.fresh.engaged.Load() && (g.severity.flood.Load() || g.severity.lasting.Load()) && g.starved.Load() > 0
}

// Connection reports whether to make a handshake over TCP with a new phone. If that counted as admitting its first piece of
// new work, paid is true. waited returns how long the phone has been in the listener's queue, or less than 0 if it has left.
// begun, unless it is nil, reports whether the phone's hello states [refusal.Begun], and if so its source.
//
// While the QUIC loops lag, most such connections are from phones that have yet to hear from those, and that leave when they do.
// Their handshakes would keep the loops behind. So Connection then blocks until the phone has had time to leave.
func (g *Gate) Connection(waited func() time.Duration, begun func() (netip.Addr, bool)) (paid, ok bool) {
	if g.hold.Load() == 0 && !g.fresh.engaged.Load() {
		return false, true
	}
	if time.Duration(g.hold.Load()) > staleAfter {
		// Every phone now dials TCP too, and even closing those connections would take a third of the CPU.
		// Once the listener's queue is full, the kernel ignores them.
		time.Sleep(tick / 2)
	}
	age := waited()
	hold := time.Duration(g.hold.Load())
	for least := age; 0 <= age && least < hold; age, hold = waited(), time.Duration(g.hold.Load()) {
		nap := min(hold-least, tick)
		time.Sleep(nap)
		least += nap
	}
	if age < 0 {
		return false, false
	}
	stale := g.fresh.engaged.Load() && age > hold+staleAfter
	if begun != nil && (stale || g.Swamped()) { // Otherwise every hello passes.
		if source, stated := begun(); stated {
			paid, _, ok = g.Handshake(source, refusal.Begun, max(age-hold, 0))
			return paid, ok
		}
	}
	paid, _, ok = g.connect(refusal.Unstated, stale)
	return paid, ok
}

// Handshake is Connection for QUIC, where a refusal also says for how many seconds the phone should stay away.
// Callers with the same source share what priorities can win.
func (g *Gate) Handshake(source netip.Addr, p refusal.Priority, waited time.Duration) (paid bool, wait int, ok bool) {
	if !g.rationing() {
		return g.handshake(p, waited)
	}
	p = g.shares.grant(source, p)
	paid, wait, ok = g.handshake(p, waited)
	g.shares.note(source, p, ok)
	return paid, wait, ok
}

// rationing reports whether a priority can decide what gets the CPU.
func (g *Gate) rationing() bool { return g.fresh.engaged.Load() || g.handshakes.engaged.Load() }

func (g *Gate) handshake(p refusal.Priority, waited time.Duration) (paid bool, wait int, ok bool) {
	stale := g.fresh.engaged.Load() && waited > staleAfter
	switch {
	case p == refusal.Begun:
		return false, briefWait, (!stale || waited < resentAfter) && g.Continue()
	case p == refusal.Unstated && !g.severity.flood.Load():
		g.handshakes.exempt()
	case g.handshakes.refuses(p, waited):
		return false, g.refuse(p, g.connections), false
	}
	return g.connect(p, stale)
}

// connect judges a new connection. If handshakes are rationed, it takes the place of its first request in the valve.
func (g *Gate) connect(p refusal.Priority, stale bool) (paid bool, wait int, ok bool) {
	switch {
	case stale:
		// No handshake is made until the queue is short again. Phones that hear nothing dial again, which keeps it full.
		g.backlogged.Store(true)
		g.fresh.refuse()
	case p != refusal.Unstated && g.fresh.engaged.Load(), g.Swamped():
		ok = g.fresh.take(p)
	default:
		return false, 0, true
	}
	if !ok {
		wait = g.refuse(p, g.connections)
	}
	return ok, wait, ok
}

// Admit reports whether to take a question's request for a view, and if not, for how many seconds its sender should stay away.
// One that its connection has paid for is refused only in a shortage.
func (g *Gate) Admit(source netip.Addr, p refusal.Priority, paid bool) (wait int, ok bool) {
	switch {
	case p != refusal.Begun && g.shortage.refuses():
		g.draws.Inc()
		return refusal.MaxWait, false
	case p == refusal.Waiting && g.shortage.holds():
		g.draws.Inc()
		return waitFor(g.shortage.tight.Load()), false
	}
	return g.Read(source, p, paid)
}

// Read is Admit for a request that needs no node, and so is refused only for want of CPU.
func (g *Gate) Read(source netip.Addr, p refusal.Priority, paid bool) (wait int, ok bool) {
	if paid || !g.rationing() {
		return g.request(p, paid)
	}
	p = g.shares.grant(source, p)
	wait, ok = g.request(p, false)
	g.shares.note(source, p, ok)
	return wait, ok
}

// Step is Admit for a request that asks for no view. It is taken for a step of a question that has been let in,
// and passes, unless its source is flooding the server.
func (g *Gate) Step(source netip.Addr) (wait int, ok bool) {
	if !g.rationing() {
		return 0, true
	}
	p := refusal.Begun
	if g.shares.floods(source) {
		p = refusal.New
	}
	if ok = p == refusal.Begun || g.fresh.take(p); !ok {
		g.requests.Inc()
	}
	g.shares.noteStep(source, p, ok)
	return briefWait, ok
}

// request judges one for which the nodes have room.
func (g *Gate) request(p refusal.Priority, paid bool) (wait int, ok bool) {
	switch {
	case p == refusal.Begun:
		return briefWait, g.Continue()
	case !paid && !g.fresh.take(p):
		return g.refuse(p, g.requests), false
	}
	g.severity.passed[p].Add(1)
	return 0, true
}

// refuse counts new work that is turned away, and returns for how many seconds its sender should stay away.
func (g *Gate) refuse(p refusal.Priority, kind prometheus.Counter) (wait int) {
	kind.Inc()
	g.severity.refused[p].Add(1)
	switch {
	case p != refusal.Waiting && g.severity.hopeless.Load():
		return refusal.MaxWait
	case p == refusal.New:
		return g.severity.book.place()
	}
	return briefWait
}

func waitFor(hopeless bool) int {
	if hopeless {
		return refusal.MaxWait
	}
	return briefWait
}

// Handler takes each of h's requests as new work.
func (g *Gate) Handler(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wait, ok := g.request(refusal.Unstated, false); !ok {
			respond.Overloaded(w, wait)
			return
		}
		h.ServeHTTP(w, r)
	})
}

// Continue reports whether to take the next step of work that has begun.
func (g *Gate) Continue() bool {
	ok := g.begun.take(refusal.Begun)
	if !ok {
		g.requests.Inc()
	}
	return ok
}
