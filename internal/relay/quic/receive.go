package quic

import (
	"bytes"
	"time"
)

// maxLocked bounds the packets of one connection that wait for their keys.
const maxLocked = initialWindowPackets

// leastTrip is more than the time between a datagram and a copy that the network has made.
const leastTrip = 5 * time.Millisecond

// An arrival is where a datagram came from, and its size.
type arrival struct {
	from Path
	size int
	// answered says that a challenge in it has had a response. More than one would amplify.
	answered bool
}

// receive takes a datagram whose first packet is for this connection.
func (c *Conn) receive(from Path, datagram []byte) {
	p := c.pathOf(from)
	if p != nil {
		p.credit(len(datagram)) // a copy counts too, so a client can pad its first flight with them
	}
	switch {
	case p == nil && (c.opening != nil || c.ending != nil): // only an open, established connection may move
		return
	case c.ending != nil:
		c.ending.received++
	default:
		c.takePackets(&arrival{from: from, size: len(datagram)}, datagram)
	}
	c.wake()
}

// takePackets takes the packets of a datagram, and then those that were waiting for the keys which it brought.
func (c *Conn) takePackets(in *arrival, packets []byte) {
	for len(packets) > 0 && c.ending == nil {
		h, ok := parseHeader(packets, int(c.id.size))
		if !ok {
			break
		}
		packets = packets[len(h.packet):]
		switch {
		case !bytes.Equal(h.to, c.id.bytes()) && (c.isClient() || !bytes.Equal(h.to, c.firstID.bytes())):
		case h.kind == retryPacket:
			c.takeRetry(&h)
		case h.kind == negotiationPacket:
			c.takeVersions(&h)
		case h.kind != otherVersionPacket:
			c.openPacket(in, &h)
		}
	}
	if c.newKeys {
		locked := c.locked
		c.locked, c.newKeys = nil, false
		for _, p := range locked {
			c.takePackets(&arrival{from: p.from, size: len(p.data)}, p.data)
		}
	}
}

// receiveKeys returns the keys for a kind of packet. If there are none, it reports whether they may yet come.
func (c *Conn) receiveKeys(kind packetType) (k *keys, later bool) {
	switch l := kind.level(); {
	case kind == zeroRTTPacket && c.isClient(), l < c.firstLevel():
		return nil, false
	case kind == zeroRTTPacket:
		return c.early, c.app.tx == nil
	default:
		return c.space(l).rx, l != initialLevel
	}
}

func (c *Conn) openPacket(in *arrival, h *header) {
	if o := c.opening; o != nil && o.answered && h.kind != oneRTTPacket && newConnID(h.from) != o.peerSourceID ||
		h.kind == initialPacket && !c.isClient() && in.size < minDatagram {
		return
	}
	k, later := c.receiveKeys(h.kind)
	if k == nil {
		if later && c.awaitsFirstReply() && len(c.locked) == 0 {
			// The server's first datagram is missing. Another from here lets it repeat that, if it has sent all that it may.
			c.space(initialLevel).ping = true
		}
		if later && len(c.locked) < maxLocked {
			c.locked = append(c.locked, keptDatagram{in.from, bytes.Clone(h.packet)})
		}
		return
	}
	var (
		payload []byte
		ok      bool
	)
	number, payloadAt := k.unmask(&c.e.scratch, h, c.space(h.kind.level()).received.next())
	if h.kind == oneRTTPacket {
		payload, ok = c.openOneRTT(h.packet, payloadAt, number)
	} else {
		payload, ok = k.open(&c.e.scratch, h.packet, payloadAt, number)
	}
	switch {
	case ok:
		c.takePacket(in, h, number, payload)
	case c.peerIDs.isReset(h.packet):
		c.end(&CloseError{Cause: StatelessReset})
	default:
		if c.forgeries++; c.forgeries >= forgeryLimit {
			c.violate(codeAEADLimit, "too many forged packets")
		}
	}
}

// takePacket takes a packet that has been decrypted.
func (c *Conn) takePacket(in *arrival, h *header, number uint64, payload []byte) {
	l, now := h.kind.level(), c.e.now
	received := &c.space(l).received
	if _, reserved := firstByteBits(h.packet[0]); h.packet[0]&reserved != 0 || len(payload) == 0 {
		c.violate(codeViolation, "a packet with reserved bits or no frames")
	}
	if c.ending != nil || !received.isNew(number) {
		// Copies that pad a first flight come before its request. One that follows the reply says that the handshake is missing.
		if l == initialLevel && !c.isClient() && len(c.app.flight) > 0 && now.Sub(c.heard) > leastTrip {
			c.opening.missed = true
		}
		return
	}
	c.heard, c.unheard = now, Never
	if o := c.opening; o != nil && !o.answered {
		o.answered, o.peerSourceID, c.peerIDs.current.id = true, newConnID(h.from), newConnID(h.from)
	}
	if l == handshakeLevel && !c.isClient() {
		c.path.validated = true
		c.discard(initialLevel)
	}

	eliciting, moved := c.takeFrames(in, h.kind, payload)
	if moved && h.kind == oneRTTPacket && number >= received.next() {
		c.follow(in)
	}
	inOrder := received.add(number, now)
	switch {
	case !eliciting:
	case l != appLevel || !inOrder || received.news || received.enough(c.e.config.AckEvery):
		received.owe(now)
	default:
		received.owe(now.Add(c.e.config.AckDelay))
	}
	if c.opening != nil && c.opening.confirmed {
		c.confirm()
	}
}

// takeFrames reports whether any frame needs an acknowledgement, and whether any is more than a probe of a path.
func (c *Conn) takeFrames(in *arrival, kind packetType, payload []byte) (eliciting, moved bool) {
	var f frame
	for r := (reader{p: payload}); len(r.p) > 0 && c.ending == nil; {
		switch {
		case !f.parse(&r):
			c.violate(codeFrameEncoding, "a malformed frame")
		case !f.kind.allowedIn(kind):
			c.violate(codeViolation, "a frame in the wrong kind of packet")
		case f.kind != pathChallengeFrame:
			c.takeFrame(kind.level(), &f)
		case !in.answered:
			in.answered = true
			c.answerChallenge(in, f.value)
		}
		eliciting, moved = eliciting || f.kind.elicitsAck(), moved || !f.kind.isProbing()
	}
	return eliciting, moved
}

func (c *Conn) takeFrame(l level, f *frame) {
	switch f.kind {
	case ackFrame:
		c.takeAck(l, f)
	case cryptoFrame:
		c.takeCrypto(l, f)
	case streamFrame, resetStreamFrame, stopSendingFrame, maxStreamDataFrame, streamDataBlockedFrame:
		c.takeStreamFrame(f)
	case maxDataFrame:
		c.streams.sendLimit = max(c.streams.sendLimit, f.value)
	case maxStreamsFrame, maxUniStreamsFrame:
		count := &c.streams.counts[c.ownKind(f.kind == maxUniStreamsFrame)]
		count.allowed = max(count.allowed, f.value)
	case newIDFrame:
		c.takeNewID(f)
	case retireIDFrame:
		c.violate(codeViolation, "the only connection ID was retired")
	case pathResponseFrame:
		c.takeResponse(f.value)
	case closeFrame, appCloseFrame:
		reason := string(f.data[:min(len(f.data), maxReason)])
		c.end(&CloseError{Cause: ClosedByPeer, Code: f.value, Application: f.kind == appCloseFrame, Reason: reason})
	case newTokenFrame, handshakeDoneFrame:
		if !c.isClient() {
			c.violate(codeViolation, "a client sent a server's frame")
		} else if f.kind == handshakeDoneFrame && c.opening != nil {
			c.opening.confirmed = true
		}
	}
}
