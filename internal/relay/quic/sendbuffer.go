package quic

const (
	// maxUnacked is how far sending may run ahead of the first byte that is not acknowledged. Without it, a peer that
	// acknowledged all but one packet could make the buffer grow for ever.
	maxUnacked = 1 << 20
	// keptCapacity is the largest array that an empty buffer keeps for later writes.
	keptCapacity = 2 << 10
)

// A sendBuffer keeps a stream's bytes until they are acknowledged.
// The stream's end counts as one more position after its last byte, so that it is lost and acknowledged as they are.
type sendBuffer struct {
	data []byte // from base
	held int    // the size of data's whole array
	// All before base is acknowledged, all before next has been sent, and size bytes have been written.
	base, next, size uint64
	fin              bool
	// These lie between base and next, and share no position.
	acked, lost spans
}

func (b *sendBuffer) write(p []byte) {
	moves := len(b.data)+len(p) > cap(b.data)
	if b.data = append(b.data, p...); moves {
		b.held = cap(b.data)
	}
	b.size += uint64(len(p))
}

// sent returns how many bytes have been sent at least once.
func (b *sendBuffer) sent() uint64 { return min(b.next, b.size) }

// done reports whether the end, and all before it, is acknowledged.
func (b *sendBuffer) done() bool { return b.base > b.size }

// due returns the positions to send next, if flow control allows bytes up to limit. It is empty if there are none.
func (b *sendBuffer) due(limit uint64) span {
	if len(b.lost) > 0 {
		return b.lost[0]
	}
	hi := min(b.size, limit, b.base+maxUnacked)
	if b.fin && hi == b.size {
		hi++
	}
	return span{b.next, max(hi, b.next)}
}

// take marks the start of a span that is due as sent. It returns that part, and its bytes, which are at most room.
func (b *sendBuffer) take(s span, room int) (_ span, data []byte, fin bool) {
	if most := s.lo + uint64(room); most < min(s.hi, b.size) {
		s.hi = most
	}
	b.lost.remove(s)
	b.next = max(b.next, s.hi)
	return s, b.data[s.lo-b.base : min(s.hi, b.size)-b.base], s.hi > b.size
}

// lose makes what is not acknowledged of s due again.
func (b *sendBuffer) lose(s span) {
	b.lost.add(span{max(s.lo, b.base), s.hi})
	for i := b.acked.above(s.lo); i < len(b.acked) && b.acked[i].lo < s.hi; i++ {
		b.lost.remove(b.acked[i])
	}
}

func (b *sendBuffer) ack(s span) {
	b.lost.remove(s)
	first := span{max(s.lo, b.base), s.hi}
	if len(b.acked) > 0 || s.lo != b.base { // the usual acknowledgement, which is in order, needs no list
		if b.acked.add(first); len(b.acked) == 0 || b.acked[0].lo > b.base {
			return
		}
		first = b.acked[0]
		b.acked.remove(first)
	}
	switch b.base = first.hi; {
	case b.base < b.size:
		b.data = b.data[first.size():]
	case b.held <= keptCapacity:
		b.data = b.data[:0]
	default:
		b.data, b.held = nil, 0
	}
}

func (b *sendBuffer) memory() int { return b.held + 16*(cap(b.acked)+cap(b.lost)) }
