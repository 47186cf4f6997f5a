package quic

import (
	"slices"
	"sort"
	"time"
)

// This file finds lost packets and repeats what they carried (RFC 9002, section 6).

const (
	// reorderPackets is how many later packets must be acknowledged for one to count as lost at once.
	reorderPackets = 3
	// maxFlight bounds the packets that await acknowledgement, however small they are.
	maxFlight = 1024
	// keptFlight is how many packets can be in flight with no array of their own.
	keptFlight = 2
	// probePackets is how many packets are repeated when an acknowledgement is overdue.
	probePackets = 2
	// persistentBackoff probe timeouts in a row, followed by a loss, are persistent congestion.
	persistentBackoff = 3
	maxBackoff        = 12
	// earlyProbeTimeout is a server's first probe timeout once a reply is waiting behind its handshake. It has timed no
	// round trip yet. On a longer path than this, the needless probe costs one or two datagrams.
	earlyProbeTimeout = 80 * time.Millisecond
)

// A sentPacket is one that awaits its acknowledgement.
type sentPacket struct {
	number uint64
	at     Time
	size   int // 0 once it is acknowledged

	controls []control
	crypto   span
	stream   *Stream
	data     span
}

func (c *Conn) noteSent(s *space, p *sentPacket) {
	s.flight = append(s.flight, *p)
	s.lastSent, s.ping, s.probes = p.at, false, max(s.probes-1, 0)
	c.unheard = min(c.unheard, p.at)
	c.congestion.sent(p, &c.rtt)
	if s == &c.app && s.next >= c.skips.next {
		c.skips.skip(&s.next)
	}
}

// resend queues what a packet carried, less what has been acknowledged in others.
func (c *Conn) resend(s *space, p *sentPacket) {
	for _, f := range p.controls {
		c.queue(f)
	}
	s.cryptoOut.lose(p.crypto)
	if p.stream != nil && !p.stream.reset {
		p.stream.out.lose(p.data)
	}
}

// resendAll is for packets that the peer could not read, which says nothing of congestion.
func (c *Conn) resendAll(s *space) {
	for i := range s.flight {
		c.resend(s, &s.flight[i])
		c.congestion.flying -= s.flight[i].size
	}
	s.flight = nil
}

func (c *Conn) takeAck(l level, f *frame) {
	s := c.space(l)
	progress, busy := false, c.congestion.isBusy()
	for acked := range f.acked() {
		if acked.hi > s.next || l == appLevel && c.skips.within(acked) {
			c.violate(codeViolation, "an acknowledgement of a packet that was not sent")
			return
		}
		first := sort.Search(len(s.flight), func(i int) bool { return s.flight[i].number >= acked.lo })
		for i := first; i < len(s.flight) && s.flight[i].number < acked.hi; i++ {
			p := &s.flight[i]
			if p.number == f.value {
				c.rtt.sample(c.e.now.Sub(p.at), c.ackDelay(l, f), c.firstVariation())
			}
			c.settle(s, p, busy)
			progress = true
		}
	}
	if s.acked = max(s.acked, f.value+1); progress {
		s.flight = slices.DeleteFunc(s.flight, func(p sentPacket) bool { return p.size == 0 })
	}
	if c.findLosses(s) && l == appLevel && c.backoff >= persistentBackoff {
		c.congestion.collapse()
	}
	if len(s.flight) == 0 && l == appLevel && cap(s.flight) != keptFlight {
		clear(c.flightRoom[:])
		s.flight = c.flightRoom[:0]
	}
	// A server that is slow to go on with its handshake is spared a client's probes.
	if progress && (l != initialLevel || !c.isClient()) {
		c.backoff = 0
	}
}

func (c *Conn) ackDelay(l level, f *frame) time.Duration {
	if l != appLevel {
		return 0
	}
	return min(time.Duration(min(f.extra, 1<<30)<<c.peerAckShift)*time.Microsecond, c.peerAckDelay)
}

// settle lets go of what an acknowledged packet carried.
func (c *Conn) settle(s *space, p *sentPacket, busy bool) {
	if p.crypto.size() > 0 {
		s.cryptoOut.ack(p.crypto)
	}
	if p.stream != nil && !p.stream.reset {
		if p.stream.out.ack(p.data); p.stream.out.done() {
			p.stream.live &^= Writing
		}
	}
	c.congestion.acked(p, busy)
	p.size = 0
}

// lossTime returns when a packet counts as lost, given those that have been acknowledged.
func (c *Conn) lossTime(s *space, p *sentPacket) Time {
	switch {
	case p.number >= s.acked:
		return Never
	case p.number+reorderPackets < s.acked:
		return p.at
	default:
		return p.at.Add(c.rtt.lossDelay())
	}
}

// findLosses reports whether there were any.
func (c *Conn) findLosses(s *space) bool {
	n := 0
	for ; n < len(s.flight) && c.lossTime(s, &s.flight[n]) <= c.e.now; n++ {
		c.resend(s, &s.flight[n])
		c.congestion.lost(&s.flight[n], c.e.now)
	}
	c.e.stats.Lost += uint64(n)
	s.flight = slices.Delete(s.flight, 0, n)
	return n > 0
}

func (c *Conn) probeTimeout() time.Duration { return c.rtt.probeTimeout() + c.peerAckDelay }

// recoveryDeadline returns when a packet of a level counts as lost, or must be probed for.
func (c *Conn) recoveryDeadline(l level) Time {
	s := c.space(l)
	switch flying := len(s.flight) > 0; {
	case flying && s.flight[0].number < s.acked:
		return c.lossTime(s, &s.flight[0])
	case c.path.room() < minDatagram:
		return Never
	case l == appLevel && c.earlyDataMayBlockPeer():
		return max(c.heard, s.lastSent).Add(c.rtt.probeTimeout() << c.backoff)
	case l == appLevel && (c.opening != nil || !flying):
		return Never
	case l == appLevel && c.backoff == 0:
		// Later packets do not put off the first probe for an earlier one, unless acknowledgements are still coming.
		timeout := c.probeTimeout()
		return min(s.lastSent.Add(timeout), max(s.flight[0].at.Add(timeout), c.heard.Add(c.peerAckDelay)), c.hurriedDeadline())
	case l == appLevel:
		return s.lastSent.Add(c.probeTimeout() << c.backoff)
	case flying && c.opening.missed && c.backoff == 0:
		return s.lastSent
	case flying && !c.isClient() && !c.rtt.sampled && len(c.app.flight) > 0:
		return s.lastSent.Add(earlyProbeTimeout << c.backoff)
	case flying:
		return s.lastSent.Add(c.rtt.probeTimeout() << c.backoff)
	case c.isClient() && !c.established && s.tx != nil:
		// The server may have more to send, and no allowance for it.
		return max(c.heard, s.lastSent).Add(c.rtt.probeTimeout() << c.backoff)
	default:
		return Never
	}
}

// A hurriedPacket is the latest that the peer must acknowledge at once. Its number is 0 if there has been none.
type hurriedPacket struct {
	number uint64
	at     Time
}

// hurry reports whether the next packet, with so much room, may end a hurried write. If so it skips a number,
// since a peer answers a gap at once.
func (c *Conn) hurry(room int) bool {
	if s := c.streams.nextToSend(); s == nil || !s.hurried || s.Buffered() > room {
		return false
	}
	c.skips.skip(&c.app.next)
	c.hurried = hurriedPacket{c.app.next, c.e.now}
	return true
}

// hurriedDeadline returns when a hurried packet is overdue. On a short path a loss costs little,
// and a peer that is busy for a moment would be probed in vain.
func (c *Conn) hurriedDeadline() Time {
	if c.hurried.number == 0 || c.hurried.number < c.app.acked || c.rtt.smoothed < c.peerAckDelay {
		return Never
	}
	// While acknowledgements are still coming, the packet may be queued behind those before it.
	return max(c.hurried.at.Add(max(c.rtt.probeTimeout(), c.rtt.lossDelay())), c.heard.Add(c.rtt.smoothed/8))
}

// earlyDataMayBlockPeer reports whether a client has acknowledged all of this server's handshake, and not finished its own.
// quic-go holds that back for ever if early data has filled its window, and the acknowledgements of it were lost.
func (c *Conn) earlyDataMayBlockPeer() bool {
	if c.isClient() || c.established || c.app.received.next() == 0 {
		return false
	}
	out := &c.space(handshakeLevel).cryptoOut
	return out.base == out.size
}

// recover acts on each recoveryDeadline that has come. A probe repeats the oldest packets, which stay in flight.
func (c *Conn) recover() {
	probed := false
	for l := c.firstLevel(); l < levels; l++ {
		if s := c.space(l); c.recoveryDeadline(l) <= c.e.now && !c.findLosses(s) {
			for i := range min(len(s.flight), probePackets) {
				c.resend(s, &s.flight[i])
			}
			s.probes, s.ping, probed = probePackets, true, true
			if l == appLevel {
				c.skips.skip(&s.next) // the gap makes the peer answer at once
				s.received.repeat()
			}
		}
	}
	if probed {
		c.backoff = min(c.backoff+1, maxBackoff)
		c.e.stats.Probes++
	}
}

// skips leaves out packet numbers at random. That catches a peer which acknowledges packets before it has them,
// to make this end send faster than the path allows (RFC 9000, section 21.4).
type skips struct {
	next   uint64
	latest [4]uint64 // 0 for none
}

func newSkips() skips { return skips{next: initialWindowPackets + randomUint64()%64} }

func (s *skips) skip(number *uint64) {
	copy(s.latest[1:], s.latest[:])
	s.latest[0] = *number
	*number++
	s.next = *number + 64 + randomUint64()%512
}

func (s *skips) within(acked span) bool {
	return slices.ContainsFunc(s.latest[:], func(n uint64) bool { return n != 0 && acked.lo <= n && n < acked.hi })
}
