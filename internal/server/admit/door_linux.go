package admit

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// clear refuses waiting connections until none is left or the next is admitted, and reports whether it is.
// Each takes four system calls, none of which blocks, and no goroutine or poller.
func (d door) clear() (admitted bool) {
	l, ok := d.Listener.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { admitted = d.refuseWaiting(fd) }) // if l is closed, Accept says so
	}
	return admitted
}

func (d door) refuseWaiting(listener uintptr) (admitted bool) {
	var hello [helloSize]byte
	for {
		wait, ok := d.gate.fresh.try()
		if ok {
			return true
		}
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, listener, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if errno != 0 {
			return false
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

// try is take, but leaves a refusal for refuse to count.
func (l *lane) try() (wait int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.earn()
	return l.wait(), !l.valve.engaged || l.valve.try()
}

func (l *lane) refuse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.valve.refused++
}
