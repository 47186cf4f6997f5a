package quic

import "slices"

// The low bits of a stream's ID are its kind.
const serverBit, uniBit, streamKinds = 1, 2, 4

// A streamSet is a connection's streams, and the limits that they share.
type streamSet struct {
	open []*Stream
	turn int // the index in open of the stream that is asked first for data
	// sent is the bytes of all streams that have been sent, and the peer allows up to sendLimit.
	sent, sendLimit uint64
	flow            inflow
	counts          [streamKinds]streamCount
	emptySince      Time // when a stream last ended
}

// A streamCount is about the streams of one kind.
type streamCount struct {
	opened, ended uint64
	// allowed is how many may be opened in all. For the peer's kinds it is 0 until the first limit has been raised.
	allowed uint64
	// window is the peer's limit on each new one.
	window uint64
}

func (c *Conn) ownKind(uni bool) (kind uint64) {
	if !c.isClient() {
		kind |= serverBit
	}
	if uni {
		kind |= uniBit
	}
	return kind
}

func (c *Conn) isOwn(id uint64) bool { return id&serverBit == c.ownKind(false) }

func (c *Conn) setPeerLimits(p *parameters) {
	set := &c.streams
	both, uni, theirs := &set.counts[c.ownKind(false)], &set.counts[c.ownKind(true)], &set.counts[c.ownKind(false)^serverBit]
	both.allowed, both.window = p.number[streamsParam], p.number[remoteWindowParam]
	uni.allowed, uni.window = p.number[uniStreamsParam], p.number[uniWindowParam]
	theirs.window, set.sendLimit = p.number[localWindowParam], p.number[maxDataParam]
	for _, s := range set.open {
		s.sendLimit = set.counts[s.id%streamKinds].window
	}
}

// Open starts a stream in both directions. It returns nil if the peer allows no more, or the connection has ended.
func (c *Conn) Open(h StreamHandler) *Stream { return c.open(c.ownKind(false), h) }

// OpenUni is Open for a stream that is only written.
func (c *Conn) OpenUni(h StreamHandler) *Stream { return c.open(c.ownKind(true), h) }

// Streams returns how many streams have not yet ended for both ends.
func (c *Conn) Streams() int { return len(c.streams.open) }

func (c *Conn) open(kind uint64, h StreamHandler) *Stream {
	if count := &c.streams.counts[kind]; count.opened >= count.allowed || c.ending != nil {
		return nil
	}
	s := c.addStream(kind)
	s.handler = h
	return s
}

func (c *Conn) addStream(kind uint64) *Stream {
	count := &c.streams.counts[kind]
	s := &Stream{conn: c, id: count.opened*streamKinds + kind, live: c.halves(kind), sendLimit: count.window}
	s.flow.limit, s.sized = uint64(c.e.config.Window), s.live&Reading == 0
	count.opened++
	c.streams.open = append(c.streams.open, s)
	return s
}

// halves returns what this end does with a kind of stream.
func (c *Conn) halves(kind uint64) Half {
	switch {
	case kind&uniBit == 0:
		return Reading | Writing
	case c.isOwn(kind):
		return Writing
	default:
		return Reading
	}
}

// peerLimits returns how many streams of one of its kinds the peer may have at once, and may have opened in all.
func (c *Conn) peerLimits(kind uint64) (atOnce, inAll uint64) {
	if atOnce = uint64(c.e.config.Streams); kind&uniBit != 0 {
		atOnce = uint64(c.e.config.UniStreams)
	}
	return atOnce, max(atOnce, c.streams.counts[kind].allowed)
}

// takeStreamFrame opens the frame's stream if it is new, and those of its kind before it.
func (c *Conn) takeStreamFrame(f *frame) {
	kind, index, half := f.stream%streamKinds, f.stream/streamKinds, Reading
	if f.kind == stopSendingFrame || f.kind == maxStreamDataFrame {
		half = Writing
	}
	count := &c.streams.counts[kind]
	if c.halves(kind)&half == 0 || c.isOwn(kind) && index >= count.opened {
		c.violate(codeStreamState, "a frame for a stream that cannot have it")
	} else if _, inAll := c.peerLimits(kind); !c.isOwn(kind) && index >= inAll {
		c.violate(codeStreamLimit, "more streams than were allowed")
	}
	for c.ending == nil && count.opened <= index {
		s := c.addStream(kind)
		s.handler = c.handler.Accept(s)
	}
	if i := slices.IndexFunc(c.streams.open, func(s *Stream) bool { return s.id == f.stream }); i >= 0 && c.ending == nil {
		c.streams.open[i].takeFrame(f)
	}
}

// sweepStreams forgets the streams that have ended, and lets the peer open others before it runs short.
func (c *Conn) sweepStreams() {
	set := &c.streams
	set.open = slices.DeleteFunc(set.open, func(s *Stream) bool {
		if s.live != 0 || !s.sized {
			return false
		}
		s.Release()
		set.counts[s.id%streamKinds].ended++
		set.emptySince = c.e.now
		return true
	})
	if len(set.open) == 0 && cap(set.open) != len(c.streamRoom) {
		clear(c.streamRoom[:])
		set.open = c.streamRoom[:0]
	}
	if !c.established { // early data has only what its ticket promised
		return
	}
	for _, raise := range [...]frameType{maxStreamsFrame, maxUniStreamsFrame} {
		kind := c.ownKind(raise == maxUniStreamsFrame) ^ serverBit
		count := &set.counts[kind]
		if atOnce, inAll := c.peerLimits(kind); count.ended+atOnce > inAll && inAll-count.opened <= atOnce/2 {
			count.allowed = count.ended + atOnce
			c.queue(control{kind: raise, value: count.allowed})
		}
	}
}

func (c *Conn) tellDrained() {
	for _, s := range c.streams.open {
		if s.full && s.Buffered() == 0 {
			s.full = false
			s.handler.Drained()
		}
	}
}

// due returns what flow control lets a stream send next.
func (set *streamSet) due(s *Stream) span {
	return s.out.due(min(s.sendLimit, s.out.sent()+set.sendLimit-set.sent))
}

// nextToSend returns nil if no stream can send. Streams take turns, so that a long one does not hold up the others.
func (set *streamSet) nextToSend() *Stream {
	for range set.open {
		if set.turn >= len(set.open) {
			set.turn = 0
		}
		if s := set.open[set.turn]; set.due(s).size() > 0 {
			return s
		}
		set.turn++
	}
	return nil
}

// appendData fills a packet up to end from one stream.
func (set *streamSet) appendData(b []byte, end int, p *sentPacket) []byte {
	s := set.nextToSend()
	if s == nil || len(b)+maxFrameHead >= end {
		return b
	}
	const lengthSize = 2
	due, before, kindAt := set.due(s), s.out.sent(), len(b)
	b = appendVarints(b, uint64(streamFrame|offsetBit|lengthBit), s.id, due.lo)
	taken, data, fin := s.out.take(due, end-len(b)-lengthSize)
	if fin {
		b[kindAt] |= finBit
	}
	p.stream, p.data = s, taken
	s.hurried = s.hurried && s.Buffered() > 0
	set.sent += s.out.sent() - before
	set.turn++
	return append(appendVarints(b, uint64(len(data))), data...)
}
