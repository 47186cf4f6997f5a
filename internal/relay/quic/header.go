package quic

import "encoding/binary"

const (
	version1 = 1

	// minDatagram is the least size of a datagram that opens a connection.
	minDatagram = 1200
	// MaxDatagram is the largest that a peer is allowed to send.
	MaxDatagram = 1472

	// A server's connection IDs have serverIDSize bytes. A client's is empty, unless it shares its socket.
	serverIDSize = 8
	maxIDSize    = 20

	longBit, fixedBit, phaseBit = 0x80, 0x40, 0x04
)

// A connID is a connection ID that can be compared, and be a map's key.
type connID struct {
	size uint8
	room [maxIDSize]byte
}

func newConnID(p []byte) (id connID) {
	id.size = uint8(copy(id.room[:], p))
	return id
}

func numberedID(n uint64) (id connID) {
	id.size = serverIDSize
	binary.BigEndian.PutUint64(id.room[:], n)
	return id
}

func (id *connID) bytes() []byte  { return id.room[:id.size] }
func (id *connID) number() uint64 { return binary.BigEndian.Uint64(id.room[:]) }

// A packetType below oneRTTPacket has the value of a long header's type bits.
type packetType uint8

const (
	initialPacket packetType = iota
	zeroRTTPacket
	handshakePacket
	retryPacket
	oneRTTPacket
	negotiationPacket
	otherVersionPacket
)

// A level is a packet number space.
type level uint8

const (
	initialLevel level = iota
	handshakeLevel
	appLevel
	levels
)

func (t packetType) level() level {
	switch t {
	case initialPacket:
		return initialLevel
	case handshakePacket:
		return handshakeLevel
	default:
		return appLevel
	}
}

// A header is what can be read of a packet with no key. Its slices point into the datagram.
type header struct {
	kind     packetType
	to, from []byte
	token    []byte
	// packet is the whole packet. Its number, or its list of versions, starts at numberAt.
	packet   []byte
	numberAt int
}

// parseHeader reads the first packet of d, for an end whose connection IDs have idSize bytes.
func parseHeader(d []byte, idSize int) (h header, ok bool) {
	r := reader{p: d}
	first := r.uint8()
	if first&longBit == 0 {
		h = header{kind: oneRTTPacket, to: r.bytes(uint64(idSize)), packet: d, numberAt: 1 + idSize}
		return h, first&fixedBit != 0 && len(r.p) >= minProtected
	}
	version := r.bytes(4)
	h = header{kind: packetType(first >> 4 & 3), packet: d}
	h.to = r.bytes(r.uint8())
	h.from = r.bytes(r.uint8())
	if r.bad {
		return h, false
	}
	if v := binary.BigEndian.Uint32(version); v != version1 {
		if h.kind, h.numberAt = otherVersionPacket, len(d)-len(r.p); v == 0 {
			h.kind = negotiationPacket
		}
		return h, true
	}
	if first&fixedBit == 0 || len(h.to) > maxIDSize || len(h.from) > maxIDSize {
		return h, false
	}
	switch h.kind {
	case retryPacket:
		h.token = r.p[:max(len(r.p)-tagSize, 0)]
		return h, len(h.token) > 0
	case initialPacket:
		h.token = r.bytes(r.varint())
	}
	length := r.varint()
	h.numberAt = len(d) - len(r.p)
	r.bytes(length)
	h.packet = d[:len(d)-len(r.p)]
	return h, !r.bad && length >= minProtected
}

// appendLongStart writes the fields that a long header has in every version.
func appendLongStart(b []byte, first byte, version uint32, to, from []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, longBit|fixedBit|first), version)
	b = append(append(b, byte(len(to))), to...)
	return append(append(b, byte(len(from))), from...)
}

// A draft is a packet in a datagram that is being built.
type draft struct {
	keys       *keys
	kind       packetType
	number     uint64
	numberSize int
	// These are offsets in the datagram.
	start, numberAt int
}

// appendHeader leaves a long header's length for seal to fill in.
func (d *draft) appendHeader(b, to, from, token []byte) []byte {
	d.start = len(b)
	if sizeBits := byte(d.numberSize - 1); d.kind == oneRTTPacket {
		b = append(append(b, fixedBit|d.keys.phase|sizeBits), to...)
	} else {
		b = appendLongStart(b, byte(d.kind)<<4|sizeBits, version1, to, from)
		if d.kind == initialPacket {
			b = append(appendVarints(b, uint64(len(token))), token...)
		}
		b = append(b, 0, 0)
	}
	d.numberAt = len(b)
	for i := d.numberSize - 1; i >= 0; i-- {
		b = append(b, byte(d.number>>(8*i)))
	}
	return b
}

// appendTagRoom ends the packet's frames. It pads one that is too short for header protection.
func (d *draft) appendTagRoom(b []byte) []byte {
	return appendZeros(b, max(tagSize, d.numberAt+minProtected-len(b)))
}

// seal protects the packet, which ends where b does.
func (d *draft) seal(s *scratch, b []byte) {
	if d.kind != oneRTTPacket {
		binary.BigEndian.PutUint16(b[d.numberAt-2:], uint16(len(b)-d.numberAt)|1<<14)
	}
	d.keys.seal(s, b[d.start:], d.numberAt-d.start, d.numberSize, d.number)
}
