//go:build !linux

package loop

import (
	"context"
	"net"
)

// listenSystem opens one socket and no door, since only Linux shares a port's flows out among several.
func listenSystem(ctx context.Context, addr string, _ int) (sockets, doors []socket, err error) {
	sockets, err = onePlain(new(net.ListenConfig).ListenPacket(ctx, "udp", addr))
	return sockets, nil, err
}
