//go:build !linux

package front

import "net"

// limitSilence does nothing, so a vanished phone lasts until its backlog fills. Production relays run on Linux.
func limitSilence(*net.TCPListener) error { return nil }
