package simnet

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
)

// synTime is how long a dial waits before it tries again.
const synTime = time.Second

// A Machine is one run of one host. It implements machine.Machine.
type Machine struct {
	net  *Network
	name string
	addr netip.Addr
	dead chan struct{}

	listeners map[uint16]*listener
	sockets   map[uint16]*socket
	conns     map[*conn]struct{}
	arriving  []arrival
	lastPort  uint16
	heldDials int

	idle, paused bool
	timers       map[*timer]struct{}
}

// Start returns a new machine with the name's address. Any earlier one of that name crashes.
func (n *Network) Start(name string) *Machine {
	n.mu.Lock()
	defer n.mu.Unlock()
	m := &Machine{
		net: n, name: name, addr: n.addr(name), dead: make(chan struct{}), lastPort: 1 << 15,
		listeners: map[uint16]*listener{}, sockets: map[uint16]*socket{}, conns: map[*conn]struct{}{}, timers: map[*timer]struct{}{},
	}
	if old := n.machines[m.addr]; old != nil {
		old.crash()
	}
	n.machines[m.addr] = m
	return m
}

// Name returns the machine's name.
func (m *Machine) Name() string { return m.name }

// Crash resets the machine's connections and closes its ports for good, as the death of its process does.
func (m *Machine) Crash() {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	m.crash()
}

func (m *Machine) crash() {
	if m.Crashed() {
		return
	}
	close(m.dead)
	m.setPaused(false)
	for _, l := range m.listeners {
		l.crashed = true
		l.close()
	}
	for _, s := range m.sockets {
		s.close()
	}
	for c := range m.conns {
		c.close(syscall.ECONNRESET)
	}
	for t := range m.timers {
		t.runtime = nil // Its loops must run at once, to find that they should end.
	}
	m.wake()
}

// Crashed reports whether the machine has crashed.
func (m *Machine) Crashed() bool {
	select {
	case <-m.dead:
		return true
	default:
		return false
	}
}

// resolve takes a machine's name or address, and a port.
func (m *Machine) resolve(addr string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	number, err := strconv.ParseUint(port, 10, 16)
	ip, notLiteral := netip.ParseAddr(host)
	if notLiteral != nil {
		ip = m.net.addr(strings.TrimSuffix(host, Domain))
	} else if host == "127.0.0.1" {
		ip = m.addr
	}
	if m.Crashed() {
		err = syscall.ENETDOWN
	}
	return netip.AddrPortFrom(ip, uint16(number)), err
}

func (m *Machine) freePort() uint16 {
	m.lastPort = max(m.lastPort+1, 1<<15)
	return m.lastPort
}

// DialContext opens a "tcp" stream or a connected "udp" socket, as net.Dialer does.
func (m *Machine) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if network == "udp" {
		return m.dialUDP(addr)
	}
	return m.Dial(ctx, addr)
}

// Dial implements machine.Machine. It takes a round trip.
func (m *Machine) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := m.dial(ctx, addr)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return c, nil
}

func (m *Machine) dial(ctx context.Context, addr string) (*conn, error) {
	n := m.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		to, err := m.resolve(addr)
		if err != nil {
			return nil, err
		}
		if listens := n.onDemand[to.Addr()]; listens != nil {
			m.heldDials++
			n.mu.Unlock()
			select {
			case <-listens:
			case <-m.dead:
			}
			n.mu.Lock()
			m.heldDials--
			continue
		}
		peer := n.machines[to.Addr()]
		if peer == nil {
			return nil, syscall.ECONNREFUSED
		}
		path := n.path(m, peer)
		lost, wait := path.Cut || !peer.paused && n.path(peer, m).Cut || n.happens(path.Loss), n.flightTime(path)+n.flightTime(path)
		if lost {
			wait = synTime
		} else {
			wait += n.queueTime(m, peer)
		}
		if wait > 0 {
			n.mu.Unlock()
			err = sleep.For(ctx, wait)
			n.mu.Lock()
		}
		switch l := peer.listeners[to.Port()]; {
		case err != nil:
			return nil, err
		case lost || m.Crashed():
		case l == nil:
			return nil, syscall.ECONNREFUSED
		default:
			return l.connect(m), nil
		}
	}
}

// HeldDials returns how many of the machine's dials wait for machines that start on demand.
func (m *Machine) HeldDials() int {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	return m.heldDials
}

// Dormant implements machine.Machine.
func (m *Machine) Dormant(addr string) bool {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	to, err := m.resolve(addr)
	return err == nil && m.net.onDemand[to.Addr()] != nil
}

// Listen implements machine.Machine.
func (m *Machine) Listen(addr string) (net.Listener, error) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	at, err := m.resolve(addr)
	if err == nil && m.listeners[at.Port()] != nil {
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	l := &listener{machine: m, port: at.Port()}
	if l.port == 0 {
		l.port = m.freePort()
	}
	l.init(m.net)
	m.listeners[l.port] = l
	if listens := m.net.onDemand[m.addr]; listens != nil {
		close(listens)
		delete(m.net.onDemand, m.addr)
	}
	return l, nil
}

// Pipe returns the two ends of a stream within the machine, for two of its processes.
func (m *Machine) Pipe() (net.Conn, net.Conn) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	l := &listener{machine: m}
	l.init(m.net)
	near := l.connect(m)
	if m.Crashed() {
		near.close(syscall.ECONNRESET)
	}
	return near, l.queue[0]
}

type listener struct {
	waiter
	machine *Machine
	port    uint16
	queue   []*conn
	closed  bool
	crashed bool // its machine's crash is what closed it
}

// connect makes a connection, and returns the end of the machine that dialled.
func (l *listener) connect(from *Machine) *conn {
	up, down := newPipe(from, l.machine), newPipe(l.machine, from)
	near, far := netip.AddrPortFrom(from.addr, from.freePort()), netip.AddrPortFrom(l.machine.addr, l.port)
	client, server := &conn{in: down, out: up, local: near, remote: far}, &conn{in: up, out: down, local: far, remote: near}
	from.conns[client], l.machine.conns[server] = struct{}{}, struct{}{}
	l.queue = append(l.queue, server)
	l.Broadcast()
	return client
}

func (l *listener) Accept() (net.Conn, error) {
	l.L.Lock()
	defer l.L.Unlock()
	for len(l.queue) == 0 || l.machine.paused {
		if l.closed {
			// A server takes this error for the sign to stop in good order. A simulated clock moves only once
			// whoever crashed the machine is done with it, so the server's last writes never reach its disk.
			if l.crashed {
				l.L.Unlock()
				time.Sleep(time.Nanosecond)
				l.L.Lock()
			}
			return nil, net.ErrClosed
		}
		l.Wait()
	}
	c := l.queue[0]
	l.queue = l.queue[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.L.Lock()
	defer l.L.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if !l.closed {
		delete(l.machine.listeners, l.port)
	}
	for _, c := range l.queue {
		c.close(io.EOF)
	}
	l.closed, l.queue = true, nil
	l.Broadcast()
}

func (l *listener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.machine.addr, l.port))
}
