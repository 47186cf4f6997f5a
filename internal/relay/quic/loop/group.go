// Package loop runs a QUIC server on several cores. Each Loop has sockets and an endpoint of its own, and all the sockets
// share one port. A loop's goroutines sleep in Go's poller until a datagram, a timer or a letter calls for a turn.
//
// The kernel steers each datagram by its connection ID, so it reaches the right loop even after its client's address has changed.
package loop

import (
	"context"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/relay/quic"
)

// A Group is the loops of one address. Its methods are safe for concurrent use.
type Group struct{ loops []*Loop }

// Listen opens that many loops on addr, or one if ctx has a simulated machine. It calls configure for each.
func Listen(ctx context.Context, addr string, loops int, configure func(*Loop) quic.ServerConfig) (*Group, error) {
	var (
		sockets, doors []socket
		err            error
	)
	if m := machine.Of(ctx); m != nil {
		sockets, err = onePlain(m.ListenPacket(addr))
	} else {
		sockets, doors, err = listenSystem(ctx, addr, min(max(loops, 1), quic.MaxShards))
	}
	if err != nil {
		return nil, err
	}
	g := new(Group)
	for i, s := range sockets {
		l := &Loop{group: g, socket: s, start: time.Now(), duty: duty{taken: true}, handedOver: make(chan struct{}, 1)}
		if doors != nil {
			l.door = doors[i]
		}
		config := configure(l)
		config.Shard = uint8(i)
		l.endpoint = quic.NewServer(0, config, s)
		g.loops = append(g.loops, l)
	}
	if err := g.Use(len(sockets)); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

// Use sends new connections only to the first n loops, which at first is all of them. Fewer loops wake less often.
// A connection stays on its loop. One that is in its first round trip when n changes may have to repeat its early data.
func (g *Group) Use(n int) error {
	if g.loops[0].door == nil {
		return nil
	}
	return g.loops[0].socket.steer(min(max(n, 1), len(g.loops)), len(g.loops))
}

// Addr returns the address of the sockets.
func (g *Group) Addr() netip.AddrPort { return addrPortOf(g.loops[0].socket.LocalAddr()) }

// Loops returns the group's own slice.
func (g *Group) Loops() []*Loop { return g.loops }

// Run serves until Close, until Drain has left no connection, or until a socket fails. It then closes the sockets.
func (g *Group) Run() error {
	var all errgroup.Group
	for _, l := range g.loops {
		all.Go(func() error {
			defer g.Close()
			return l.run()
		})
	}
	return all.Wait()
}

// Drain refuses new connections, and closes each of the others once it has had no stream for linger.
func (g *Group) Drain(linger time.Duration) {
	for _, l := range g.loops {
		l.Do(func() {
			l.draining = true
			l.endpoint.Drain(linger)
		})
	}
}

// Close ends every connection, and makes Run return. If Run has not been called, it closes the sockets.
func (g *Group) Close() {
	for _, l := range g.loops {
		if l.claimed.Swap(true) {
			l.Do(l.stop)
		} else {
			l.closeSockets()
		}
	}
}

// closeIfDrained waits for all the loops, since the kernel numbers the sockets anew when one closes.
func (g *Group) closeIfDrained() {
	for _, l := range g.loops {
		if !l.drained.Load() {
			return
		}
	}
	g.Close()
}
