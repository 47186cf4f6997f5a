package transport

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// maxIdle is how many idle connections are kept, to all servers.
	maxIdle = 32

	// tcpFlight is the largest body that leaves in TCP's first window of ten packets, to which an idle connection
	// returns. QUIC's first window has 32.
	tcpFlight = 13 << 10
)

// A Conn is a connection to one server, over either TCP or QUIC.
type Conn struct {
	addr  string
	tcp   *tcpConn
	quic  *quicConn
	owner atomic.Pointer[Transport] // gets its tickets; nil once it has left the pool, or the network has changed

	mu        sync.Mutex
	socket    net.Conn // nil until it is dialled
	users     int      // requests, and whoever is opening it
	idleSince time.Time
	expiry    *time.Timer
	retired   bool // it takes no more requests, and closes when it has no users
	closed    bool
}

// localAddr returns the IP address of c's socket, or the zero one if it has none.
func (c *Conn) localAddr() netip.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addr, ok := c.socket.LocalAddr().(interface{ AddrPort() netip.AddrPort }); ok {
		return addr.AddrPort().Addr().Unmap()
	}
	return netip.Addr{}
}

// setSocket gives c its socket. If c has been closed meanwhile, it closes that too and fails.
func (c *Conn) setSocket(socket net.Conn) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		_ = socket.Close()
		return net.ErrClosed
	}
	c.socket = socket
	return nil
}

// Close closes the connection at once.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.close()
}

// close needs c.mu. HTTP frames its own messages, so TLS need send no notice.
func (c *Conn) close() {
	if c.closed {
		return
	}
	c.closed = true
	c.retired = true
	if c.expiry != nil {
		c.expiry.Stop()
	}
	if c.quic != nil {
		c.quic.stop(net.ErrClosed)
	} else if c.socket != nil {
		_ = c.socket.Close()
	}
}

func (c *Conn) retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	if c.users == 0 {
		c.close()
	}
}

func (c *Conn) idleTime() time.Duration {
	if c.quic != nil {
		return timing.PhoneIdleQUIC
	}
	return timing.PhoneIdleTCP
}

// join counts one more user, and leave one less.
func (c *Conn) join() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users++
}

func (c *Conn) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users--
	owner := c.owner.Load()
	switch {
	case c.users > 0:
	case c.retired || owner == nil:
		c.close()
	case c.expiry == nil:
		c.idleSince = owner.now()
		c.expiry = time.AfterFunc(c.idleTime(), c.closeIfIdle)
	default:
		c.idleSince = owner.now()
		c.expiry.Reset(c.idleTime())
	}
}

func (c *Conn) closeIfIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users == 0 {
		c.expire()
	}
}

// expire closes a connection that has been idle too long. It needs c.mu.
func (c *Conn) expire() {
	if c.quic != nil {
		c.quic.stop(errIdle)
	}
	c.close()
}

// Idle reports whether the connection has no request, and still takes one.
func (c *Conn) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.users == 0 && !c.retired
}

// usable reports whether c takes more requests. It closes one that has been idle too long by the wall clock.
func (c *Conn) usable(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users == 0 && now.Sub(c.idleSince).Abs() > c.idleTime() {
		c.expire()
	}
	return !c.retired
}

// add returns a connection that has yet to be opened, with the caller as its user. It needs t.mu.
func (t *Transport) add(addr string, tcp *tcpConn, quic *quicConn) *Conn {
	c := &Conn{addr: addr, tcp: tcp, quic: quic, users: 1, retired: t.closed}
	c.owner.Store(t)
	t.conns = append(t.conns, c)
	return c
}

// prune forgets the connections that take no more requests, and closes the oldest idle ones beyond maxIdle. It needs t.mu.
func (t *Transport) prune() {
	now := t.now()
	idle := 0
	for _, c := range slices.Backward(t.conns) {
		if !c.Idle() {
			continue
		}
		idle++
		if idle > maxIdle {
			c.retire()
		}
	}
	t.conns = slices.DeleteFunc(t.conns, func(c *Conn) bool {
		if c.usable(now) {
			return false
		}
		c.owner.Store(nil) // NetworkChanged could no longer stop its ticket
		return true
	})
}

// newest returns the last connection to addr that fits, or nil. It needs t.mu.
func (t *Transport) newest(addr string, fits func(*Conn) bool) *Conn {
	for _, c := range slices.Backward(t.conns) {
		if c.addr == addr && fits(c) {
			return c
		}
	}
	return nil
}

// idleTCP needs t.mu.
func (t *Transport) idleTCP(addr string) *Conn {
	t.prune()
	return t.newest(addr, func(c *Conn) bool { return c.tcp != nil && c.Idle() })
}

func (t *Transport) hasIdleTCP(addr string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.idleTCP(addr) != nil
}

// takeIdleTCP returns a connection with the caller as its user, or nil.
func (t *Transport) takeIdleTCP(addr string) *Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.idleTCP(addr)
	if c != nil {
		c.join()
	}
	return c
}

func isQUIC(c *Conn) bool { return c.quic != nil }

// A route is the connection that a request will use. The request counts as one of its users.
type route struct {
	conn *Conn
	kept bool // it was not made for this request
}

// retire takes the connections that match out of use.
func (t *Transport) retire(match func(*Conn) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.conns {
		if match(c) {
			c.retire()
		}
	}
}

// choose picks the connection that answers r soonest.
func (t *Transport) choose(to target, r *request) route {
	if r.options.Fresh {
		t.retire(func(c *Conn) bool { return c.addr == to.addr || c.Idle() })
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	tcp := t.idleTCP(to.addr)
	quic := t.newest(to.addr, isQUIC)
	mayQUIC := hasUDP && (r.options.Urgent || r.options.QUIC) && to.proxy == nil
	quicIsSooner := tcp == nil || r.options.Urgent && r.ContentLength > tcpFlight && t.udp.Load() != udpFails && (quic != nil || t.ticketFor(to.host) >= 0)
	switch {
	case mayQUIC && quicIsSooner && quic != nil:
		quic.join()
		return route{conn: quic, kept: true}
	case mayQUIC && quicIsSooner:
		return route{conn: t.startQUIC(to, r)}
	case tcp != nil:
		tcp.join()
		return route{conn: tcp, kept: true}
	}
	return route{conn: t.add(to.addr, new(tcpConn), nil)}
}

// Connected reports whether a connection to u's server could take an urgent request now.
func (t *Transport) Connected(u *url.URL) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.idleTCP(addrOf(u)) != nil || t.newest(addrOf(u), func(c *Conn) bool { return isQUIC(c) && c.quic.isConfirmed() }) != nil
}

// NetworkChanged forgets all that belongs to the network that the device was on: its tickets and its idle
// connections. A connection that is in use is closed when its requests end.
func (t *Transport) NetworkChanged() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.conns {
		c.owner.Store(nil)
		c.retire()
	}
	t.network++
	t.udp.Store(udpUntried)
	t.trips.Store(new(Trips))
	t.conns = nil
	t.tickets = nil
}

// Close is NetworkChanged, and keeps no connection that is opened later.
func (t *Transport) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.NetworkChanged()
}

// Kept is what a Transport keeps between requests. A simulator can pass it from one device to another.
type Kept struct {
	// Conns are idle. One that stays idle closes itself, wherever it is.
	Conns []*Conn
	// Tickets are unused, newest last. Each serves once, within 30 minutes of its issue.
	Tickets []*Ticket

	trips *Trips
}

// Release takes the idle connections and the tickets away from t.
func (t *Transport) Release() Kept {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.prune()
	kept := Kept{Tickets: t.tickets, trips: t.trips.Load()}
	t.tickets = nil
	for _, ticket := range kept.Tickets {
		ticket.udpWorks = t.udp.Load() == udpWorks
	}
	t.conns = slices.DeleteFunc(t.conns, func(c *Conn) bool {
		if !c.Idle() {
			return false
		}
		kept.Conns = append(kept.Conns, c)
		return true
	})
	return kept
}

// Adopt gives t connections and tickets that were released by a Transport with the same Roots.
func (t *Transport) Adopt(kept Kept) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range kept.Conns {
		c.owner.Store(t)
	}
	if slices.ContainsFunc(kept.Tickets, func(k *Ticket) bool { return k.udpWorks }) {
		t.udp.Store(udpWorks)
	}
	t.trips.Store(cmp.Or(kept.trips, t.Trips()))
	t.conns = append(t.conns, kept.Conns...)
	t.tickets = append(t.tickets, kept.Tickets...)
}
