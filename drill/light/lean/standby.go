package lean

import (
	"cmp"
	"errors"
	"net"
	"time"

	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// These are the shipped transport's figures, and it gives the reasons.
const (
	minGrace   = 25 * time.Millisecond
	lossGraces = 6
	headStart  = refusal.EarlyFor
)

var errQUICSilent = errors.New("the server did not answer over QUIC")

// A standby is the TCP connection that takes over if a new QUIC one stays silent.
type standby struct {
	timer  *link.Timer
	conn   *tcpConn // nil until it is dialled
	began  time.Time
	grace  time.Duration // zero until the dial has ended
	longer bool          // the server has been heard, and has had more grace for that
	err    error         // of conn
}

func (c *quicConn) startStandby(x *Exchange) {
	t := c.transport
	c.standby.timer = t.loop.NewTimer(c.standBy)
	if t.udpWorks || !t.udpFails && x.Priority == refusal.Early || t.idleTCP(c.addr) != nil {
		c.standby.timer.Reset(headStart)
	} else {
		c.dialStandby(x)
	}
}

func (c *quicConn) dialStandby(x *Exchange) {
	s := &c.standby
	s.conn, s.began = c.transport.startTCP(x), c.loop.Now()
	s.conn.rival = c
}

func (t *Transport) idleTCP(addr string) *tcpConn {
	return newest(t, addr, func(c *tcpConn) bool { return c.secured && len(c.exchanges) == 0 })
}

// standBy takes the next step towards TCP, since QUIC has had its time.
func (c *quicConn) standBy() {
	switch s := &c.standby; {
	case len(c.exchanges) == 0, s.conn == nil && c.transport.idleTCP(c.addr) != nil:
		c.close(errQUICSilent)
	case s.conn == nil:
		c.dialStandby(c.exchanges[0])
	case c.heard && !s.longer:
		s.longer = true
		s.timer.Reset(lossGraces * s.grace)
	case s.err != nil:
		c.close(s.err)
	default:
		c.exchanges[0].reader.Dialed()
		s.conn.greet()
	}
}

func (c *quicConn) standbyOpened() {
	s := &c.standby
	s.grace = max(c.loop.Now().Sub(s.began)/2, minGrace)
	if c.transport.udpFails && s.err == nil {
		s.timer.Reset(0)
	} else {
		s.timer.Reset(s.grace)
	}
}

func (c *quicConn) standbyFailed(err error) {
	c.standby.err = err
	c.standbyOpened()
}

// dismissStandby returns the TCP connection, if there is one, which is then on its own.
func (c *quicConn) dismissStandby() *tcpConn {
	s := &c.standby
	s.timer.Stop()
	tcp := s.conn
	if tcp == nil || tcp.closed {
		return nil
	}
	s.conn, tcp.rival = nil, nil
	return tcp
}

// fallBack moves to TCP the exchanges of a connection whose handshake has failed.
func (c *quicConn) fallBack(orphans []*Exchange) {
	t, spare := c.transport, c.dismissStandby()
	if c.standby.err != nil {
		t.abandon(orphans, c.standby.err)
		orphans = nil
	}
	for _, x := range orphans {
		x.pushed = false
		tcp := cmp.Or(spare, t.idleTCP(c.addr))
		if tcp == nil {
			tcp = t.startTCP(x)
		}
		spare = nil
		x.board(tcp, false)
		tcp.greet()
	}
	if spare != nil {
		spare.close(net.ErrClosed)
	}
}
