//go:build !linux

package sock

import (
	"errors"
	"syscall"
	"time"
)

func read(fd uintptr, p []byte) (int, error)  { return transfer(syscall.Read, fd, p) }
func write(fd uintptr, p []byte) (int, error) { return transfer(syscall.Write, fd, p) }

func peek(fd uintptr, p []byte) (int, error) {
	n, _, err := syscall.Recvfrom(int(fd), p, syscall.MSG_PEEK)
	return n, err
}

var readPipe, writePipe = read, write

func transfer(op func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := op(int(fd), p); !errors.Is(err, syscall.EINTR) {
			return n, err
		}
	}
}

func writeSegments(uintptr, []byte, int) (int, error) { return 0, errors.ErrUnsupported }

func tuneListener(uintptr, time.Duration) error { return nil }

func setResendTime(uintptr, time.Duration) {}

func hearing(uintptr) silence { return silence{} }
