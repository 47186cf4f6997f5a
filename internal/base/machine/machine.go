// Package machine lets a test run a server on a simulated machine, which takes the place of the
// system's network and of the timers of periodic work.
//
// The machine travels in the context that the server is started with. A server looks for it only
// when it opens a socket or starts a timer, and no program ever sets one.
package machine

import (
	"context"
	"net"
	"time"
)

// A Machine is a simulated host. Package testkit/simnet has the one implementation.
type Machine interface {
	// Dial opens a stream, which is a sock.SimulatedConn. If the peer is one that starts on demand, Dial may succeed after ctx has ended.
	Dial(ctx context.Context, addr string) (net.Conn, error)
	// Dormant reports whether the peer starts on demand, and has yet to.
	Dormant(addr string) bool
	// Listen returns a listener whose streams are such too.
	Listen(addr string) (net.Listener, error)
	ListenPacket(addr string) (net.PacketConn, error)
	// AfterFunc is time.AfterFunc for periodic work, such as probes and polls. A machine with no request
	// to serve may put f off until the next one, so that a simulated month takes no time.
	AfterFunc(d time.Duration, f func()) (stop func() bool)
}

type key struct{}

// With returns a context for a server that runs on m. A nil m is the real system.
func With(ctx context.Context, m Machine) context.Context { return context.WithValue(ctx, key{}, m) }

// Of returns the simulated machine of ctx, or nil on the real system.
func Of(ctx context.Context) Machine {
	m, _ := ctx.Value(key{}).(Machine)
	return m
}
