package door

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A listener accepts with one system call, which does not tell the scheduler. Package net makes four,
// and telling the scheduler wakes the runtime's monitor thread.
type listener struct {
	file   *os.File
	raw    syscall.RawConn
	addr   net.Addr
	judge  Judge
	closed atomic.Bool
}

// gatedListener takes over l.
func gatedListener(l *net.TCPListener, judge Judge) (net.Listener, error) {
	defer l.Close()
	fd, err := duplicate(l)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "listener")
	// Connections inherit these options.
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(LongestSilence.Milliseconds())),
	)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	raw, _ := file.SyscallConn() // it fails only for a nil file
	return &listener{file: file, raw: raw, addr: l.Addr(), judge: judge}, nil
}

// Accept returns the next connection that the Judge admits.
func (l *listener) Accept() (net.Conn, error) {
	for {
		fd, err := l.accept()
		if err != nil {
			return nil, err
		}
		paid, ok := l.judge(func() time.Duration { return waited(fd) }, func() (netip.Addr, refusal.Priority) { return peekHello(fd) })
		if ok {
			return Admitted{socket{os.NewFile(fd, "tcp"), peerOf(fd)}, paid}, nil
		}
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0) // its hello is unread, so the phone gets a reset
	}
}

// waited returns the time since a new connection was made, which the kernel puts off until its hello comes. It is negative if the phone has left.
func waited(fd uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	if info.State != unix.BPF_TCP_ESTABLISHED {
		return -1
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}

// begunName is refusal.BegunProtocol as a TLS hello lists it. No hello is parsed, since anybody may state any priority.
var begunName = []byte(string(rune(len(refusal.BegunProtocol))) + refusal.BegunProtocol)

// peekHello returns a new connection's source, and the priority that its hello states. The hello stays unread.
func peekHello(fd uintptr) (source netip.Addr, p refusal.Priority) {
	var hello [1 << 10]byte
	n, _, err := unix.Recvfrom(int(fd), hello[:], unix.MSG_PEEK)
	if err == nil && bytes.Contains(hello[:n], begunName) {
		p = refusal.Begun
	}
	return SourceOf(socket{peer: peerOf(fd)}.RemoteAddr().String()), p
}

// peerOf returns a connection's remote address, or nil if it has been reset.
func peerOf(fd uintptr) net.IP {
	peer, _ := unix.Getpeername(int(fd))
	switch peer := peer.(type) {
	case *unix.SockaddrInet4:
		return peer.Addr[:]
	case *unix.SockaddrInet6:
		return peer.Addr[:]
	}
	return nil
}

func (l *listener) accept() (accepted uintptr, err error) {
	var errno syscall.Errno
	err = l.raw.Read(func(fd uintptr) bool {
		accepted, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, fd, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil && l.closed.Load():
		return 0, net.ErrClosed
	case errno != 0 && err == nil:
		return 0, os.NewSyscallError("accept4", errno)
	}
	return accepted, err
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Close() error {
	l.closed.Store(true)
	return l.file.Close()
}

// A socket is an accepted connection. Its server has no use for its ports or its local address.
type socket struct {
	*os.File
	peer net.IP
}

func (socket) LocalAddr() net.Addr    { return new(net.TCPAddr) }
func (s socket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.peer} }

func duplicate(c syscall.Conn) (fd int, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(controlErr, err)
}
