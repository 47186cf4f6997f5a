package question

// tcpTries is how many requests over TCP may get no sign before QUIC has another turn. The first may have met a dead relay.
const tcpTries = 2

// transports says whether a question's requests go over QUIC or TCP. It changes to the other when one stalls,
// so the question ends up on whichever works: some networks pass only a handshake of UDP, and some drop TCP's full packets.
type transports struct {
	tcp     bool // requests are kept off QUIC
	stalled bool // one over QUIC has stalled
	misses  int  // requests over TCP that got no sign, since the change to it
}

// fail takes a request that has gone silent, or whose path failed before its first chunk.
func (t *transports) fail(r *request) {
	switch {
	case r.overTCP != t.tcp: // the question has changed since it was sent
	case t.tcp:
		t.misses++
		t.tcp = !r.acknowledged && t.misses < tcpTries
	case r.acknowledged: // otherwise the transport has tried TCP by itself
		// When an answer first stops midway, the likelier cause is its relay or a pause of the link.
		*t = transports{tcp: r.answered.IsZero() || t.stalled, stalled: true}
	}
}

// reconnect has a request whose connection proved useless sent again, at once and to the same server. That is nobody's failure.
// If TCP has taken over, the silent copies over QUIC are lost too.
func (m *Machine) reconnect(r *request, byTCP bool) {
	rs := &m.requests
	if byTCP {
		m.drop(func(other *request) bool { return other.need == r.need && !other.overTCP && !other.acknowledged })
		rs.transports, rs.linkInDoubt = transports{tcp: true, stalled: true}, false
	}
	if !rs.alive(r.need) {
		rs.prefer(r.relay)
		m.seat.replaced = m.seat.replaced || r.need == Message
	}
}

// UsesQUIC reports whether the question's next request to a relay may go over QUIC.
func (m *Machine) UsesQUIC() bool { return !m.requests.transports.tcp }
