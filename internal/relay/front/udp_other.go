//go:build !linux

package front

import "net"

func quietUDP(c *net.UDPConn, _ func(*datagram) bool) net.PacketConn { return c }
