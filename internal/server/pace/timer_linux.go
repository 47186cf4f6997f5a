package pace

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A descriptorTimer is a Timer on a timer descriptor. An idle Go process sleeps for whole
// milliseconds, and so wakes twice for each of the runtime's timers. It wakes once for a
// descriptor, which saves a node an eighth of its CPU (journal/pace.md).
type descriptorTimer struct {
	file *os.File // It is never closed, so fd stays valid.
	fd   uintptr
	raw  syscall.RawConn
	// check is isDue, made into a value once and not at each wait.
	check func(uintptr) bool

	mu  sync.Mutex
	due time.Time
}

// ExactTimer returns a Timer for a Wheel that lasts as long as its process.
func ExactTimer() (Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &descriptorTimer{file: os.NewFile(uintptr(fd), "timer"), fd: uintptr(fd)}
	t.check = t.isDue
	t.raw, err = t.file.SyscallConn()
	return t, err
}

func (t *descriptorTimer) Set(at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = at
	// A wait of zero would stop the timer. Setting it clears its count, so it is never read. The
	// call cannot block, and fails only on a bad argument.
	wait := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(at), 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.fd, 0, uintptr(unsafe.Pointer(&wait)), 0, 0, 0)
}

func (t *descriptorTimer) Wait() {
	_ = t.raw.Read(t.check) // It fails only on a closed file.
}

func (t *descriptorTimer) isDue(uintptr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Until(t.due) <= 0
}
