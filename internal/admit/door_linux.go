package admit

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/admit/refusal"
)

// clear refuses waiting connections for as long as there is no room for one. Each takes four system calls,
// none of which blocks, and no goroutine or poller.
func (d door) clear() {
	l, ok := d.Listener.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(d.refuseWaiting) // if l is closed, Accept says so
	}
}

func (d door) refuseWaiting(listener uintptr) {
	var hello [helloSize]byte
	for {
		wait, shut := d.gate.fresh.shut()
		if !shut {
			return
		}
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, listener, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if errno != 0 {
			return
		}
		// MSG_MORE lets the alert and the close share a packet. Any of these fails only if the phone has gone.
		alert := refusal.Alert(wait)
		_, _, _ = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&hello)), helloSize)
		_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&alert[0])), uintptr(len(alert)), unix.MSG_MORE|unix.MSG_NOSIGNAL, 0, 0)
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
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
