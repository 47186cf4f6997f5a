package loop

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
)

// A socket is a loop's way to the network.
type socket interface {
	// watch calls notice after datagrams have come, and when the alarm rings. It returns when the socket fails or is closed.
	watch(notice func()) error
	// setAlarm replaces the alarm, and returns its wait, which may be up to [quic.TimerSlack] longer.
	setAlarm(wait time.Duration) time.Duration
	// read returns datagrams that are valid until the next read, and whether more may be waiting. It never waits.
	read() (datagrams []datagram, more bool, err error)
	// A Sender's datagrams may wait for flush. One that cannot be sent is lost.
	quic.Sender
	flush()
	// steer shares new connections among the doors of the first few of all the loops that have this socket's port.
	steer(few, all int) error

	LocalAddr() net.Addr
	Close() error
}

type datagram struct {
	from quic.Path
	data []byte
	// arrived is when the kernel got it, in nanoseconds since 1970, or 0 if that is not known.
	arrived int64
}

// longHeaderBit is set in the first byte of a handshake's packets.
const longHeaderBit = 0x80

func (d *datagram) isOpening() bool { return len(d.data) > 0 && d.data[0]&longHeaderBit != 0 }

// addrPortOf gives an IPv4 address the same form on any socket.
func addrPortOf(addr net.Addr) netip.AddrPort {
	a := addr.(*net.UDPAddr).AddrPort()
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}

// A plainSocket takes one call for each datagram.
type plainSocket struct {
	net.PacketConn
	waiting chan datagram
	last    [1]datagram
	alarm   *time.Timer
	closed  chan struct{}
}

func onePlain(c net.PacketConn, err error) ([]socket, error) {
	return []socket{&plainSocket{PacketConn: c, waiting: make(chan datagram, 1), alarm: time.NewTimer(0), closed: make(chan struct{})}}, err
}

func (s *plainSocket) watch(notice func()) error {
	go func() {
		for {
			select {
			case <-s.alarm.C:
				notice()
			case <-s.closed:
				return
			}
		}
	}()
	for buffer := make([]byte, quic.MaxDatagram); ; notice() {
		n, from, err := s.ReadFrom(buffer)
		if err != nil {
			return err
		}
		select {
		case s.waiting <- datagram{from: quic.Path{Remote: addrPortOf(from)}, data: bytes.Clone(buffer[:n])}:
		case <-s.closed:
			return net.ErrClosed
		}
	}
}

func (s *plainSocket) setAlarm(wait time.Duration) time.Duration {
	s.alarm.Reset(wait)
	return wait
}

func (s *plainSocket) read() ([]datagram, bool, error) {
	select {
	case s.last[0] = <-s.waiting:
		return s.last[:], false, nil
	default:
		return nil, false, nil
	}
}

func (s *plainSocket) Close() error {
	close(s.closed)
	return s.PacketConn.Close()
}

func (s *plainSocket) Send(to quic.Path, p []byte) {
	_, _ = s.WriteTo(p, net.UDPAddrFromAddrPort(to.Remote)) // a failure is a loss
}

func (*plainSocket) flush()               {}
func (*plainSocket) steer(_, _ int) error { return errors.ErrUnsupported }
