package lean

import (
	"errors"
	"slices"

	"larchmere.example/blindlot/internal/relay/quic"
)

var (
	errStreamEnded = errors.New("the server cut the stream short")
	errNoStream    = errors.New("the QUIC connection takes no more requests")
)

// A stream carries one exchange, and is a [quic.StreamHandler].
type stream struct {
	*quic.Stream           // nil until it is opened, or pushed
	exchange     *Exchange // nil once that has left
	size         int       // of the request
}

func (c *quicConn) carry(x *Exchange) {
	s := &stream{exchange: x}
	if c.streams = append(c.streams, s); c.confirmed {
		c.expiry.Stop()
	}
	if c.flow != nil {
		c.flow.Hold(0)
		c.open(s)
		c.flush()
	}
}

// open writes a stream's request, unless it awaits a push.
func (c *quicConn) open(s *stream) {
	x := s.exchange
	if x.pushed || c.closed {
		return
	}
	if s.Stream = c.conn.Open(s); s.Stream == nil {
		c.retired = true
		c.release(x, false)
		c.transport.abandon([]*Exchange{x}, errNoStream)
		return
	}
	s.Write(x.appendHead(make([]byte, 0, 512)))
	s.Write(x.Body)
	s.Close()
	s.size = s.Buffered()
}

func (s *stream) noteSent() {
	if s.Stream != nil && s.Conn().Err() == nil && s.Buffered() < s.size {
		s.exchange.left = true
	}
}

// Accept implements [quic.ConnHandler]. The stream is the view that the relay pushes.
func (c *quicConn) Accept(pushed *quic.Stream) quic.StreamHandler {
	for _, s := range c.streams {
		if s.exchange.pushed && s.Stream == nil {
			s.Stream = pushed
			return s
		}
	}
	return &stream{Stream: pushed}
}

func (c *quicConn) release(x *Exchange, whole bool) {
	c.exchanges = slices.DeleteFunc(c.exchanges, func(other *Exchange) bool { return other == x })
	i := slices.IndexFunc(c.streams, func(s *stream) bool { return s.exchange == x })
	s := c.streams[i]
	c.streams, s.exchange = slices.Delete(c.streams, i, i+1), nil
	c.retired = c.retired || !c.confirmed // no later request should wait for it
	if s.Stream != nil && (!whole || s.Buffered() > 0) {
		s.Reset(0)
		s.StopSending(0)
		c.timer.Reset(0)
	}
	if c.confirmed && len(c.streams) == 0 {
		c.flow.Hold(quicConfig.AckDelay)
	}
	rest(c, quicIdleTime)
}

func (s *stream) Data(p []byte, fin bool) {
	if s.exchange != nil && len(p) > 0 {
		s.exchange.take(p)
	}
	if fin {
		s.Aborted(quic.Reading)
	}
}

func (*stream) Drained() {}

// Aborted leaves the exchange of a connection that has ended to close, which may send it another way.
func (s *stream) Aborted(half quic.Half) {
	if s.exchange != nil && half&quic.Reading != 0 && s.Conn().Err() == nil {
		s.exchange.fail(errStreamEnded)
	}
}
