package alarm

import (
	"context"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm is a timer descriptor. An idle Go process waits in epoll for whole milliseconds, but a
// descriptor that becomes readable wakes it at once.
type alarm struct{ file *os.File }

// alarms holds idle alarms. One that the pool drops is closed with its file.
var alarms sync.Pool

// Until waits until t, to within some tens of microseconds, or until ctx ends. It holds a descriptor meanwhile.
func Until(ctx context.Context, t time.Time) error {
	if time.Until(t) <= 0 {
		return ctx.Err()
	}
	a, ok := alarms.Get().(*alarm)
	if !ok {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("timerfd_create", err)
		}
		a = &alarm{os.NewFile(uintptr(fd), "alarm")}
	}
	raw, err := a.file.SyscallConn()
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { a.file.Close() })
	// Setting the timer clears its count, so it is never read.
	err = raw.Read(func(fd uintptr) (done bool) {
		left := time.Until(t)
		if left <= 0 {
			return true
		}
		wait := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&wait)), 0, 0, 0)
		return errno != 0 // only for a bad argument
	})
	if !stop() {
		return ctx.Err()
	}
	alarms.Put(a)
	return err
}
