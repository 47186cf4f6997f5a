//go:build !linux

package door

import "net"

// gatedListener takes over l.
func gatedListener(l *net.TCPListener, judge Judge) (net.Listener, error) {
	return plainListener{l, judge}, nil
}
