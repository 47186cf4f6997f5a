// Package direct reads and writes sockets without telling Go's scheduler. They never block, so it need not know.
// Telling it wakes the runtime's monitor thread, which in a mostly idle process costs more than the call.
package direct

import (
	"context"
	"net"
)

// A Dial opens a socket.
type Dial = func(ctx context.Context, network, addr string) (net.Conn, error)

// Datagrams returns a Dial whose UDP sockets come from Conn. Its TCP sockets are dial's own.
func Datagrams(dial Dial) Dial {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		c, err := dial(ctx, network, addr)
		if err != nil || network != "udp" {
			return c, err
		}
		return Conn(c), nil
	}
}
