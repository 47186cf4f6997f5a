package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// silentFor is how long a silent phone's TCP socket stays open. A server that has not given up on it by then gets a reset.
const silentFor = 30 * time.Second

var errAborted error = &net.OpError{Op: "read", Net: "link", Err: syscall.ECONNABORTED}

// A socket is what TCP's and UDP's connections share: the kernel's end, at the servers' side of the link.
// Its link's lock guards it.
type socket struct {
	link          *Link
	protocol      protocol
	local, remote net.Addr
	fd            int // or -1 once it is closed
	tcp           bool

	// changed wakes the phone's calls.
	changed sync.Cond
	// failed is what those calls return, once it is set.
	failed error
	// silent says that the phone has left the network that the socket was on, and that nobody was told.
	silent bool
	// news is what the kernel has said, and has not been acted on.
	news events
	// wakes is the tick at which the loop will run the socket, if it is still to come.
	wakes tick

	// receiver, if set, takes the place of calls of Read. signalled says that it has yet to be told something,
	// running that the loop is about to look, and deaf, which only the loop touches, that it is told no more.
	receiver                 Receiver
	signalled, running, deaf bool
}

func (s *socket) base() *socket { return s }

// A protocol moves a socket's bytes.
type protocol interface {
	// advance does all that is due by the horizon, and returns when there will be more to do.
	advance(horizon moment) (next moment)
	// tryRead is Read without the wait. It returns nothing and no error if nothing has come.
	tryRead(p []byte) (int, error)
}

// Read implements [net.Conn].
func (s *socket) Read(p []byte) (int, error) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for ; ; s.changed.Wait() {
		if n, err := s.protocol.tryRead(p); n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
	}
}

// buffers holds those that the kernel's bytes are read into.
var buffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

func (s *socket) run(e events) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	s.news |= e
	if e == 0 {
		s.wakes = 0
	}
	s.running = true
	s.step()
	if s.signalled {
		s.deliver()
	}
	s.running = false
}

// step advances the socket, and has the loop do so again when that is due.
func (s *socket) step() {
	if s.fd < 0 || s.silent {
		return
	}
	loop := s.link.loop
	next := s.protocol.advance(loop.horizon())
	if due := loop.tickOf(next); next != never && (s.wakes == 0 || due < s.wakes) {
		s.wakes = due
		loop.schedule(s, due)
	}
}

// open makes the kernel's socket, and waits for its handshake. The caller holds the link's lock.
func (s *socket) open(ctx context.Context, to netip.AddrPort) (err error) {
	kind := unix.SOCK_DGRAM
	if s.tcp {
		kind = unix.SOCK_STREAM
	}
	if s.fd, err = newSocket(familyOf(to), kind, s.link.polled); err != nil {
		s.fd = -1
		return os.NewSyscallError("socket", err)
	}
	if s.tcp {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // it is new, so neither can fail
		// Real phones each have their own ports. Closing with a reset keeps this machine's from all lying in TIME_WAIT.
		_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	s.changed.L = &s.link.mu
	s.link.sockets = append(s.link.sockets, s)
	err = connect(s.fd, to)
	if watchErr := s.link.loop.watch(s); watchErr != nil {
		return watchErr
	}
	if errors.Is(err, unix.EINPROGRESS) {
		err = s.awaitHandshake(ctx, to)
	} else if err != nil {
		err = os.NewSyscallError("connect", err)
	}
	if err != nil {
		return err
	}
	local, err := unix.Getsockname(s.fd)
	s.local, s.remote = s.addr(addrPort(local)), s.addr(to)
	return err
}

// awaitHandshake asks the kernel how it went by connecting again. On one machine it is over at once.
func (s *socket) awaitHandshake(ctx context.Context, to netip.AddrPort) error {
	s.protocol = handshake{s}
	stop := context.AfterFunc(ctx, func() {
		s.link.mu.Lock()
		defer s.link.mu.Unlock()
		s.changed.Broadcast()
	})
	defer stop()
	for ; s.failed == nil && ctx.Err() == nil; s.changed.Wait() {
		if s.silent {
			continue
		}
		switch err := connect(s.fd, to); {
		case err == nil, errors.Is(err, unix.EISCONN):
			return nil
		case !errors.Is(err, unix.EALREADY):
			return os.NewSyscallError("connect", err)
		}
	}
	return errors.Join(s.failed, ctx.Err())
}

type handshake struct{ *socket }

func (handshake) tryRead([]byte) (int, error) { return 0, nil }

func (h handshake) advance(moment) moment {
	h.changed.Broadcast()
	return never
}

// transmit gives the kernel as much of p as it takes, unless the link's trap springs first.
func (s *socket) transmit(p []byte) (int, error) {
	t := s.link.trap
	if t == nil {
		return send(s.fd, p)
	}
	if t.bytes >= len(p) {
		n, err := send(s.fd, p)
		t.bytes -= n
		return n, err
	}
	if s.tcp {
		_, _ = send(s.fd, p[:t.bytes]) // the link ends anyway
	}
	s.link.trap, s.silent = nil, true
	go t.sprung()
	return len(p), nil
}

// lose cuts the socket off from its phone.
func (s *socket) lose(silently bool) {
	s.silent = silently
	switch {
	case !silently:
		s.failed = errAborted
		s.signal()
		s.release()
	case s.failed != nil: // the phone has closed it, but the server has yet to hear of that
		s.abandon()
	default:
		s.setDeaf(true)
		s.changed.Broadcast()
	}
}

func (s *socket) setDeaf(deaf bool) {
	if s.tcp && s.fd >= 0 {
		setDeaf(s.fd, deaf)
	}
}

// Close lets what has been sent arrive first. It tells the server nothing if the socket went silent.
func (s *socket) Close() error {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if errors.Is(s.failed, net.ErrClosed) {
		return nil
	}
	s.failed = net.ErrClosed
	s.changed.Broadcast()
	if s.silent {
		s.abandon()
	}
	s.step()
	return nil
}

// abandon releases a silent socket, but not so soon that its server would learn of it that way.
func (s *socket) abandon() {
	if !s.tcp {
		s.release()
		return
	}
	s.setDeaf(true)
	time.AfterFunc(silentFor, func() {
		s.link.mu.Lock()
		defer s.link.mu.Unlock()
		s.release()
	})
}

// release closes the kernel's socket.
func (s *socket) release() {
	if s.fd < 0 {
		return
	}
	s.link.sockets = slices.DeleteFunc(s.link.sockets, func(other *socket) bool { return other == s })
	s.link.loop.forget(s)
	closeSocket(s.fd)
	s.fd = -1
}

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }

// The phone's transport sets no deadlines.
func (s *socket) SetDeadline(time.Time) error      { return os.ErrNoDeadline }
func (s *socket) SetReadDeadline(time.Time) error  { return os.ErrNoDeadline }
func (s *socket) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }

func (s *socket) addr(a netip.AddrPort) net.Addr {
	if s.tcp {
		return net.TCPAddrFromAddrPort(a)
	}
	return net.UDPAddrFromAddrPort(a)
}

func familyOf(a netip.AddrPort) int {
	if a.Addr().Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

func addrPort(a unix.Sockaddr) netip.AddrPort {
	switch a := a.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port))
	default:
		return netip.AddrPort{}
	}
}

// resolve looks each name up once.
func (l *Loop) resolve(addr string) (netip.AddrPort, error) {
	if known, ok := l.addresses.Load(addr); ok {
		return known.(netip.AddrPort), nil
	}
	found, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	to := netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
	l.addresses.Store(addr, to)
	return to, nil
}
