package model

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxBurst is about the most that a paced socket lets gather. Its buffer holds three times that in single events, and a full one would hold the server up.
const maxBurst = 16 << 10

// A pacedSocket is outside the runtime's poller, which would wake a thread for each of the server's writes.
// The poller has an epoll instance in its place, which watches the socket only for a hang-up.
type pacedSocket struct {
	fd     int
	hangUp *os.File
	// raw is hangUp's. Closing hangUp waits for raw's functions, so fd is used only inside them.
	raw   syscall.RawConn
	sleep func(now time.Time) time.Duration

	// drained says that the last read emptied the socket. burst counts the bytes since sleptAt, when the last sleep began.
	drained bool
	burst   int
	sleptAt time.Time
}

// pace makes each read of an empty socket sleep for as long as sleep says, or until the server hangs up. Only the connection's reader may call it.
// If the system refuses a descriptor, reads go on as before.
func (c *serverConn) pace(sleep func(now time.Time) time.Duration) {
	conn, ok := c.Conn.(syscall.Conn)
	if !ok {
		return
	}
	s, err := newPacedSocket(conn, sleep)
	if err != nil {
		return
	}
	c.paced.Store(new(io.ReadCloser(s)))
	if c.Conn.Close() != nil { // Close has come first, and may have missed s.
		s.Close()
	}
}

func newPacedSocket(conn syscall.Conn, sleep func(time.Time) time.Duration) (*pacedSocket, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	s := &pacedSocket{fd: -1, sleep: sleep}
	blocking := unix.SetNonblock(epoll, true)
	s.hangUp = os.NewFile(uintptr(epoll), "hang-up")
	s.raw, _ = s.hangUp.SyscallConn() // which fails only for a nil file
	closed := socket.Control(func(fd uintptr) {
		var copied int
		if copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			s.fd, err = copied, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, copied, &unix.EpollEvent{Events: unix.EPOLLRDHUP})
		}
	})
	// A deadline is refused if the runtime's poller has not taken the file.
	if err := errors.Join(blocking, closed, err, s.hangUp.SetReadDeadline(time.Time{})); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *pacedSocket) Read(p []byte) (int, error) {
	for len(p) > 0 {
		if s.drained {
			s.wait()
		}
		var n uintptr
		var errno syscall.Errno
		// The socket never blocks, and a raw call wakes none of the runtime's threads.
		err := s.raw.Control(func(uintptr) {
			n, _, errno = unix.RawSyscall(unix.SYS_READ, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		})
		switch {
		case err != nil:
			return 0, err
		case errno == unix.EAGAIN:
			s.drained = true
		case errno != 0:
			return 0, errno
		case n == 0:
			return 0, io.EOF
		default:
			s.drained, s.burst = int(n) < len(p), s.burst+int(n)
			return int(n), nil
		}
	}
	return 0, nil
}

// wait ends early if the socket is closed, which the next read finds.
func (s *pacedSocket) wait() {
	now := time.Now()
	sleep := s.sleep(now)
	if s.burst > 0 && !s.sleptAt.IsZero() {
		sleep = min(sleep, now.Sub(s.sleptAt)*maxBurst/time.Duration(s.burst))
	}
	s.burst, s.sleptAt = 0, now
	if s.hangUp.SetReadDeadline(now.Add(sleep)) == nil {
		_ = s.raw.Read(hasEvent) // The usual error is the deadline's.
	}
}

func hasEvent(epoll uintptr) bool {
	var event unix.EpollEvent
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return n == 1
}

func (s *pacedSocket) Close() error {
	if err := s.hangUp.Close(); err != nil || s.fd < 0 {
		return err
	}
	return unix.Close(s.fd)
}
