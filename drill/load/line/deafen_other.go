//go:build !linux

package line

import "net"

// deafen needs Linux. Elsewhere a silent phone reads nothing, but its kernel still sends ACKs.
func deafen(*net.TCPConn) {}
