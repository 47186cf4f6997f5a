package timing

import (
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The drill's system calls inside a node do not tell the scheduler. That would wake the runtime's
// monitor thread, whose CPU time would then count as the node's.

func clockGettime(clock int32, ts *unix.Timespec) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(ts)), 0) // fails only for an unknown clock
}

// WriteQuietly makes one short write, which is not empty, to a regular file.
func WriteQuietly(f *os.File, p []byte) error {
	n, _, errno := unix.RawSyscall(unix.SYS_WRITE, f.Fd(), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	if errno != 0 {
		return os.NewSyscallError("write", errno)
	} else if int(n) < len(p) {
		return io.ErrShortWrite
	}
	return nil
}
