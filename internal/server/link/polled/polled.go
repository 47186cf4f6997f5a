// Package polled provides a UDP socket whose datagrams wake nobody. They wait in the kernel until the owner looks.
package polled

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/base/machine"
)

const (
	// maxSize is where a longer datagram is cut.
	maxSize = 1280
	// bufferSize holds one tick of thousands of nodes. By default, Linux gives one descriptor as little as a twentieth of it.
	bufferSize = 8 << 20
)

// A Socket only receives. It is for one goroutine at a time.
type Socket struct {
	Port uint16

	descriptors []int // all on that port
	next        int   // the index of the one to read first
	batch       *batch

	// On a simulated machine, a goroutine moves datagrams from simulated to waiting.
	simulated net.PacketConn
	waiting   chan []byte
}

// Listen binds addr.
func Listen(ctx context.Context, addr string) (*Socket, error) {
	if m := machine.Of(ctx); m != nil {
		return simulate(m, addr)
	}
	return listen(ctx, addr, bufferSize)
}

// listen asks for that much room in each descriptor, and opens as many as make up bufferSize. The kernel shares the senders among them.
func listen(ctx context.Context, addr string, each int) (*Socket, error) {
	// The first is shared only once it is bound, so it joins no other process's.
	s, config := &Socket{batch: newBatch()}, net.ListenConfig{}
	for room := 0; room < bufferSize && len(s.descriptors) < maxDescriptors; {
		conn, err := config.ListenPacket(ctx, "udp", addr)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.Port, addr = portOf(conn), conn.LocalAddr().String()
		got, err := s.adopt(conn.(*net.UDPConn), each)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		room += got
		config.Control = func(_, _ string, raw syscall.RawConn) error { return control(raw, sharePort) }
	}
	return s, nil
}

// adopt takes over conn's socket, and returns how much room the kernel has given it.
func (s *Socket) adopt(conn *net.UDPConn, wanted int) (room int, err error) {
	// The runtime's poller would wake for each datagram. It does not know of a copy of the descriptor.
	defer conn.Close()
	_ = conn.SetReadBuffer(wanted) // What the kernel gave is read below.
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = control(raw, func(fd int) error {
		duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return err
		}
		s.descriptors = append(s.descriptors, duplicate)
		room, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		return errors.Join(err, sharePort(fd))
	})
	return room, err
}

func sharePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

func control(raw syscall.RawConn, f func(fd int) error) (err error) {
	closed := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(closed, err)
}

func portOf(c net.PacketConn) uint16 { return uint16(c.LocalAddr().(*net.UDPAddr).Port) }

func simulate(m machine.Machine, addr string) (*Socket, error) {
	conn, err := m.ListenPacket(addr)
	if err != nil {
		return nil, err
	}
	s := &Socket{Port: portOf(conn), simulated: conn, waiting: make(chan []byte, 1024)}
	go func() {
		for p := make([]byte, maxSize); ; {
			n, _, err := conn.ReadFrom(p)
			if err != nil {
				return
			}
			select {
			case s.waiting <- slices.Clone(p[:n]):
			default:
			}
		}
	}()
	return s, nil
}

// Receive calls f with each datagram that has come, and stops after about limit. It never waits. f may overwrite p, and must not keep it.
func (s *Socket) Receive(limit int, f func(p []byte)) {
	if s.simulated != nil {
		for range min(limit, len(s.waiting)) {
			f(<-s.waiting)
		}
		return
	}
	for range s.descriptors {
		fd := s.descriptors[s.next]
		s.next = (s.next + 1) % len(s.descriptors) // One that is flooded comes last in the next call.
		for s.batch.receive(fd, f) {
			if limit -= batchSize; limit <= 0 {
				return
			}
		}
	}
}

// Close must not overlap Receive.
func (s *Socket) Close() error {
	if s.simulated != nil {
		return s.simulated.Close()
	}
	var err error
	for _, fd := range s.descriptors {
		err = errors.Join(err, unix.Close(fd))
	}
	return err
}
