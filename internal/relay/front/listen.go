package front

import (
	"context"
	"errors"
	"fmt"
	"net"

	"larchmere.example/blindlot/internal/server/link/sock"
)

func listenTCP(ctx context.Context, addr string) (net.Listener, error) {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	if err := limitSilence(l.(*net.TCPListener)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func listenUDP(addr string) (net.PacketConn, error) {
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf(`a relay needs its public port for UDP too, unless "tcp_only" is set: %w`, err)
	}
	return udp, nil
}
