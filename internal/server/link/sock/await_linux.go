package sock

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// AwaitReadable returns once a Read would not wait, or sooner. It needs far less stack than
// a Read through crypto/tls, which matters to a server with thousands of idle connections.
// It reports false if it cannot wait.
func (c *Conn) AwaitReadable() bool {
	if c.simulated != nil {
		return false
	}
	woken := false
	_ = c.raw.Read(func(fd uintptr) bool { // the next Read meets the same error
		if woken {
			return true
		}
		woken = true
		var first [1]byte
		_, err := transfer(unix.SYS_RECVFROM, fd, first[:], unix.MSG_PEEK)
		return err != syscall.EAGAIN //nolint:errorlint // It is a bare Errno, and errors.Is needs more stack.
	})
	return true
}
