//go:build !linux

package front

import "net"

func quietListener(l *net.TCPListener) (net.Listener, error) { return l, nil }
