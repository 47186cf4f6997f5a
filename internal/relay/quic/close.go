package quic

import (
	"bytes"
	"time"
)

// maxClosingTime bounds how long a closed connection is remembered, however slow its peer seemed.
const maxClosingTime = 3 * time.Second

// ending is the closing or draining state (RFC 9000, section 10.2).
type ending struct {
	err *CloseError
	// told says that the handlers know. The connection is then remembered until the given time.
	told, forgotten bool
	until           Time
	// datagram tells the peer, if it is to be told. It is sent again when received reaches repeatAt, which doubles.
	datagram           []byte
	received, repeatAt int
}

// Close ends the connection at once, and gives the peer an application's code and reason. What is not sent is lost.
func (c *Conn) Close(code uint64, reason string) {
	c.end(&CloseError{Cause: ClosedHere, Code: code, Application: true, Reason: reason})
}

// Err returns why the connection has ended, or nil if it has not. The handlers may not have been told yet.
func (c *Conn) Err() *CloseError {
	if c.ending == nil {
		return nil
	}
	return c.ending.err
}

func (c *Conn) violate(code uint64, reason string) {
	c.end(&CloseError{Cause: ProtocolError, Code: code, Reason: reason})
}

// end stops all reading and writing. The rest waits for flushEnding, so that callers' state stays whole.
func (c *Conn) end(err *CloseError) {
	if c.ending == nil {
		c.ending = &ending{err: err}
		c.wake()
		if s := c.e.server; s != nil {
			s.connSources.remove(&c.connPlace)
			s.handshakeSources.remove(&c.handshakePlace)
		}
	}
}

func (c *Conn) flushEnding() {
	switch n := c.ending; {
	case n.forgotten:
	case !n.told:
		n.told, n.repeatAt, n.until = true, n.received+1, c.e.now.Add(min(3*c.probeTimeout(), maxClosingTime))
		n.datagram = c.sendClose(*n.err)
		c.e.SetTimer(&c.timer, n.until)
		c.release()
	case c.e.now >= n.until:
		if n.forgotten = true; !c.isClient() {
			c.e.server.forget(c)
		}
	case n.datagram != nil && n.received >= n.repeatAt:
		n.repeatAt = 2 * n.received
		c.path.send(c.e, n.datagram)
	}
}

// sendClose tells the peer at each level whose keys it may have, and returns the datagram, or nil if the end is a silent one.
func (c *Conn) sendClose(err CloseError) []byte {
	switch err.Cause {
	case ClosedByPeer, IdleTimeout, HandshakeTimeout, StatelessReset, NoCommonVersion:
		return nil
	case HandshakeFailed:
		err.Reason = "" // the alert is all that TLS means the peer to know
	}
	buffer := borrowBuffer()
	defer buffer.giveBack()
	b, drafts, size := buffer[:0], make([]draft, 0, levels), 0
	for l := c.firstLevel(); l < levels; l++ {
		if d := c.newDraft(l); d.keys != nil && d.kind != zeroRTTPacket {
			b = c.startPacket(b, &d)
			b = d.appendTagRoom(appendClose(b, d.kind, &err))
			if drafts = append(drafts, d); l == initialLevel && c.isClient() {
				size = minDatagram
			}
		}
	}
	return bytes.Clone(c.sendPackets(&c.path, b, drafts, size))
}

// release frees all but what flushEnding needs, and tells the handlers.
func (c *Conn) release() {
	if !c.established {
		_ = c.tls.Close() // this ends the handshake's goroutine, whose error is of no more use
	}
	if s := c.e.server; s != nil {
		if s.open--; !c.established {
			s.handshakes--
		}
	}
	streams, handler := c.streams.open, c.handler
	c.opening, c.tls, c.early, c.locked, c.migration, c.controls, c.handler = nil, nil, nil, nil, nil, nil, nil
	c.app, c.phases, c.streams = space{}, keyPhases{}, streamSet{}
	for _, s := range streams {
		s.abort(Reading | Writing)
	}
	clear(c.flightRoom[:])
	clear(c.streamRoom[:])
	handler.Closed(c.ending.err)
}
