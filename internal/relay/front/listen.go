package front

import (
	"context"
	"net"
	"net/netip"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// An admitted is a connection that the gate has let in.
type admitted struct {
	sock.Socket
	paid bool // see [phone]
}

// sourceOf returns the quic.Source of a TCP connection's remote address.
func sourceOf(remote string) netip.Addr {
	addr, _ := netip.ParseAddrPort(remote) // A connection that was reset at once has none, and sends no request.
	return quic.Source(addr)
}

// listenTCP returns a listener whose connections are of type admitted.
func listenTCP(ctx context.Context, addr string, gate Gate) (net.Listener, error) {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	if machine.Of(ctx) != nil {
		return plainListener{l, gate}, nil
	}
	return gatedListener(l.(*net.TCPListener), gate)
}

// A plainListener asks the gate about the connections of any listener.
type plainListener struct {
	net.Listener
	gate Gate
}

// Accept returns the next connection that the gate admits.
func (l plainListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// Only Linux's listener knows how long a connection has waited, and what its hello states.
		hello := func() (netip.Addr, refusal.Priority) { return sourceOf(socket.RemoteAddr().String()), refusal.Unstated }
		if paid, ok := l.gate.Connection(func() time.Duration { return 0 }, hello); ok {
			return admitted{socket.(sock.Socket), paid}, nil
		}
		_ = socket.Close() // its hello is unread, so the phone gets a reset
	}
}
