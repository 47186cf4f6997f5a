// Package lean is a light phone's transport. To a relay it is the shipped one: it picks TCP or QUIC by
// the same rules, resumes, sends early data, pads and falls back alike, and makes the relay do the same work.
//
// It costs the generator a small part as much. It makes no public-key operation, checks no certificate,
// and has no secrecy, so it must stay in the drill. It has no goroutine or lock either: all of it runs on
// the goroutine of a [link.Loop], from which its methods must be called.
package lean

import (
	"context"
	"net"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/wire/timing"
)

// These are the shipped transport's figures.
const (
	connectTime  = 10 * time.Second
	tcpIdleTime  = timing.PhoneIdleTCP
	quicIdleTime = timing.PhoneIdleQUIC
	tcpFlight    = 13 << 10
)

// A Transport is one phone's connections and tickets.
type Transport struct {
	// Trips is for the caller to feed, as the shipped transport's is.
	Trips transport.Trips
	// Shortcut, if set, carries every request in place of a connection.
	Shortcut *Shortcut

	loop    *link.Loop
	link    *link.Link
	conns   []conn // oldest first
	tickets []*ticket
	// udpWorks says that the last QUIC handshake succeeded, and udpFails that one has failed.
	udpWorks, udpFails bool
}

// New returns a Transport with no connection or ticket, which needs a link. It, Use and HangUp may be called from any goroutine.
func New(loop *link.Loop) *Transport { return &Transport{loop: loop} }

// Use makes later connections go over l.
func (t *Transport) Use(l *link.Link) { t.loop.Post(func() { t.link = l }) }

// A conn is a connection over TCP or QUIC.
type conn interface {
	base() *connection
	// carry takes a request, now or once the connection is ready.
	carry(*Exchange)
	// release says that an exchange is over. whole says that all its response was read.
	release(x *Exchange, whole bool)
	// close ends the connection, and fails its exchanges.
	close(error)
}

// A connection is what every conn has.
type connection struct {
	transport *Transport
	addr      string
	// expiry closes it if it does not open, or stays idle.
	expiry    *link.Timer
	exchanges []*Exchange
	session   session
	// A retired connection takes no more requests. issued says that it has brought its ticket.
	retired, closed, issued bool
}

func (c *connection) base() *connection { return c }

func (c *connection) gotTicket(k *ticket) {
	if !c.issued {
		c.issued = true
		c.transport.tickets = append(c.transport.tickets, k)
	}
}

// add takes on a connection that is being opened.
func (t *Transport) add(c conn, addr string) {
	b := c.base()
	b.transport, b.addr = t, addr
	b.expiry = t.loop.NewTimer(func() { c.close(context.DeadlineExceeded) })
	b.expiry.Reset(connectTime)
	t.conns = append(t.conns, c)
}

// shut takes the connection out of use, and returns the exchanges that were using it.
func (c *connection) shut() []*Exchange {
	c.closed, c.retired = true, true
	c.expiry.Stop()
	c.transport.conns = slices.DeleteFunc(c.transport.conns, func(other conn) bool { return other.base() == c })
	orphans := c.exchanges
	c.exchanges = nil
	return orphans
}

// rest closes c if it has no use left, and otherwise does so when it has been idle for so long.
func rest(c conn, idleTime time.Duration) {
	switch b := c.base(); {
	case len(b.exchanges) > 0 || b.closed:
	case b.retired:
		c.close(net.ErrClosed)
	default:
		b.expiry.Reset(idleTime)
	}
}

// Start sends a request. The reader is told of nothing before Start has returned.
func (t *Transport) Start(r Request, reader Reader) *Exchange {
	x := &Exchange{Request: r, transport: t, reader: reader}
	if t.Shortcut != nil {
		x.board(&shortStream{Shortcut: t.Shortcut}, false)
	} else {
		t.route(x, r.Fresh)
	}
	return x
}

// route picks the connection that answers x soonest.
func (t *Transport) route(x *Exchange, fresh bool) {
	if fresh {
		for _, c := range slices.Clone(t.conns) {
			if tcp, ok := c.(*tcpConn); ok && tcp.rival != nil {
				continue // It is in use, though its rival holds the exchange.
			}
			if c.base().addr == x.Addr || x.Fresh && len(c.base().exchanges) == 0 {
				c.base().retired = true
				rest(c, 0)
			}
		}
	}
	tcp, quic := newest(t, x.Addr, (*tcpConn).takesTurn), newest(t, x.Addr, func(*quicConn) bool { return true })
	quicIsSooner := tcp == nil || x.Urgent && len(x.Body) > tcpFlight && !t.udpFails && (quic != nil || len(t.tickets) > 0)
	x.pushed = false
	switch {
	case (x.QUIC || x.Urgent) && quicIsSooner && quic != nil:
		x.board(quic, true)
	case (x.QUIC || x.Urgent) && quicIsSooner:
		x.board(t.startQUIC(x), false)
	case tcp != nil:
		x.board(tcp, true)
	default:
		x.board(t.startTCP(x), false)
	}
}

func (x *Exchange) board(c conn, kept bool) {
	x.conn, x.kept = c, kept
	c.base().exchanges = append(c.base().exchanges, x)
	c.carry(x)
}

// newest returns the last connection of a kind to addr that fits, or nil.
func newest[C conn](t *Transport, addr string, fits func(C) bool) (none C) {
	for _, c := range slices.Backward(t.conns) {
		if found, ok := c.(C); ok && c.base().addr == addr && !c.base().retired && fits(found) {
			return found
		}
	}
	return none
}

// Connected reports whether a connection to addr could take an urgent request now.
func (t *Transport) Connected(addr string) bool {
	return t.Shortcut != nil || newest(t, addr, (*tcpConn).takesTurn) != nil || newest(t, addr, func(c *quicConn) bool { return c.confirmed }) != nil
}

// PassOn readies the Transport for another phone, and reports whether it has a ticket. It keeps only the newest.
func (t *Transport) PassOn() (hasTicket bool) {
	t.tickets = slices.Delete(t.tickets, 0, max(len(t.tickets)-1, 0))
	t.udpWorks, t.udpFails = t.udpWorks && len(t.tickets) > 0, false
	return len(t.tickets) > 0
}

// HangUp closes every connection. The tickets stay.
func (t *Transport) HangUp() { t.loop.Post(t.closeAll) }

func (t *Transport) closeAll() {
	for len(t.conns) > 0 {
		c := t.conns[0]
		for _, x := range slices.Clone(c.base().exchanges) {
			x.fail(net.ErrClosed)
		}
		c.close(net.ErrClosed)
	}
}

// abandon takes exchanges off their closed connection. They hear of it later, since a reader's Cancel may be the cause.
func (t *Transport) abandon(orphans []*Exchange, err error) {
	for _, x := range orphans {
		x.conn = nil
		t.loop.Post(func() { x.lost(err) })
	}
}
