//go:build !linux

package front

import "net"

func quietUDP(c *net.UDPConn) net.PacketConn { return c }
