package front

import (
	"context"
	"fmt"
	"net"

	"larchmere.example/blindlot/internal/server/link/sock"
)

func listenTCP(ctx context.Context, addr string) (net.Listener, error) {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	return quietListener(l.(*net.TCPListener))
}

func listenUDP(addr string) (net.PacketConn, error) {
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf(`a relay needs its public port for UDP too, unless "tcp_only" is set: %w`, err)
	}
	return quietUDP(udp.(*net.UDPConn)), nil
}
