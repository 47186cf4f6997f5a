package loop

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/relay/quic"
)

// writeBatch is how many datagrams one system call may write. So many fit in one message, which has at most 64 KB.
const writeBatch = 40

// An outbox holds the argument of the next sendmmsg. A run of datagrams for one path, all full but the last, is
// one message. It crosses the kernel once, and is cut up at the end (UDP_SEGMENT).
type outbox struct {
	messages [writeBatch]mmsghdr
	runs     [writeBatch]run
	// used counts the messages, and datagrams what they hold.
	used, datagrams int
	// bytes holds the datagrams side by side.
	bytes []byte
	// segments says that the system can cut a message up.
	segments bool
	// source is the control message that sends from sourceAddr.
	source     []byte
	sourceAddr netip.Addr
}

// A run is what one message points to.
type run struct {
	messageParts
	to      quic.Path
	data    []byte
	each    int // the size of its first datagram
	control [controlRoom]byte
}

// takes reports whether a datagram can join the run. Only full ones begin a run, so that ends with a connection's reply.
func (r *run) takes(to quic.Path, size int) bool {
	const leastFull = 1200
	return r.each >= leastFull && len(r.data)%r.each == 0 && size <= r.each && to == r.to
}

// add reports whether the outbox is now full.
func (o *outbox) add(to quic.Path, p []byte) (full bool) {
	start := len(o.bytes)
	o.bytes = append(o.bytes, p...)
	if r := &o.runs[max(o.used-1, 0)]; o.used > 0 && o.segments && r.takes(to, len(p)) {
		r.data = r.data[:len(r.data)+len(p)]
	} else {
		r = &o.runs[o.used]
		r.to, r.data, r.each = to, o.bytes[start:], len(p)
		r.name.set(to.Remote)
		o.used++
	}
	o.datagrams++
	return o.datagrams == writeBatch
}

// describe makes the message of a run hold data, which is all of the run or one datagram.
func (o *outbox) describe(i int, data []byte) {
	r := &o.runs[i]
	control := append(r.control[:0], o.sendFrom(r.to.Local)...)
	if at := len(control); len(data) > r.each {
		control = control[:at+unix.CmsgSpace(2)]
		h := (*unix.Cmsghdr)(unsafe.Pointer(&control[at]))
		h.Level, h.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		h.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(control[at+unix.CmsgLen(0):], uint16(r.each))
	}
	o.messages[i].point(&r.messageParts, data, control)
}

func (o *outbox) sendFrom(local netip.Addr) []byte {
	switch {
	case !local.IsValid():
		return nil
	case local == o.sourceAddr:
	case local.Is4():
		o.source = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	default:
		o.source = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
	}
	o.sourceAddr = local
	return o.source
}

// send empties the outbox. It never waits for room in the kernel's buffer.
func (o *outbox) send(fd uintptr) {
	for i := range o.used {
		o.describe(i, o.runs[i].data)
	}
	for sent := 0; sent < o.used; {
		n, errno := sendmmsg(fd, o.messages[sent:o.used])
		// An error is about the first message. These two say that its route cannot cut it up.
		if r := &o.runs[sent]; errno == unix.EIO || errno == unix.EINVAL {
			for datagram := range slices.Chunk(r.data, r.each) {
				o.describe(sent, datagram)
				_, _ = sendmmsg(fd, o.messages[sent:][:1]) // a failure is a loss
			}
		}
		sent += max(n, 1)
	}
	o.used, o.datagrams, o.bytes = 0, 0, o.bytes[:0]
}

func sendmmsg(fd uintptr, messages []mmsghdr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
	return int(n), errno
}
