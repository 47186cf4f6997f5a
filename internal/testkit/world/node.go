package world

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A quote lasts quoteLife, and Reach renews one that is quoteAge old, as a node that was never idle would have.
const (
	quoteLife = 30 * time.Minute
	quoteAge  = 5 * time.Minute
)

// A Node is the Server of one seat.
type Node struct {
	Server
	Seat attest.Seat

	// These are under the World's lock.
	process  *node.Node
	life     context.Context // ends when the machine crashes
	kill     context.CancelFunc
	platform *platform
	address  *launch.Address
	// leave tells address that process has left the seat, if it has.
	leave   func()
	release attest.Measurement // which it keeps while its seat is out
}

// Node returns a seat's node, which it starts if there has been none.
func (w *World) Node(seat attest.Seat) *Node {
	w.mu.Lock()
	n := w.nodes[seat]
	isNew := n == nil
	if isNew {
		n = &Node{Server: Server{Name: w.machineOf(seat), certified: mtls.NodeName(uint32(seat)), world: w}, Seat: seat}
		w.nodes[seat] = n
	} else {
		w.expect("another caller had started the node", func() bool { return n.current != nil })
	}
	w.mu.Unlock()
	if isNew {
		n.Start()
	}
	return n
}

// Nodes returns the nodes that have been started.
func (w *World) Nodes() []*Node {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(w.nodes)), func(n *Node) bool { return n.current == nil })
}

// machineOf needs w.mu.
func (w *World) machineOf(seat attest.Seat) string {
	if name, moved := w.moved[seat]; moved {
		return name
	}
	return mtls.NodeName(uint32(seat))
}

// Move gives a seat to a new machine, and starts its node there.
func (w *World) Move(seat attest.Seat) *Node {
	w.change(func() {
		w.moved[seat] = w.machineOf(seat) + "-moved"
		delete(w.nodes, seat)
	})
	return w.Node(seat)
}

// Start starts a node with new keys and no answers.
func (n *Node) Start() {
	w := n.world
	id := w.Identity(mtls.Node, n.certified)
	w.change(func() {
		if n.machine == nil {
			n.life, n.kill = context.WithCancel(w.life)
			n.address = new(launch.Address)
		} else {
			n.leave()
		}
		process, host := node.New(must(node.ParseConfig([]byte(w.config.Node))), n.Seat, engine{n, n.life}), newPlatform(n)
		n.process, n.platform = process, host
		address, seated := n.address, true
		address.Reclaim(process)
		n.leave = func() {
			if port := process.Health().Port; seated && port != 0 {
				seated = false
				address.Left(process, port)
			}
		}
		n.run = func(ctx context.Context, _ serve.Env) error {
			defer w.change(func() {
				seated = false
				address.Exited(process)
			})
			return process.Serve(ctx, n.Addr(), id, host)
		}
		if w.config.NodeTap != nil {
			n.newTap = func() *tap { return w.startTap(&n.Server, mtls.Node, mtls.Gateway, w.config.NodeTap) }
		}
	})
	n.Server.Start()
}

// Crash ends the node's inferences too.
func (n *Node) Crash() {
	n.Server.Crash()
	n.world.change(func() { n.kill() })
}

// Restart crashes the node and starts another.
func (n *Node) Restart() {
	n.Crash()
	n.Start()
}

// HandOver stops the node by plan, and has it leave its seat to the next node before it has finished its answers.
func (n *Node) HandOver() {
	n.world.mu.Lock()
	process := n.process
	n.world.mu.Unlock()
	process.HandOver()
	n.Stop()
}

// Lend has a node that has left its seat listen there again until Start, as a platform does while the next node loads.
func (n *Node) Lend() {
	n.world.change(func() {
		n.leave()
		n.address.Lend()
	})
}

// Health returns what the node tells its platform.
func (n *Node) Health() launch.Health {
	n.world.mu.Lock()
	process := n.process
	n.world.mu.Unlock()
	return process.Health()
}

// Rekey has the node drop its keys for a new one, and keep its answers. It is two rotations at once.
func (n *Node) Rekey() {
	w := n.world
	w.change(func() {
		n.platform = newPlatform(n)
		process, host, life := n.process, n.platform, n.life
		w.running.Go(func() { _ = process.KeepKeys(life, host) }) // It fails only without randomness.
	})
}

// Quote returns the node's latest, which has its present key.
func (n *Node) Quote() attest.Quote {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	return n.platform.quote
}

// Bundle returns the node's latest, or nil until it has been quoted.
func (n *Node) Bundle() []byte {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	return n.platform.bundle
}

// Reach is for a World on demand. It returns once every gateway has the seat's node, quoted over the whole log. That takes no
// simulated time, unless the node has been restarted. Then knock is called, which should send a gateway a request for the seat,
// or the gateway will take its time to dial again. The caller calls done when its request has ended.
func (w *World) Reach(seat attest.Seat, knock func()) (_ *Node, done func()) {
	w.mu.Lock()
	restarted := w.nodes[seat] != nil
	w.mu.Unlock()
	n := w.Node(seat)
	done = n.use()
	w.mu.Lock()
	defer w.mu.Unlock()
	gone := func() bool { return n.machine == nil }
	w.expect("a node announced its quote", func() bool {
		t, p := n.current.tap, n.platform
		if !p.fresh() {
			p.ask()
		}
		return gone() || p.fresh() && t.listening && bytes.Contains(t.state, p.bundle)
	})
	if restarted && len(n.current.tap.callers) < w.config.Gateways {
		w.mu.Unlock()
		knock()
		w.mu.Lock()
	}
	w.expect("the gateways heard a node", func() bool { return gone() || n.current.tap.heardBy(w.config.Gateways) })
	return n, done
}

// Grow adds seats to the directory of a World on demand, once the log lists them.
func (w *World) Grow(seats int) {
	first := w.config.Seats
	w.change(func() {
		w.config.Seats = seats
		for _, g := range w.Gateways {
			g.current.hasDirectory = false
		}
	})
	for _, g := range w.Gateways {
		defer g.use()()
	}
	w.holdDials(first)
}

// holdDials has each gateway's dial to each seat, from the first, wait for that node to start. A gateway must have tried every seat first.
func (w *World) holdDials(first int) {
	for seat := first; seat < w.config.Seats; seat++ {
		w.Net.OnDemand(front(mtls.NodeName(uint32(seat)), w.config.NodeTap))
	}
	for _, g := range w.Gateways {
		seats := w.seatsOf(g).Len()
		w.Eventually(g.Name+" dialled every seat", func() bool { return g.machine.HeldDials() == seats-len(w.Nodes()) })
	}
}

// An engine is the node.Engine of one process.
type engine struct {
	node *Node
	life context.Context
}

func (e engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	w := e.node.world
	w.mu.Lock()
	if e.life.Err() != nil {
		w.mu.Unlock()
		return e.life.Err()
	}
	answer := w.engine
	w.started++
	w.running.Add(1)
	w.mu.Unlock()
	defer w.running.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.life, cancel)()
	return answer(ctx, e.node.Seat, q, a)
}

// A platform quotes one series of a node's keys. It implements node.Quoter.
type platform struct {
	node    *Node
	requote chan struct{}

	// These are under the World's lock.
	quote  attest.Quote
	bundle []byte
	asked  bool
}

func newPlatform(n *Node) *platform { return &platform{node: n, requote: make(chan struct{}, 1)} }

func (p *platform) Requote() <-chan struct{} { return p.requote }

func (p *platform) Quote(ctx context.Context, key []byte) ([]byte, error) {
	n, w := p.node, p.node.world
	defer context.AfterFunc(ctx, func() { w.change(func() {}) })()
	w.mu.Lock()
	defer w.mu.Unlock()
	for (n.idle || n.platform != p) && ctx.Err() == nil {
		w.changed.Wait()
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	select {
	case <-p.requote:
	default:
	}
	latest := w.cosigned()
	if state, release := latest.manifest.Seat(n.Seat); state != manifest.Out {
		n.release = release
	}
	p.quote = attest.Quote{
		Seat: n.Seat, Measurement: n.release, HPKEKey: key, Checkpoint: latest.checkpoint, Expiry: time.Now().Add(quoteLife).Truncate(time.Second),
	}
	p.bundle, p.asked = w.Sign(p.quote), false
	w.changed.Broadcast()
	return p.bundle, nil
}

func (p *platform) fresh() bool {
	return p.quote.Checkpoint.Size == p.node.world.cosigned().checkpoint.Size && time.Until(p.quote.Expiry) > quoteLife-quoteAge
}

func (p *platform) ask() {
	if !p.asked {
		p.asked = true
		p.requote <- struct{}{}
	}
}
