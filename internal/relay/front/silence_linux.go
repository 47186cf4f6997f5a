package front

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// limitSilence makes the kernel drop each of l's connections whose data goes unacknowledged for silenceTime.
func limitSilence(l *net.TCPListener) error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTime.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
