//go:build !linux

package front

import (
	"net"
	"time"
)

type listener struct {
	*net.TCPListener
	gate Gate
}

// gatedListener takes over l.
func gatedListener(l *net.TCPListener, gate Gate) (net.Listener, error) {
	return listener{l, gate}, nil
}

// Accept returns the next connection that the gate admits.
func (l listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		// Only Linux says how long a connection has waited.
		if paid, ok := l.gate.Connection(func() time.Duration { return 0 }); ok {
			return admitted{socket, paid}, nil
		}
		_ = socket.Close() // its hello is unread, so the phone gets a reset
	}
}
