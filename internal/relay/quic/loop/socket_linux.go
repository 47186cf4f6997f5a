package loop

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/relay/quic"
)

const (
	// readBatch is how many datagrams one system call may read.
	readBatch = 16
	// controlRoom holds an address, and a time or a size.
	controlRoom = 128
)

// A batchSocket uses recvmmsg and sendmmsg. Its calls never block, so they do not tell the scheduler.
// That would wake the runtime's monitor thread, which cost a relay a third of its CPU.
type batchSocket struct {
	*poller
	file *os.File // Go does not poll it
	// fd is the file's, for the holder of the loop's duty. The file is closed only after the last turn.
	fd   uintptr
	addr net.Addr

	in        [readBatch]mmsghdr
	inParts   [readBatch]messageParts
	datagrams [readBatch]datagram
	out       outbox
}

// An mmsghdr is an argument of recvmmsg(2) and sendmmsg(2).
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// messageParts are what an mmsghdr points to.
type messageParts struct {
	name   sockaddr
	buffer unix.Iovec
}

func (m *mmsghdr) point(parts *messageParts, data, control []byte) {
	parts.buffer.Base = unsafe.SliceData(data)
	parts.buffer.SetLen(len(data))
	m.Name, m.Namelen = (*byte)(unsafe.Pointer(&parts.name)), unix.SizeofSockaddrInet6
	m.Iov, m.Control = &parts.buffer, unsafe.SliceData(control)
	m.SetIovlen(1)
	m.SetControllen(len(control))
}

// newBatchSocket takes over c.
func newBatchSocket(c *net.UDPConn) (*batchSocket, error) {
	defer c.Close()
	if err := tune(c); err != nil {
		return nil, err
	}
	var (
		fd  int
		err error
	)
	raw, _ := c.SyscallConn() // it fails only for a nil connection
	closed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(closed, err); err != nil {
		return nil, err
	}
	err = unix.SetNonblock(fd, false) // or Go would poll it
	s := &batchSocket{file: os.NewFile(uintptr(fd), "udp"), fd: uintptr(fd), addr: c.LocalAddr()}
	if err == nil {
		s.poller, err = newPoller(fd)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	_, err = unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	s.out.segments, s.out.bytes = err == nil, make([]byte, 0, writeBatch*quic.MaxDatagram)
	for i := range s.in {
		s.in[i].point(&s.inParts[i], make([]byte, quic.MaxDatagram), make([]byte, controlRoom))
	}
	return s, nil
}

func (s *batchSocket) LocalAddr() net.Addr { return s.addr }
func (s *batchSocket) Close() error        { return errors.Join(s.close(), s.file.Close()) }

func (s *batchSocket) read() ([]datagram, bool, error) {
	received, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, s.fd, uintptr(unsafe.Pointer(&s.in)), readBatch, unix.MSG_DONTWAIT, 0, 0)
	if errno == unix.EAGAIN {
		return nil, false, nil
	}
	if errno != 0 {
		return nil, false, os.NewSyscallError("recvmmsg", errno)
	}
	skew := clockSkew()
	for i := range received {
		m, parts, d := &s.in[i], &s.inParts[i], &s.datagrams[i]
		*d = datagram{from: quic.Path{Remote: parts.name.get()}, data: unsafe.Slice(parts.buffer.Base, m.length)}
		if d.takeControl(unsafe.Slice(m.Control, m.Controllen)); d.arrived != 0 {
			d.arrived += skew
		}
		m.Namelen = unix.SizeofSockaddrInet6 // the kernel has shortened both
		m.SetControllen(controlRoom)
	}
	return s.datagrams[:received], received == readBatch, nil
}

// clockSkew returns by how many nanoseconds the process's clock is ahead of the kernel's, which stamps the datagrams.
// Admission would take any such lead for a queue that never drains.
func clockSkew() int64 {
	var kernel unix.Timeval
	_ = unix.Gettimeofday(&kernel) // it fails only for a bad address
	return time.Now().UnixNano() - kernel.Nano()
}

// takeControl reads the control messages that tune asked for.
func (d *datagram) takeControl(messages []byte) {
	for len(messages) >= unix.SizeofCmsghdr {
		h, data, rest, err := unix.ParseOneSocketControlMessage(messages)
		switch {
		case err != nil:
			return
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMPNS && len(data) == int(unsafe.Sizeof(unix.Timespec{})):
			d.arrived = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO && len(data) == unix.SizeofInet4Pktinfo:
			d.from.Local = netip.AddrFrom4([4]byte(data[8:]))
		case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO && len(data) == unix.SizeofInet6Pktinfo:
			d.from.Local = netip.AddrFrom16([16]byte(data)).Unmap()
		}
		messages = rest
	}
}

func (s *batchSocket) Send(to quic.Path, p []byte) {
	if s.out.add(to, p) {
		s.flush()
	}
}

func (s *batchSocket) flush() { s.out.send(s.fd) }
