//go:build linux && (amd64 || arm64)

package inline

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleep pauses for at most about d.
func Sleep(d time.Duration) {
	t := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0) // a signal only cuts it short
}
