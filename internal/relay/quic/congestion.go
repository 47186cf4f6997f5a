package quic

import (
	"math"
	"time"
)

// granularity is the least time that the estimates tell apart.
const granularity = time.Millisecond

// An rttEstimate follows RFC 9002, section 5, but for its first values.
type rttEstimate struct {
	smoothed, variation, least, latest time.Duration
	sampled                            bool
}

// newRTTEstimate gives a first probe timeout of 200 ms.
func newRTTEstimate() rttEstimate {
	return rttEstimate{smoothed: 100 * time.Millisecond, variation: 25 * time.Millisecond}
}

// firstVariation returns what the first sample is divided by, to give the first variation. A client has the RFC's 2.
// That would make a server's lost last packet cost three round trips, just when a question's first bytes leave.
// A server pays with a few needless probes on a path that does vary, until that has been measured.
func (c *Conn) firstVariation() time.Duration {
	if c.isClient() {
		return 2
	}
	return 32
}

// sample takes a round trip, for which the peer says that it held its acknowledgement for delay.
func (r *rttEstimate) sample(rtt, delay, firstVariation time.Duration) {
	if !r.sampled {
		*r = rttEstimate{smoothed: rtt, variation: rtt / firstVariation, least: rtt, latest: rtt, sampled: true}
		return
	}
	if r.latest, r.least = rtt, min(r.least, rtt); rtt-delay >= r.least {
		rtt -= delay
	}
	r.variation = (3*r.variation + (r.smoothed - rtt).Abs()) / 4
	r.smoothed = (7*r.smoothed + rtt) / 8
}

func (r *rttEstimate) probeTimeout() time.Duration {
	return r.smoothed + max(4*r.variation, 4*granularity)
}

func (r *rttEstimate) lossDelay() time.Duration {
	return max(max(r.smoothed, r.latest)*9/8, granularity)
}

const (
	// initialWindowPackets lets a view, a bundle and a chain of certificates leave in one flight.
	initialWindowPackets = 32
	// burstPackets may leave at once. Pacing spreads the rest of a window over the round trip.
	burstPackets = 16
	// packetSize is the unit of windows.
	packetSize = 1280
	minWindow  = 2 * packetSize
	maxWindow  = maxFlight * packetSize
)

// congestion is NewReno with pacing (RFC 9002, section 7). Sizes are in bytes.
type congestion struct {
	flying, window, threshold int
	// growth counts the bytes acknowledged toward the next packet of window, after slow start.
	growth int
	// recovery is when the window was last cut. Packets sent until then change it no more.
	recovery Time
	// paced is when all that was sent would have left, at the pacing rate.
	paced Time
}

func newCongestion() congestion {
	return congestion{window: initialWindowPackets * packetSize, threshold: math.MaxInt, recovery: -1}
}

func (c *congestion) hasRoom() bool { return c.flying < c.window }

// isBusy reports whether enough of the window is in use for an acknowledgement to show that it may grow.
func (c *congestion) isBusy() bool { return c.flying >= c.window/2 }

// timeFor returns how long size bytes take at the pacing rate, which is a little over a window in each round trip.
func (c *congestion) timeFor(size int, rtt *rttEstimate) time.Duration {
	perTrip := c.window * 5 / 4
	if c.window < c.threshold {
		perTrip = c.window * 2
	}
	return rtt.smoothed * time.Duration(size) / time.Duration(perTrip)
}

// releaseAt returns when pacing lets the next packet leave.
func (c *congestion) releaseAt(rtt *rttEstimate) Time {
	return c.paced.Add(-max(c.timeFor((burstPackets-1)*packetSize, rtt), 2*granularity))
}

func (c *congestion) sent(p *sentPacket, rtt *rttEstimate) {
	if c.flying == 0 { // nothing is queued on the path, whatever the rate was thought to be
		c.paced = p.at
	}
	c.flying += p.size
	c.paced = max(c.paced, p.at).Add(c.timeFor(p.size, rtt))
}

func (c *congestion) acked(p *sentPacket, busy bool) {
	switch c.flying -= p.size; {
	case !busy || p.at <= c.recovery || c.window >= maxWindow:
	case c.window < c.threshold:
		c.window += p.size
	default:
		if c.growth += p.size; c.growth >= c.window {
			c.growth, c.window = 0, c.window+packetSize
		}
	}
}

// lost cuts the window to 0.7 of itself, as CUBIC does, once for the losses of a round trip.
func (c *congestion) lost(p *sentPacket, now Time) {
	if c.flying -= p.size; p.at > c.recovery {
		c.window = max(c.window*7/10, minWindow)
		c.threshold, c.growth, c.recovery = c.window, 0, now
	}
}

func (c *congestion) collapse() { c.window = minWindow }
