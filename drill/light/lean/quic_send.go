package lean

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"github.com/quic-go/quic-go/quicvarint"
)

const (
	datagramSize = 1280
	// Packets' numbers always take numberSize bytes, which spares both ends a guess.
	numberSize = 4
	// leastRoom is the least that is worth a packet: its header, an acknowledgement and a few bytes.
	leastRoom = 200

	longHeader, fixedBit, keyPhaseBit           = 0x80, 0x40, 0x04
	initialPacket, earlyPacket, handshakePacket = 0, 1, 2
	version1                                    = 1
	sampleSize                                  = 16
	maxRanges                                   = 8
)

// The types of frames.
const (
	paddingFrame, pingFrame, ackFrame, ackWithECNFrame                 = 0x00, 0x01, 0x02, 0x03
	resetFrame, stopFrame, cryptoFrame, tokenFrame                     = 0x04, 0x05, 0x06, 0x07
	streamFrame, withOffset, withLength, withEnd                       = 0x08, 0x04, 0x02, 0x01
	maxDataFrame, maxStreamDataFrame, maxStreamsFrame                  = 0x10, 0x11, 0x12
	newIDFrame, connectionCloseFrame, applicationCloseFrame, doneFrame = 0x18, 0x1c, 0x1d, 0x1e
)

// A packetKey protects one direction of one level, as in RFC 9001.
type packetKey struct {
	trafficKey
	secret secret
	header cipher.Block
	phase  byte
	mask   [sampleSize]byte
}

func newPacketKey(s *secret) *packetKey {
	return &packetKey{trafficKey: newTrafficKey(s, "quic key", "quic iv"), secret: *s, header: newBlock(s.expand("quic hp", nil, keySize))}
}

// updated returns the key of the next phase. A relay starts one after a hundred packets.
func (k *packetKey) updated() *packetKey {
	s := k.secret.expand("quic ku", nil, len(secret{}))
	return &packetKey{trafficKey: newTrafficKey(&s, "quic key", "quic iv"), secret: s, header: k.header, phase: k.phase ^ keyPhaseBit}
}

// maskFirst protects or reveals the first byte of a packet whose number starts at the given place, and returns the number's mask.
func (k *packetKey) maskFirst(packet []byte, numberAt int) []byte {
	k.header.Encrypt(k.mask[:], packet[numberAt+numberSize:])
	if packet[0]&longHeader != 0 {
		packet[0] ^= k.mask[0] & 0x0f
	} else {
		packet[0] ^= k.mask[0] & 0x1f
	}
	return k.mask[1:]
}

// A space holds the packets of one level. It has no keys before the level begins, or after it ends.
type space struct {
	in, out *packetKey
	crypto  stream

	next    uint64
	unacked []sentPacket // oldest first
	// probes is how many packets must leave whatever the window says.
	probes int

	received []numbers // highest first
	// unanswered counts the packets that want an acknowledgement, which is due at ackAt.
	unanswered   int
	ackAt, newAt time.Time // newAt is when the highest came
}

type numbers struct{ low, high uint64 }

// A sentPacket has at most one frame that must be sent again if it is lost.
type sentPacket struct {
	number uint64
	at     time.Time
	size   int
	stream *stream
	span   span
	reset  bool // it reset the stream
}

func appendVarints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = quicvarint.Append(b, v)
	}
	return b
}

// A draft is a packet's frames.
type draft struct {
	level  level
	frames []byte
	sent   sentPacket
	// eliciting says that the relay will acknowledge it.
	eliciting bool
}

// send sends all that is due and that the window allows, and sets the timer.
func (c *quicConn) send() {
	if c.port == nil || c.closed {
		return
	}
	buf := scratch.Get().(*[recordSize + 1024]byte)
	defer scratch.Put(buf)
	now := time.Now()
	for {
		datagram := c.pack(buf[:], now)
		if len(datagram) == 0 {
			break
		}
		c.port.Send(datagram)
		for ; c.copies > 0; c.copies-- {
			c.port.Send(datagram)
		}
		if c.closing {
			return
		}
	}
	c.setTimer(now)
}

// pack makes one datagram at the start of buf, with a packet for each level that has something to say.
func (c *quicConn) pack(buf []byte, now time.Time) []byte {
	drafts, room := make([]draft, 0, len(c.spaces)), datagramSize
	first := c.spaces[initialLevel].next == 0
	for l := range level(len(c.spaces)) {
		if c.spaces[l].out == nil || room < leastRoom || first && l > initialLevel {
			continue
		}
		overhead := len(c.appendHeader(buf[:0], l, 0)) + tagSize
		d := draft{level: l, frames: buf[(l+1)*2*datagramSize:][:0]}
		c.fill(&d, room-overhead, now)
		if len(d.frames) > 0 {
			drafts, room = append(drafts, d), room-overhead-len(d.frames)
		}
	}
	datagram := buf[:0]
	for _, d := range drafts {
		if d.level == initialLevel {
			d.frames = append(d.frames, make([]byte, room)...)
		}
		datagram = c.appendPacket(datagram, d, now)
		if d.level == handshakeLevel {
			c.discard(initialLevel)
		}
	}
	return datagram
}

// fill gives a draft up to room bytes of frames.
func (c *quicConn) fill(d *draft, room int, now time.Time) {
	s := &c.spaces[d.level]
	if c.closing {
		if s.in != nil {
			d.frames = append(d.frames, connectionCloseFrame, 0, 0, 0)
		}
		return
	}
	if s.unanswered > 0 {
		d.frames = s.appendAck(d.frames, now)
	}
	acks := len(d.frames)
	if d.level != applicationLevel {
		d.addData(&s.crypto, room, len(s.crypto.out.data))
	} else if s.probes > 0 || c.recovery.allows(now) {
		c.addStreamFrame(d, room)
	}
	if s.probes > 0 && len(d.frames) == acks {
		d.frames = append(d.frames, pingFrame)
	}
	d.eliciting, s.probes = len(d.frames) > acks, max(s.probes-1, 0)
	if d.eliciting || !now.Before(s.ackAt) {
		s.unanswered = 0
	} else {
		d.frames = nil
	}
}

func (s *space) appendAck(b []byte, now time.Time) []byte {
	const delayUnit = 8 * time.Microsecond
	top := s.received[0]
	b = appendVarints(b, ackFrame, top.high, uint64(max(now.Sub(s.newAt), 0)/delayUnit), uint64(len(s.received)-1), top.high-top.low)
	for i, r := range s.received[1:] {
		b = appendVarints(b, s.received[i].low-r.high-2, r.high-r.low)
	}
	return b
}

func (c *quicConn) addStreamFrame(d *draft, room int) {
	if len(c.resets) > 0 {
		s := c.resets[0]
		c.resets = c.resets[1:]
		d.frames = appendVarints(d.frames, resetFrame, s.id, 0, uint64(s.out.sent), stopFrame, s.id, 0)
		d.sent = sentPacket{stream: s, reset: true}
		return
	}
	for i, s := range c.streams {
		before := s.out.sent
		if d.addData(s, room, min(s.limit-before, c.dataLimit-c.dataSent)) {
			c.dataSent += s.out.sent - before
			s.exchange.left = true
			// Streams take turns.
			copy(c.streams[i:], c.streams[i+1:])
			c.streams[len(c.streams)-1] = s
			return
		}
	}
}

// addData adds the next bytes of a stream or of the handshake, and reports whether there were any.
func (d *draft) addData(s *stream, room, credit int) bool {
	const longestHead = 1 + 2 + 4 + 2
	next := s.out.next(room-len(d.frames)-longestHead, credit)
	if next.size == 0 {
		return false
	}
	switch end := next.offset + next.size; {
	case !s.out.ends:
		d.frames = append(d.frames, cryptoFrame)
	case end == len(s.out.data):
		d.frames = appendVarints(d.frames, streamFrame|withOffset|withLength|withEnd, s.id)
	default:
		d.frames = appendVarints(d.frames, streamFrame|withOffset|withLength, s.id)
	}
	d.frames = append(appendVarints(d.frames, uint64(next.offset), uint64(next.size)), s.out.data[next.offset:][:next.size]...)
	d.sent = sentPacket{stream: s, span: next}
	return true
}

func (c *quicConn) appendHeader(b []byte, l level, frames int) []byte {
	s := &c.spaces[l]
	if l == applicationLevel && s.in != nil {
		b = append(append(b, fixedBit|s.out.phase|(numberSize-1)), c.serverID...)
		return binary.BigEndian.AppendUint32(b, uint32(s.next))
	}
	kind := [...]byte{initialLevel: initialPacket, handshakeLevel: handshakePacket, applicationLevel: earlyPacket}[l]
	b = binary.BigEndian.AppendUint32(append(b, longHeader|fixedBit|kind<<4|(numberSize-1)), version1)
	b = append(append(append(b, byte(len(c.serverID))), c.serverID...), 0) // the phone's own ID is empty
	if l == initialLevel {
		b = append(b, 0) // and so is its token
	}
	b = quicvarint.AppendWithLen(b, uint64(numberSize+frames+tagSize), 2)
	return binary.BigEndian.AppendUint32(b, uint32(s.next))
}

func (c *quicConn) appendPacket(b []byte, d draft, now time.Time) []byte {
	s, start := &c.spaces[d.level], len(b)
	b = c.appendHeader(b, d.level, len(d.frames))
	numberAt := len(b) - numberSize
	b = s.out.aead.Seal(b, s.out.nonceOf(s.next), d.frames, b[start:])
	for i, m := range s.out.maskFirst(b[start:], numberAt-start)[:numberSize] {
		b[numberAt+i] ^= m
	}
	if d.eliciting {
		d.sent.number, d.sent.at, d.sent.size = s.next, now, len(b)-start
		s.unacked = append(s.unacked, d.sent)
		c.recovery.sent(d.sent)
	}
	s.next++
	return b
}

// discard ends a level.
func (c *quicConn) discard(l level) {
	for _, p := range c.spaces[l].unacked {
		c.recovery.inFlight -= p.size
	}
	c.spaces[l] = space{next: c.spaces[l].next}
}
