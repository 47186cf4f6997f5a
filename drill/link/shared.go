package link

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// burst is how many datagrams one system call moves.
	burst = 32
	// A shared socket asks for buffers of sharedBuffer bytes, and carries one flow for each flowBuffer of what it
	// is granted. That holds a second of an answer's chunks, so a process that stalls for so long loses none.
	sharedBuffer, flowBuffer = 32 << 20, 8 << 10
)

// A sharedSocket carries the datagrams of many flows to one server. Only its loop's goroutine touches it.
//
// With a socket for each phone, every datagram took a system call or two, on memory that no cache held.
type sharedSocket struct {
	fd   int
	room int // for more flows
	out  datagrams
}

// datagrams are those of one system call.
type datagrams struct {
	count int
	sizes [burst]int
	data  [burst][maxDatagram + 1]byte // one more, so that a datagram that is too long shows
	vector
}

func (d *datagrams) at(i int) []byte { return d.data[i][:d.sizes[i]] }

func newSharedSocket(to netip.AddrPort) (*sharedSocket, error) {
	fd, err := newSocket(familyOf(to), unix.SOCK_DGRAM, false)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	setBuffers(fd, sharedBuffer)
	granted, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err := errors.Join(err, connect(fd, to)); err != nil {
		closeSocket(fd)
		return nil, os.NewSyscallError("connect", err)
	}
	return &sharedSocket{fd: fd, room: max(granted/flowBuffer, 1)}, nil
}

// send queues a datagram, which leaves by the end of the loop's round.
func (s *sharedSocket) send(p []byte) {
	out := &s.out
	out.sizes[out.count] = copy(out.data[out.count][:], p)
	if out.count++; out.count == burst {
		s.flush()
	}
}

func (s *sharedSocket) flush() {
	for first := 0; first < s.out.count; {
		n, err := s.out.send(s.fd, first)
		// A refusal is the news of an earlier datagram. Any other failure loses this one.
		if first += n; err != nil && !errors.Is(err, unix.ECONNREFUSED) {
			first++
		}
	}
	s.out.count = 0
}
