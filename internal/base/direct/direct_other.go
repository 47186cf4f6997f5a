//go:build !linux

package direct

import "net"

// Conn returns c, since only Linux lets a program make its system calls itself.
func Conn(c net.Conn) net.Conn { return c }
