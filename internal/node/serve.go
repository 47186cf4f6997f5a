package node

import (
	"context"
	"crypto/tls"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

// drainTime is how long a stopping node with no unfinished answer waits for uploads, and for the ends of answers to leave.
const drainTime = 30 * time.Second

var errVacated = problem.New(problem.SeatUnavailable, "the node has left its seat")

// A gateway that goes silent counts as its answers' reader for about seven seconds, unless their phones resume.
var patience = link.Patience{
	Tick: time.Second, Open: 4 * time.Second, Idle: 30 * time.Second,
	Suspect: 2 * time.Second, Abandon: 2 * time.Second, Dead: 2 * time.Second,
}

// Serve takes questions from gateways at addr. When ctx ends it finishes the open answers and vacates
// the seat, where the next node can then start. It returns once their phones have had time to resume them.
func (n *Node) Serve(ctx context.Context, addr string, id *mtls.Identity, quote Quoter) error {
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	defer unlink()
	watcher := link.Watch(linked, patience)
	go n.keepExpiring(linked)
	config := id.ServerConfig()
	config.NextProtos = []string{nodestate.SeatProtocol, link.Protocol, nodestate.TunnelProtocol}
	err := n.ports.open(linked, addr, link.ServerConfig(config), func(c *tls.Conn) {
		state := c.ConnectionState()
		switch name := state.NegotiatedProtocol; {
		case mtls.PeerOf(state).Role != mtls.Gateway || name == "",
			name == link.Protocol && n.left.isSet(): // Such a gateway would make link after link while it looks for the next node.
			c.Close()
		case name == nodestate.TunnelProtocol:
			n.ports.tunnel(linked, c)
		default:
			defer mtls.Recheck(linked, c, config)()
			n.serveGateway(linked, c, watcher)
		}
	})
	if err != nil {
		return err
	}
	err = n.KeepKeys(ctx, quote)

	n.draining.Store(true)
	n.gateways.Announce()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		n.finishAnswers()
	}()
	select {
	case <-finished:
	case <-n.handOver.happened:
		time.Sleep(handOverGrace)
	}
	unreachable := n.ports.leave()
	if n.handOver.isSet() {
		n.leaveSeat()
	}
	<-finished
	n.Vacate()
	n.awaitLateReaders(unreachable)
	n.ports.close()
	n.gateways.Close()
	return err
}

// finishAnswers waits for every answer, however long it is. One that makes no progress ends by itself:
// the engine gives up a stalled model, and the answer a phone that has gone or does not read.
func (n *Node) finishAnswers() {
	deadline := time.Now().Add(launch.LongestStop)
	link.Drain(drainTime, &n.streams, &n.unfinished)
	for n.unfinished.Load() > 0 && time.Now().Before(deadline) {
		link.Drain(time.Until(deadline), &n.unfinished)
		link.Drain(drainTime, &n.streams) // meanwhile an upload may become an answer
	}
}

// Vacate leaves the seat, and gives up the engine. Serve calls it. A node with an unfinished answer keeps
// what it has until it exits, since the platform would end its model server, and put another release's in its place.
func (n *Node) Vacate() {
	n.draining.Store(true)
	if n.unfinished.Load() == 0 {
		n.leaveSeat() // first, so that the platform hears the node's port before it starts the next
		n.vacated.set()
	}
}

// KeepKeys makes, rotates and quotes the node's keys until ctx ends. Serve calls it.
func (n *Node) KeepKeys(ctx context.Context, quote Quoter) error {
	return keepKeys(ctx, time.Duration(n.config.KeyRotation), quote, func(ring *keyring) {
		n.keyring.Store(ring)
		n.quoted.set()
		n.gateways.Announce()
	})
}

// expireEvery is how often an idle node looks for what it should have forgotten.
const expireEvery = 5 * time.Second

func (n *Node) keepExpiring(ctx context.Context) {
	ticker := periodic.NewTicker(ctx, expireEvery)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			n.answers.Expire(now)
			n.parts.expire(now)
			n.history.expire(now)
		case <-ctx.Done():
			return
		}
	}
}

// awaitLateReaders gives phones their time to resume the answers that ended last, since a
// node cannot tell whether a chunk that it sent has arrived. It stays with no link too, since gateways can dial it again.
// The node has vacated its seat by then, so no rollout waits for this.
func (n *Node) awaitLateReaders(unreachable <-chan struct{}) {
	for time.Now().Before(n.answers.ReadersUntil()) {
		select {
		case <-time.After(time.Until(n.answers.ReadersUntil())):
		case <-unreachable:
			return
		}
	}
}
