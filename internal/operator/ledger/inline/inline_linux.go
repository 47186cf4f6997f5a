//go:build linux && (amd64 || arm64)

package inline

import (
	"io"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleep pauses for at most about d.
func Sleep(d time.Duration) {
	t := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0) // a signal only cuts it short
}

// WriteAt writes all of p, which is not empty.
func WriteAt(f *os.File, p []byte, offset int64) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
	runtime.KeepAlive(f)
	switch {
	case errno != 0:
		return 0, &os.PathError{Op: "write", Path: f.Name(), Err: errno}
	case int(n) < len(p):
		return int(n), &os.PathError{Op: "write", Path: f.Name(), Err: io.ErrShortWrite}
	}
	return len(p), nil
}

// SyncData makes the content of f durable.
func SyncData(f *os.File) error {
	_, _, errno := unix.RawSyscall(unix.SYS_FDATASYNC, f.Fd(), 0, 0)
	if runtime.KeepAlive(f); errno != 0 {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: errno}
	}
	return nil
}
