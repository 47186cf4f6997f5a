package front

import (
	"context"
	"fmt"
	"net"

	"larchmere.example/blindlot/internal/server/link/sock"
)

// An admitted is a connection that the gate has let in.
type admitted struct {
	sock.Socket
	paid bool // see [phone]
}

// listenTCP returns a listener whose connections are of type admitted.
func listenTCP(ctx context.Context, addr string, gate Gate) (net.Listener, error) {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	return gatedListener(l.(*net.TCPListener), gate)
}

// listenUDP returns a socket that may drop the datagrams for which ignore is true.
func listenUDP(addr string, ignore func(*datagram) bool) (net.PacketConn, error) {
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf(`a relay needs its public port for UDP too, unless "tcp_only" is set: %w`, err)
	}
	return quietUDP(udp.(*net.UDPConn), ignore), nil
}
