//go:build !linux

package admit

import "net"

// Door returns l. Here Guard does all the refusing.
func (g *Gate) Door(l net.Listener) net.Listener { return l }
