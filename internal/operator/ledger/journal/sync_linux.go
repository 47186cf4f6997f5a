package journal

import (
	"errors"
	"os"
	"syscall"
)

// syncData makes the content of f durable, and leaves out its times.
func syncData(f *os.File) error {
	for {
		err := syscall.Fdatasync(int(f.Fd()))
		if !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
