package admit

import (
	"context"
	"net"
	"net/netip"
	"time"

	"larchmere.example/blindlot/internal/server/door"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// Listen opens the listener of a server that phones reach only over TCP, and whose requests go through [Gate.Handler].
func (g *Gate) Listen(ctx context.Context, addr string) (net.Listener, error) {
	return door.Listen(ctx, addr, g.visitor)
}

// visitor judges such a server's new connection as new work. Three resets end a phone's question, so while
// the overload may be a burst, some refused phones get a handshake and can be told to wait.
func (g *Gate) visitor(waited func() time.Duration, hello func() (netip.Addr, refusal.Priority)) (paid, ok bool) {
	age := waited()
	if age < 0 {
		return false, false
	}
	source, _ := hello()
	if paid, _, ok = g.Handshake(source, refusal.New, age); ok {
		return paid, true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return false, !g.book.closed() && g.unpaid.take(0)
}
