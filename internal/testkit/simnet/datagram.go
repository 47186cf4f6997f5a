package simnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

const (
	// maxDatagram is the largest payload that an ordinary network carries. A larger one is lost.
	maxDatagram = 1472
	// maxQueued is how many datagrams wait to be read before more are lost.
	maxQueued = 2048
)

// A socket is a net.PacketConn, and if it has a peer a net.Conn too.
type socket struct {
	waiter
	machine     *Machine
	local, peer netip.AddrPort
	queue       []datagram
	reading     deadline
	closed      bool
}

type datagram struct {
	from netip.AddrPort
	data []byte
}

// ListenPacket implements machine.Machine.
func (m *Machine) ListenPacket(addr string) (net.PacketConn, error) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	at, err := m.resolve(addr)
	if err == nil && m.sockets[at.Port()] != nil {
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "udp", Err: err}
	}
	if at.Port() == 0 {
		return m.bind(m.freePort()), nil
	}
	return m.bind(at.Port()), nil
}

func (m *Machine) dialUDP(addr string) (net.Conn, error) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	to, err := m.resolve(addr)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "udp", Err: err}
	}
	s := m.bind(m.freePort())
	s.peer = to
	return s, nil
}

func (m *Machine) bind(port uint16) *socket {
	s := &socket{machine: m, local: netip.AddrPortFrom(m.addr, port)}
	s.init(m.net)
	m.sockets[port] = s
	return s
}

func (s *socket) WriteTo(b []byte, addr net.Addr) (int, error) {
	s.L.Lock()
	defer s.L.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	n, to := s.machine.net, addr.(*net.UDPAddr).AddrPort()
	peer := n.machines[to.Addr().Unmap()]
	if peer == nil {
		return len(b), nil
	}
	packet := Packet{From: s.machine.name, To: peer.name, Size: len(b), Datagram: true}
	n.observe(packet)
	path := n.path(s.machine, peer)
	chosen := n.loses != nil && n.loses(packet)
	if chosen || path.Cut || path.NoUDP || len(b) > maxDatagram || n.happens(path.Loss) {
		return len(b), nil
	}
	d := datagram{s.local, bytes.Clone(b)}
	peer.receive(to.Port(), d, n.flightTime(path)+n.queueTime(s.machine, peer)+n.sendTime(s.machine, peer, path, len(b)))
	if n.happens(path.Duplicate) {
		peer.receive(to.Port(), d, n.flightTime(path))
	}
	return len(b), nil
}

// receive gives d to whichever socket has the port after a delay.
func (m *Machine) receive(port uint16, d datagram, delay time.Duration) {
	if delay > 0 {
		// Timers of one instant fire in any order, so each takes the oldest datagram that is due.
		m.arriving = append(m.arriving, arrival{d, port, time.Now().Add(delay)})
		time.AfterFunc(delay, m.arrive)
	} else if s := m.sockets[port]; s != nil && len(s.queue) < maxQueued {
		s.queue = append(s.queue, d)
		s.Broadcast()
	}
}

// An arrival is a datagram on its way.
type arrival struct {
	datagram
	port uint16
	due  time.Time
}

func (m *Machine) arrive() {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	for i, a := range m.arriving {
		if !a.due.After(time.Now()) {
			m.arriving = append(m.arriving[:i], m.arriving[i+1:]...)
			m.receive(a.port, a.datagram, 0)
			return
		}
	}
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	s.L.Lock()
	defer s.L.Unlock()
	for {
		switch {
		case s.closed:
			return 0, nil, net.ErrClosed
		case s.machine.paused:
		case s.reading.passed():
			return 0, nil, os.ErrDeadlineExceeded
		case len(s.queue) > 0:
			d := s.queue[0]
			s.queue = s.queue[1:]
			return copy(b, d.data), net.UDPAddrFromAddrPort(d.from), nil
		}
		s.Wait()
	}
}

func (s *socket) Read(b []byte) (int, error) {
	n, _, err := s.ReadFrom(b)
	return n, err
}

func (s *socket) Write(b []byte) (int, error) { return s.WriteTo(b, s.RemoteAddr()) }

func (s *socket) Close() error {
	s.L.Lock()
	defer s.L.Unlock()
	s.close()
	return nil
}

func (s *socket) close() {
	if !s.closed {
		delete(s.machine.sockets, s.local.Port())
	}
	s.closed = true
	s.reading.stop()
	s.Broadcast()
}

func (s *socket) SetReadDeadline(t time.Time) error {
	s.L.Lock()
	defer s.L.Unlock()
	s.reading.set(t, &s.waiter)
	return nil
}

func (s *socket) SetDeadline(t time.Time) error { return s.SetReadDeadline(t) }
func (s *socket) LocalAddr() net.Addr           { return net.UDPAddrFromAddrPort(s.local) }
func (s *socket) RemoteAddr() net.Addr          { return net.UDPAddrFromAddrPort(s.peer) }

// SetWriteDeadline does nothing, since a write never waits.
func (*socket) SetWriteDeadline(time.Time) error { return nil }

// SetReadBuffer and SetWriteBuffer keep quic-go from warning that it cannot size the buffers.
func (*socket) SetReadBuffer(int) error  { return nil }
func (*socket) SetWriteBuffer(int) error { return nil }
