// Package door listens for phones' TCP connections, and turns away those that a server has no room for.
// It does so before their handshakes, so a refusal costs a few system calls. The phone gets a reset, which it takes for an overload.
package door

import (
	"context"
	"net"
	"net/netip"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// LongestSilence is how long the kernel goes on sending to a phone that acknowledges nothing.
const LongestSilence = 30 * time.Second

// siteBits is the prefix of IPv6 addresses that count as one source. One customer is often given so many.
const siteBits = 48

// A Judge decides on a new connection. waited returns how long the phone has been in the listener's queue, or less than 0
// if it has left. hello returns its Source and priority. paid says that its first request has been admitted with it.
type Judge func(waited func() time.Duration, hello func() (netip.Addr, refusal.Priority)) (paid, ok bool)

// An Admitted is a connection that the Judge has let in.
type Admitted struct {
	sock.Socket
	Paid bool
}

// Admission returns the fields, for a server that does not link this package.
func (a Admitted) Admission() (_ sock.Socket, paid bool) { return a.Socket, a.Paid }

// Source returns what a remote address has in common with all that count as the same host.
func Source(remote netip.AddrPort) netip.Addr {
	addr := remote.Addr().Unmap()
	site, _ := addr.Prefix(min(addr.BitLen(), siteBits)) // that many bits exist
	return site.Addr()
}

// SourceOf returns the Source of a TCP connection's remote address.
func SourceOf(remote string) netip.Addr {
	addr, _ := netip.ParseAddrPort(remote) // A connection that was reset at once has none, and sends no request.
	return Source(addr)
}

// Listen returns a listener whose connections are of type Admitted.
func Listen(ctx context.Context, addr string, judge Judge) (net.Listener, error) {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	if machine.Of(ctx) != nil {
		return plainListener{l, judge}, nil
	}
	return gatedListener(l.(*net.TCPListener), judge)
}

// A plainListener asks the Judge about the connections of any listener.
type plainListener struct {
	net.Listener
	judge Judge
}

// Accept returns the next connection that the Judge admits.
func (l plainListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// Only Linux's listener knows how long a connection has waited, and what its hello states.
		hello := func() (netip.Addr, refusal.Priority) { return SourceOf(socket.RemoteAddr().String()), refusal.Unstated }
		if paid, ok := l.judge(func() time.Duration { return 0 }, hello); ok {
			return Admitted{socket.(sock.Socket), paid}, nil
		}
		_ = socket.Close() // its hello is unread, so the phone gets a reset
	}
}
