package lean

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// These are the shipped transport's figures for the padding of a first flight, and it gives the reasons.
const (
	amplification                   = 3
	datagramSize                    = 1280
	handshakeSize, certificatesSize = 1000, 4200
	helloPadding                    = 1100
	maxCopies                       = 8
)

// quicConfig makes a connection acknowledge and give credit as the shipped transport's quic-go does.
var quicConfig = quic.ClientConfig{
	Config:   quic.Config{Limits: quic.Limits{Window: 512 << 10}, AckEvery: 2, AckRanges: 3, AckDelay: 25 * time.Millisecond},
	Promised: quic.Limits{Window: handshake.Window, Streams: handshake.Streams},
}

// ackSlack keeps a relay from taking the lag of a phone's process for a loss, and sending again. On a link that does
// lose packets it would slow their repair, so there a phone promises what a real one does.
const ackSlack = 200 * time.Millisecond

// A quicConn runs the client's end of the relay's own QUIC on a link. Each request has a stream of its own.
type quicConn struct {
	connection
	standby standby
	// heard says that a datagram has come, and confirmed that the handshake is over.
	heard, confirmed bool

	loop    *link.Loop
	flow    *link.Flow // nil if the link gave none
	conn    *quic.Conn
	streams []*stream
	timer   *link.Timer
	// copies of the first datagram are still to be sent.
	copies int
	full   int // the size of its largest datagram
	// busy says that conn is calling a handler, so that it must not be flushed now. It will be afterwards.
	busy bool
}

// startQUIC returns a connection that is being opened for x, with a ticket if x is urgent and there is one.
func (t *Transport) startQUIC(x *Exchange) *quicConn {
	c, config, g := new(quicConn), quicConfig, greeting{group: tls.CurveP256}
	reply, sent := handshakeSize+x.ReplySize, datagramSize+len(x.Body)
	switch last := len(t.tickets) - 1; {
	case !x.Urgent:
		reply = 0
	case last >= 0:
		g.ticket = t.tickets[last]
		t.tickets = slices.Delete(t.tickets, last, last+1)
	default:
		g.padding, reply, sent = helloPadding, reply+certificatesSize, 2*datagramSize
		x.pushed = x.AcceptPush
	}
	if x.pushed {
		config.UniStreams = 1
	}
	c.copies = min((max(reply/amplification-sent, 1)+datagramSize-1)/datagramSize, maxCopies)
	config.DatagramSize = x.Priority.HelloSize()
	c.full = config.DatagramSize
	if !t.link.Lossy() {
		config.AckSlack = ackSlack
	}
	config.TLS = &quicTLS{connection: &c.connection, greeting: g}
	c.dial(t, x.Addr, config)
	c.startStandby(x)
	return c
}

func (c *quicConn) dial(t *Transport, addr string, config quic.ClientConfig) {
	t.add(c, addr)
	c.loop, c.timer = t.loop, t.loop.NewTimer(c.flush)
	var id uint64
	var err error
	if c.flow, err = t.link.OpenFlow(addr, c); err == nil {
		id = c.flow.ID()
	} else {
		t.loop.Post(func() { c.close(err) })
	}
	c.conn = quic.DialShared(id, c.now(), config, c, c)
	if c.copies > 0 { // the hello leaves alone, as the shipped transport's does
		c.flush()
	}
}

func (c *quicConn) now() quic.Time { return quic.Time(c.loop.Elapsed()) }

// flush sends all that is due, and sets the timer.
func (c *quicConn) flush() {
	if c.busy || c.flow == nil {
		return
	}
	e := c.conn.Endpoint()
	e.Advance(c.now())
	c.busy = true
	next := e.Flush()
	c.busy = false
	for _, s := range c.streams {
		s.noteSent()
	}
	if !c.closed {
		c.timer.Reset(next.Sub(e.Now()))
	}
}

// Send implements [quic.Sender].
func (c *quicConn) Send(_ quic.Path, datagram []byte) {
	for range 1 + c.copies {
		c.flow.Send(datagram)
	}
	c.copies = 0
	if last := transport.LastOfFlight(datagram, c.full); last != nil {
		c.flow.Send(last)
	}
}

// Receive implements [link.FlowReceiver].
func (c *quicConn) Receive(datagram []byte, ago time.Duration) {
	e := c.conn.Endpoint()
	e.Advance(c.now().Add(-ago))
	c.heard, c.busy = true, true
	e.Receive(quic.Path{}, datagram)
	if c.busy = false; c.closed {
		c.flush()
	}
}

// Drained implements [link.FlowReceiver].
func (c *quicConn) Drained() { c.flush() }

// End implements [link.FlowReceiver].
func (c *quicConn) End(err error) { c.close(err) }

// Ready implements [quic.ConnHandler].
func (*quicConn) Ready() {}

// Established implements [quic.ConnHandler].
func (c *quicConn) Established() {
	c.confirmed, c.transport.udpWorks = true, true
	c.flow.SetResetToken(c.conn.ResetToken())
	c.expiry.Stop()
	if tcp := c.dismissStandby(); tcp != nil {
		tcp.close(net.ErrClosed)
	}
	for _, x := range slices.Clone(c.exchanges) {
		x.heard()
	}
}

// Closed implements [quic.ConnHandler].
func (c *quicConn) Closed(closed *quic.CloseError) {
	switch refused := refusal.ParseHandshake(closed.Reason); {
	case c.closed: // the phone has closed it, and has now told the relay
		c.flow.Close()
	case refused != nil:
		c.standby.err, c.transport.udpWorks = refused, true
		c.close(refused)
	default:
		c.close(closed)
	}
}

func (c *quicConn) close(err error) {
	if c.closed {
		return
	}
	if quietly := errors.Is(err, context.DeadlineExceeded) || c.conn.Err() != nil; quietly && c.flow != nil {
		c.flow.Close()
	}
	c.conn.Close(0, "")
	c.timer.Stop()
	orphans := c.shut()
	c.flush()
	if c.confirmed {
		c.transport.abandon(orphans, err)
	} else {
		c.fallBack(orphans)
	}
}
