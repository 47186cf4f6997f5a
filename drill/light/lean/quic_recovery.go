package lean

import (
	"math"
	"slices"
	"time"
)

// This file holds a plain form of RFC 9002, with quic-go's figures.

const (
	firstWindow, leastWindow = 32 * datagramSize, 2 * datagramSize
	firstTrip                = 100 * time.Millisecond
	// A packet is lost once reorderLimit later ones have been acknowledged.
	reorderLimit = 3
	backOff      = 0.7
	// A window leaves in a little less than a round trip, and at most burstSize at once.
	paceGain  = 1.25
	burstSize = 32 * datagramSize
	maxProbes = 8 // doublings of the wait
)

// A recovery is a connection's estimate of its path.
type recovery struct {
	trip, variance time.Duration
	measured       bool
	probes         int // timeouts in a row
	lastSent       time.Time

	window, threshold, inFlight int
	cutAt                       time.Time // when the window last shrank
	// budget is how many bytes the pace allowed at budgetAt. paced says that it has held a packet back.
	budget   int
	budgetAt time.Time
	paced    bool
}

func newRecovery() recovery {
	return recovery{trip: firstTrip, variance: firstTrip / 4, window: firstWindow, threshold: math.MaxInt}
}

// allows reports whether a full packet may leave.
func (r *recovery) allows(now time.Time) bool {
	earned := paceGain * float64(r.window) * float64(now.Sub(r.budgetAt)) / float64(r.trip)
	r.budget, r.budgetAt = int(min(float64(r.budget)+earned, burstSize)), now
	r.paced = r.budget < datagramSize
	return !r.paced && r.inFlight < r.window
}

func (r *recovery) sent(p sentPacket) {
	r.inFlight, r.budget, r.lastSent = r.inFlight+p.size, r.budget-p.size, p.at
}

func (r *recovery) measure(trip time.Duration) {
	trip = max(trip, time.Millisecond)
	if !r.measured {
		r.trip, r.variance, r.measured = trip, trip/2, true
		return
	}
	r.variance += ((r.trip - trip).Abs() - r.variance) / 4
	r.trip += (trip - r.trip) / 8
}

func (r *recovery) acked(p sentPacket) {
	r.inFlight, r.probes = r.inFlight-p.size, 0
	if r.window < r.threshold {
		r.window += p.size
	} else {
		r.window += p.size * datagramSize / r.window
	}
}

func (r *recovery) lost(p sentPacket, now time.Time) {
	if p.at.After(r.cutAt) {
		r.window = max(int(float64(r.window)*backOff), leastWindow)
		r.threshold, r.cutAt = r.window, now
	}
}

func (c *quicConn) takeAck(s *space, r *cursor, withECN bool, now time.Time) {
	largest, _, more := r.varint(), r.varint(), r.varint()
	ranges := append(make([]numbers, 0, 8), numbers{largest - r.varint(), largest})
	for ; more > 0 && !r.bad; more-- {
		high := ranges[len(ranges)-1].low - r.varint() - 2
		ranges = append(ranges, numbers{high - r.varint(), high})
	}
	if withECN {
		_, _, _ = r.varint(), r.varint(), r.varint()
	}
	// Later packets than the largest are not looked at, since a large upload has hundreds.
	judged := 0
	for judged < len(s.unacked) && s.unacked[judged].number <= largest {
		judged++
	}
	waiting := slices.DeleteFunc(s.unacked[:judged], func(p sentPacket) bool {
		switch {
		case slices.ContainsFunc(ranges, func(n numbers) bool { return n.low <= p.number && p.number <= n.high }):
			if p.number == largest {
				c.recovery.measure(now.Sub(p.at))
			}
			c.recovery.acked(p)
		case p.number+reorderLimit <= largest || now.Sub(p.at) > c.recovery.trip*9/8:
			c.recovery.lost(p, now)
			c.resend(p)
		default:
			return false
		}
		return true
	})
	s.unacked = s.unacked[judged-len(waiting):]
	copy(s.unacked, waiting)
}

// resend gives a packet up, and queues its frame again.
func (c *quicConn) resend(p sentPacket) {
	c.recovery.inFlight -= p.size
	switch s := p.stream; {
	case p.reset:
		c.resets = append(c.resets, s)
	case s != nil && s.out.data != nil:
		s.out.lost = append(s.out.lost, p.span)
	}
}

// probeAt returns when silence calls for a probe, or zero. Until the handshake is over there is always
// a time, since the relay may be waiting to be allowed more bytes.
func (c *quicConn) probeAt() time.Time {
	r := &c.recovery
	if r.inFlight == 0 && c.confirmed {
		return time.Time{}
	}
	return r.lastSent.Add((r.trip + 4*r.variance + maxAckDelay) << min(r.probes, maxProbes))
}

func (c *quicConn) setTimer(now time.Time) {
	next, app := c.probeAt(), &c.spaces[applicationLevel]
	if app.unanswered > 0 && (next.IsZero() || app.ackAt.Before(next)) {
		next = app.ackAt
	}
	switch {
	case c.recovery.paced:
		c.timer.Reset(0)
	case next.IsZero():
		c.timer.Stop()
	default:
		c.timer.Reset(next.Sub(now))
	}
}

func (c *quicConn) wake() {
	if at := c.probeAt(); !at.IsZero() && !time.Now().Before(at) {
		c.probe()
	}
	c.send()
}

// probe sends the oldest two packets again, at the first level that has any.
func (c *quicConn) probe() {
	c.recovery.probes++
	c.recovery.lastSent = time.Now()
	for l := range level(len(c.spaces)) {
		s := &c.spaces[l]
		if s.in == nil || len(s.unacked) == 0 && l < c.session.level {
			continue
		}
		oldest := s.unacked[:min(len(s.unacked), 2)]
		for _, p := range oldest {
			c.resend(p)
		}
		s.unacked, s.probes = s.unacked[len(oldest):], max(len(oldest), 1)
		return
	}
}
