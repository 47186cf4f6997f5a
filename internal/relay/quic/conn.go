package quic

import (
	"time"
	"unsafe"
)

// silenceTrips round trips cover a lost packet and the loss of its repeat, on a link with a deep queue.
const silenceTrips = 6

// A Conn is one connection.
type Conn struct {
	e                *Endpoint
	handler          ConnHandler
	timer            Timer
	dirty, postponed bool // it is in e.dirty, and in e.postponed
	written          bool // a stream has been, since the last Flush

	// opening is nil once the handshake is confirmed. ending is nil until something ends the connection.
	opening *opening
	ending  *ending

	// A connection has left the processor's caches by its next chunk, and each pointer to other memory is then a wait.
	// So its usual few packets in flight, received ranges and streams are stored here.
	flightRoom   [keptFlight]sentPacket
	receivedRoom [2]span
	streamRoom   [2]*Stream

	app        space
	phases     keyPhases
	rtt        rttEstimate
	congestion congestion
	backoff    int // probe timeouts since the last acknowledgement
	skips      skips
	hurried    hurriedPacket

	streams  streamSet
	controls []control // to be sent

	path      path
	migration *migration // nil unless the peer's new address is being checked
	sizeCheck *sizeCheck // nil unless path has yet to carry a full datagram
	peerIDs   peerIDs

	// heard is when a packet last came. unheard is when the first since then left that needs an acknowledgement, or Never.
	heard, unheard Time
	idleTimeout    time.Duration
	peerAckDelay   time.Duration
	peerAckShift   uint8
	datagramSize   int
	buffered       int // its share of Stats.Buffered

	// id is this end's. firstID is the one to which the client sends until it has the server's.
	id, firstID connID
	tls         TLS // a server lets go of it when the handshake is over
	// early protects early data. A server keeps it until earlyUntil, for packets that the handshake overtook.
	early                  *keys
	earlyUntil             Time
	established, usedEarly bool
	// locked holds packets whose keys have not come. newKeys says that some have since they were tried.
	locked    []keptDatagram
	newKeys   bool
	forgeries uint64

	connPlace, handshakePlace place
}

// A space is the keys and packets of one level.
type space struct {
	rx, tx   *keys // nil before they are known, and after they are discarded
	received receivedPackets

	next   uint64       // the number to send
	acked  uint64       // one above the largest that is acknowledged
	flight []sentPacket // by number
	// lastSent is when a packet last left that needs an acknowledgement.
	lastSent Time
	// probes is how many packets may leave in spite of the congestion window. If ping is set, one must.
	probes int
	ping   bool

	cryptoIn  recvBuffer
	cryptoOut sendBuffer
}

func newConn(e *Endpoint, p path, peer connID) *Conn {
	c := &Conn{
		e: e, path: p, opening: &opening{deadline: e.now.Add(e.config.HandshakeTimeout)},
		heard: e.now, unheard: Never, earlyUntil: Never, idleTimeout: e.config.IdleTimeout,
		peerAckDelay: defaultAckDelay, peerAckShift: defaultAckExponent, datagramSize: e.config.DatagramSize,
		rtt: newRTTEstimate(), congestion: newCongestion(), skips: newSkips(),
		streams: streamSet{flow: inflow{limit: uint64(e.config.Window)}, emptySince: e.now},
	}
	c.app.flight, c.app.received.numbers, c.streams.open = c.flightRoom[:0], c.receivedRoom[:0], c.streamRoom[:0]
	c.timer.Fire, c.peerIDs.current.id = c.wake, peer
	c.wake()
	return c
}

// Endpoint returns the endpoint that has the connection.
func (c *Conn) Endpoint() *Endpoint { return c.e }

// IsEstablished reports whether the handshake has succeeded.
func (c *Conn) IsEstablished() bool { return c.established }

// UsedEarlyData reports whether the server took the client's ticket for early data. It is known from Ready on.
func (c *Conn) UsedEarlyData() bool { return c.usedEarly }

// RTT returns the smoothed round trip, or a guess until one has been timed.
func (c *Conn) RTT() time.Duration { return c.rtt.smoothed }

// Path returns where the connection's packets go.
func (c *Conn) Path() Path { return c.path.Path }

func (c *Conn) isClient() bool { return c.e.server == nil }

// firstLevel returns the lowest level that still has a space.
func (c *Conn) firstLevel() level {
	if c.opening == nil {
		return appLevel
	}
	return initialLevel
}

func (c *Conn) space(l level) *space {
	if l == appLevel {
		return &c.app
	}
	return &c.opening.spaces[l]
}

// wake has the connection flushed at the end of this turn.
func (c *Conn) wake() {
	if !c.dirty {
		c.dirty = true
		c.e.dirty = append(c.e.dirty, c)
	}
}

// flush does all that is due, and sets the timer.
func (c *Conn) flush() {
	if c.ending == nil {
		c.expire()
	}
	c.dirty = false // from here on, a handler that writes gets another flush
	if c.ending != nil {
		c.flushEnding()
	} else {
		c.sweepStreams()
		next := c.transmit()
		deadline, _ := c.lifetime()
		c.e.SetTimer(&c.timer, min(next, deadline))
		c.tellDrained()
	}
	held := c.memory()
	c.e.stats.Buffered += held - c.buffered
	c.buffered = held
}

// expire ends whatever has outlived its time: keys, a migration, or the connection.
func (c *Conn) expire() {
	now := c.e.now
	if deadline, cause := c.lifetime(); now >= deadline {
		c.end(&CloseError{Cause: cause, Application: true})
	}
	if now >= c.earlyUntil {
		c.early = nil
	}
	if c.migration != nil && now >= c.migration.deadline {
		c.migration = nil
	}
	if s := c.sizeCheck; s != nil && s.tries == sizeCheckTries && now >= s.next {
		c.violate(codeNoViablePath, "the new path carries no full datagram")
	}
	c.renewKeys()
}

// lifetime returns when the connection ends unless something happens, and why.
func (c *Conn) lifetime() (at Time, cause Cause) {
	sooner := func(t Time, why Cause) {
		if t < at {
			at, cause = t, why
		}
	}
	// A peer can make round trips look long, so they stretch only its own shorter timeout.
	idle := min(max(c.idleTimeout, 3*c.probeTimeout()), c.e.config.IdleTimeout)
	at, cause = c.heard.Add(idle), IdleTimeout
	if c.unheard != Never {
		if at = c.unheard.Add(idle); c.e.config.Silence > 0 {
			sooner(c.unheard.Add(max(c.e.config.Silence, silenceTrips*max(c.rtt.smoothed, c.rtt.latest))), PeerSilent)
		}
	}
	if !c.path.validated && c.e.config.Silence > 0 { // half a hello must not hold a place for longer than a whole one
		sooner(c.heard.Add(c.e.config.Silence), PeerSilent)
	}
	if !c.established {
		sooner(c.opening.deadline, HandshakeTimeout)
	}
	if s := c.e.server; s != nil && s.draining && len(c.streams.open) == 0 {
		sooner(c.streams.emptySince.Add(s.linger), ClosedHere)
	}
	return at, cause
}

// ownMemory is what each connection may hold outside the server's budget. An answer that trickles needs less,
// so any number of those cannot use the budget up.
const ownMemory = 4 << 10

// memory returns the bytes in the connection's buffers that count toward the budget.
func (c *Conn) memory() int {
	n := len(c.locked)*MaxDatagram + cap(c.controls)*int(unsafe.Sizeof(control{}))
	for l := c.firstLevel(); l < levels; l++ {
		s := c.space(l)
		n += cap(s.flight)*int(unsafe.Sizeof(sentPacket{})) + s.cryptoIn.memory() + s.cryptoOut.memory()
	}
	for _, s := range c.streams.open {
		n += int(unsafe.Sizeof(*s)) + s.in.memory() + s.out.memory()
	}
	return max(n-ownMemory, 0)
}
