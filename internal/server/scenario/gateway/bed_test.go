package gateway

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/exchange"
)

// These are the gateway's numbers, as docs/protocol/links.md gives them.
const (
	firstRefusalTime = 20 * time.Millisecond
	paceStep         = 10 * time.Millisecond
	paceStride       = 30 * time.Millisecond
	gatewayLag       = 5 * time.Millisecond
	creditWait       = 20 * time.Millisecond
	cutSpread        = 400 * time.Millisecond
	maxUnanswered    = 2000
	maxCopies        = 4
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A bed is a World with one gateway, to which the test is a relay.
type bed struct {
	*world.World
	t       *testing.T
	gateway *world.Server
	machine *simnet.Machine
	relay   *rawLink
	ways    map[attest.Seat]simnet.Path // from the gateway

	// engine answers each question. The default streams its run's number until it is released.
	engine  func(context.Context, *node.Question, node.Answer) error
	release chan struct{}
	// hasty says that phones do not wait for a reply's first bytes.
	hasty bool

	mu      sync.Mutex
	running int
	pipes   []*pipe
	delay   int // so many more streams to the node wait for deliver
}

// simulate runs a story with one node, which has a tap in front of it.
func simulate(t *testing.T, nodeConfig string, story func(*bed)) {
	w := new(bed)
	w.play(t, world.Config{Node: nodeConfig, NodeTap: w.tap}, story)
}

// simulateUntapped is for a story in which a seat has two nodes at once.
func simulateUntapped(t *testing.T, story func(*bed)) { new(bed).play(t, world.Config{}, story) }

// play runs a story from a whole second on, and then checks that the servers let go of everything.
func (w *bed) play(t *testing.T, config world.Config, story func(*bed)) {
	world.Simulate(t, config, func(t *testing.T, of *world.World) {
		w.World, w.t, w.gateway, w.machine = of, t, of.Gateways[0], of.Net.Start("test")
		w.engine, w.release, w.ways = w.stream, make(chan struct{}), map[attest.Seat]simnet.Path{}
		w.AnswerWith(w.answer)
		w.relay = w.dial(mtls.Relay, mtls.Gateway, w.gateway.Addr())
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		story(w)

		w.machine.Crash()
		w.Eventually("the servers held nothing", func() bool {
			open := w.gateway.Gauge("blindlot_gateway_requests_open")
			for _, n := range w.Nodes() {
				open += float64(n.Health().Open)
			}
			time.Sleep(500 * time.Millisecond) // Reading metrics is slow.
			return open == 0
		})
		if room, waiting := w.roomUsed(), w.gateway.Gauge("blindlot_gateway_requests_unanswered"); room != 0 || waiting != 0 {
			t.Errorf("with no request open, %d bytes of room are in use and %v requests count as unanswered", room, waiting)
		}
	})
}

func (w *bed) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *bed) answer(ctx context.Context, _ attest.Seat, q *node.Question, a node.Answer) error {
	w.locked(func() { w.running++ })
	defer w.locked(func() { w.running-- })
	return w.engine(ctx, q, a)
}

// stream writes its run's digit at once and every 100 ms, and a full stop when it is released.
func (w *bed) stream(ctx context.Context, _ *node.Question, a node.Answer) error {
	digit := []byte{'0' + byte(w.Started())}
	for {
		if _, err := a.Write(digit); err != nil {
			return err
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-w.release:
			return a.Finish([]byte("."))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func echo(_ context.Context, q *node.Question, a node.Answer) error { return a.Finish(q.Body) }

func (w *bed) busySlots() (n int) {
	w.locked(func() { n = w.running })
	return n
}

func (w *bed) expectInferences(want int) {
	w.t.Helper()
	if got := w.Started(); got != want {
		w.t.Fatalf("%d inferences have run, want %d", got, want)
	}
}

// awaitSeats returns once the gateway serves the newest bundle of each seat that is not silent.
func (w *bed) awaitSeats() {
	w.t.Helper()
	for _, n := range w.Nodes() {
		w.Eventually("the gateway reached "+n.Name, func() bool {
			if w.ways[n.Seat].Cut {
				return true
			}
			c := w.post(exchange.BundleRequest(n.Seat), nil)
			return c.refusal() == nil && bytes.Equal(c.content, n.Bundle())
		})
	}
}

func (w *bed) restartNode() {
	for _, n := range w.Nodes() {
		n.Restart()
	}
	w.awaitSeats()
}

// cutLinks breaks the gateway's links to the nodes, and returns once it has dialled again.
func (w *bed) cutLinks() {
	for _, n := range w.Nodes() {
		w.Net.Reset(w.gateway.Name, n.Front())
	}
	synctest.Wait()
	w.awaitSeats()
}

func (w *bed) changeWay(seat attest.Seat, change func(*simnet.Path)) {
	way := w.ways[seat]
	change(&way)
	w.ways[seat] = way
	w.Net.SetPath(w.gateway.Name, w.Node(seat).Front(), way)
}

// setDistance sets the time that a frame takes between the gateway and a seat's node.
func (w *bed) setDistance(seat attest.Seat, d time.Duration) {
	w.changeWay(seat, func(p *simnet.Path) { p.Delay = d })
}

// setSilent cuts the way to a seat's node or mends it, and returns once the gateway knows.
func (w *bed) setSilent(seat attest.Seat, silent bool) {
	w.changeWay(seat, func(p *simnet.Path) { p.Cut = silent })
	if silent {
		w.post(seal.NewQuestion(seat).Resume().Bytes(), nil)
		time.Sleep(time.Second)
	}
	w.awaitSeats()
}

// A pipe is one stream from the gateway, at the node's tap.
type pipe struct {
	*world.Exchange
	bed *bed
}

func (w *bed) tap(e *world.Exchange) {
	var delayed bool
	w.locked(func() {
		delayed = w.delay > 0
		w.pipes, w.delay = append(w.pipes, &pipe{e, w}), max(w.delay-1, 0)
	})
	if !delayed {
		e.Pass()
	}
}

// delayNext has the next n streams to the node wait for deliver.
func (w *bed) delayNext(n int) { w.locked(func() { w.delay = n }) }

// lastPipe returns the newest stream to the node.
func (w *bed) lastPipe() (p *pipe) {
	w.locked(func() { p = w.pipes[len(w.pipes)-1] })
	return p
}

// sent returns all that the gateway has sent so far.
func (p *pipe) sent() []byte {
	request, _ := p.Request(0)
	return request
}

// deliver lets the node have a stream that was delayed.
func (p *pipe) deliver() {
	go p.Pass()
	synctest.Wait()
}

// replay gives the seat's node a copy of what the gateway sent, as a gateway could that had been paid once.
func (p *pipe) replay() {
	p.bed.dial(mtls.Gateway, mtls.Node, p.bed.Node(0).Addr()).open(func(frame) {}).send(p.sent(), true)
	synctest.Wait()
}
