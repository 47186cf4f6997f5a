//go:build !linux

package link

import "net"

// setDeaf needs Linux. Elsewhere a silent phone sends nothing, but its kernel still acknowledges.
func setDeaf(*net.TCPConn, bool) {}
