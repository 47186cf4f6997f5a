package loop

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/relay/quic"
)

// A poller waits for a socket's datagrams and for an alarm, as one descriptor in Go's own poller.
//
// The socket itself must stay out of that. Go asks to hear when a socket can be written, Linux says so after each
// datagram that it has sent, and a thread then wakes for nothing. Moving one of Go's timers wakes a thread too.
type poller struct {
	set   *os.File
	alarm int
}

func newPoller(socket int) (*poller, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	alarm, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(set))
	}
	event := &unix.EpollEvent{Events: unix.EPOLLIN}
	err = errors.Join(
		unix.SetNonblock(set, true), // so that Go polls it
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, socket, event),
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, alarm, event),
	)
	p := &poller{set: os.NewFile(uintptr(set), "poller"), alarm: alarm}
	if err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

// watch never asks the set for its events. Each is passed on to Go's poller all the same, and notice looks at both sources.
func (p *poller) watch(notice func()) error {
	raw, _ := p.set.SyscallConn() // it fails only for a nil file
	return raw.Read(func(uintptr) bool {
		notice()
		return false
	})
}

// setAlarm is as late as it may be, since a datagram often brings a turn in the meantime.
func (p *poller) setAlarm(wait time.Duration) time.Duration {
	wait += quic.TimerSlack
	// Setting the timer clears its count, so it is never read. The call fails only for a bad argument.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(wait, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.alarm), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return wait
}

func (p *poller) close() error { return errors.Join(p.set.Close(), unix.Close(p.alarm)) }
