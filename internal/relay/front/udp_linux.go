package front

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// readBatch is how many datagrams one system call may take.
	readBatch = 16
	// These are the sizes of quic-go's own buffers.
	maxDatagram, maxOOB = 1452, 128
	// maxSpare bounds the buffers that are kept for later datagrams.
	maxSpare = 1024
)

// A udpSocket is the relay's socket for QUIC. It hands datagrams to quic-go in [trains]. Its system calls do not tell
// the scheduler, which would wake the runtime's monitor thread for each datagram.
type udpSocket struct {
	*net.UDPConn
	raw    syscall.RawConn
	ignore func(*datagram) bool

	// The socket's read deadline is the earlier of these two.
	mu       sync.Mutex
	deadline time.Time // quic-go's
	due      time.Time // of the next train

	// Only ReadBatch uses these.
	trains  trains
	spare   []*datagram
	slots   [readBatch]*datagram
	headers [readBatch]mmsghdr
	buffers [readBatch]unix.Iovec
	senders [readBatch]unix.RawSockaddrInet6
}

// An mmsghdr is the argument of recvmmsg(2).
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// quietUDP takes over c.
func quietUDP(c *net.UDPConn, ignore func(*datagram) bool) net.PacketConn {
	raw, _ := c.SyscallConn() // it fails only for a nil connection
	return &udpSocket{UDPConn: c, raw: raw, ignore: ignore}
}

func (s *udpSocket) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = t
	return s.applyDeadline()
}

// wakeAt makes a read end when the next train is due. It fails if quic-go's deadline has passed.
func (s *udpSocket) wakeAt(due, now time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.deadline.IsZero() && !s.deadline.After(now):
		return os.ErrDeadlineExceeded
	case due.Equal(s.due):
		return nil
	}
	s.due = due
	return s.applyDeadline()
}

// applyDeadline needs s.mu.
func (s *udpSocket) applyDeadline() error {
	if s.due.IsZero() || !s.deadline.IsZero() && s.deadline.Before(s.due) {
		return s.UDPConn.SetReadDeadline(s.deadline)
	}
	return s.UDPConn.SetReadDeadline(s.due)
}

// ReadBatch waits for at least one datagram. It is for one goroutine.
func (s *udpSocket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	for {
		now := time.Now()
		due := s.trains.expire(now)
		if n := s.deliver(messages); n > 0 {
			return n, nil
		}
		if err := s.wakeAt(due, now); err != nil {
			return 0, err
		}
		if err := s.receive(); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
	}
}

// deliver copies the datagrams that are ready into messages, and returns how many it could.
func (s *udpSocket) deliver(messages []ipv4.Message) int {
	for i := range messages {
		d := s.trains.next()
		if d == nil {
			return i
		}
		m := &messages[i]
		m.N = copy(m.Buffers[0], d.data)
		m.NN = copy(m.OOB, d.oob)
		m.Addr = net.UDPAddrFromAddrPort(d.from)
		s.recycle(d)
	}
	return len(messages)
}

// receive waits for datagrams, and adds them to the trains.
func (s *udpSocket) receive() error {
	for i := 0; i < readBatch && s.slots[i] == nil; i++ {
		d := s.newDatagram()
		s.slots[i] = d
		s.headers[i].Msghdr = header(&s.senders[i], &s.buffers[i], d.data[:maxDatagram], d.oob[:maxOOB])
	}
	var (
		n     uintptr
		errno syscall.Errno
	)
	err := s.raw.Read(func(fd uintptr) bool {
		n, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&s.headers)), readBatch, 0, 0, 0)
		return errno != unix.EAGAIN
	})
	if err != nil {
		return err
	}
	if errno != 0 {
		return os.NewSyscallError("recvmmsg", errno)
	}
	now := time.Now()
	for i, d := range s.slots[:n] {
		d.from = decodeAddr(&s.senders[i])
		d.data = d.data[:s.headers[i].length]
		d.oob = d.oob[:s.headers[i].Controllen]
		s.slots[i] = nil
		if s.ignore(d) {
			s.recycle(d)
		} else {
			s.trains.add(d, now)
		}
	}
	return nil
}

func (s *udpSocket) recycle(d *datagram) {
	if len(s.spare) < maxSpare {
		s.spare = append(s.spare, d)
	}
}

func (s *udpSocket) newDatagram() *datagram {
	last := len(s.spare) - 1
	if last < 0 {
		return &datagram{data: make([]byte, maxDatagram), oob: make([]byte, maxOOB)}
	}
	d := s.spare[last]
	s.spare = s.spare[:last]
	return d
}

// WriteMsgUDP sends one datagram, or as oob says several, to an address that ReadBatch gave.
func (s *udpSocket) WriteMsgUDP(p, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	var errno syscall.Errno
	err = s.raw.Control(func(fd uintptr) {
		name := encodeAddr(to.AddrPort())
		h := header(&name, new(unix.Iovec), p, oob)
		_, _, errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&h)), 0)
	})
	if err != nil || errno != 0 {
		return s.UDPConn.WriteMsgUDP(p, oob, to) // it waits for room, and gives errors in the form that quic-go knows
	}
	return len(p), len(oob), nil
}

func header(name *unix.RawSockaddrInet6, buffer *unix.Iovec, p, oob []byte) unix.Msghdr {
	buffer.Base = unsafe.SliceData(p)
	buffer.SetLen(len(p))
	h := unix.Msghdr{Name: (*byte)(unsafe.Pointer(name)), Namelen: unix.SizeofSockaddrInet6, Iov: buffer, Control: unsafe.SliceData(oob)}
	h.SetIovlen(1)
	h.SetControllen(len(oob))
	return h
}

// An IPv6 socket address has room for an IPv4 one, and the two have their family and port in the same place.
func asIPv4(name *unix.RawSockaddrInet6) *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(name))
}

func portOf(name *unix.RawSockaddrInet6) []byte { return (*[2]byte)(unsafe.Pointer(&name.Port))[:] }

// decodeAddr leaves a mapped IPv4 address mapped, so that encodeAddr gives the socket's own family again.
func decodeAddr(name *unix.RawSockaddrInet6) netip.AddrPort {
	ip := netip.AddrFrom16(name.Addr)
	if name.Family == unix.AF_INET {
		ip = netip.AddrFrom4(asIPv4(name).Addr)
	} else if name.Scope_id != 0 {
		ip = ip.WithZone(strconv.Itoa(int(name.Scope_id)))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(portOf(name)))
}

func encodeAddr(a netip.AddrPort) (name unix.RawSockaddrInet6) {
	binary.BigEndian.PutUint16(portOf(&name), a.Port())
	if a.Addr().Is4() {
		name.Family = unix.AF_INET
		asIPv4(&name).Addr = a.Addr().As4()
		return name
	}
	name.Family = unix.AF_INET6
	name.Addr = a.Addr().As16()
	if zone := a.Addr().Zone(); zone != "" {
		scope, _ := strconv.Atoi(zone) // decodeAddr wrote it
		name.Scope_id = uint32(scope)
	}
	return name
}
