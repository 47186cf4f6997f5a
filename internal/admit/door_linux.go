package admit

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/admit/refusal"
)

// Door returns a listener that refuses most of what Guard would, for under half the CPU: with four
// system calls, and no goroutine or parsing. l must defer each connection until it has sent something.
func (g *Gate) Door(l net.Listener) net.Listener { return door{l, g} }

type door struct {
	net.Listener
	gate *Gate
}

func (d door) Accept() (net.Conn, error) {
	if l, ok := d.Listener.(syscall.Conn); ok && d.gate.fresh.engaged.Load() {
		if raw, err := l.SyscallConn(); err == nil {
			_ = raw.Control(d.turnAway) // if l is closed, Accept says so
		}
	}
	return d.Listener.Accept()
}

// turnAway refuses waiting connections for as long as there is no room for one.
func (d door) turnAway(listener uintptr) {
	var hello [4 << 10]byte
	for {
		wait, shut := d.gate.fresh.shut()
		if !shut {
			return
		}
		fd, _, err := unix.Accept4(int(listener), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if err != nil {
			return
		}
		// Closing with the ClientHello unread would send a reset. MSG_MORE lets the alert and the close
		// share a packet. Any of these fails only if the phone has gone.
		_, _ = unix.Read(fd, hello[:])
		_ = unix.Sendto(fd, refusal.Alert(wait), unix.MSG_MORE|unix.MSG_NOSIGNAL, nil)
		_ = unix.Close(fd)
		d.gate.fresh.refuse()
		d.gate.connections.Inc()
	}
}

// shut reports whether take would refuse, and for how long.
func (l *lane) shut() (wait int, shut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wait(), !l.room()
}

func (l *lane) refuse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.valve.refused++
}
