package quic

import "slices"

// maxReceivedSpans bounds the ranges of packet numbers that are remembered.
const maxReceivedSpans = 32

// receivedPackets holds the numbers that have come in one space, and says when to acknowledge them.
type receivedPackets struct {
	numbers spans
	// floor is the least number that is not too old to tell from a copy.
	floor     uint64
	largestAt Time
	// owed counts the packets that await an acknowledgement. If there are any, it is due at due.
	owed int
	due  Time
	// news says that the peer must be told at the next chance, as of a missing packet.
	news bool
	// hastened, if it is not zero, replaces Config.AckEvery. It doubles each time that it is reached.
	hastened int
}

func (r *receivedPackets) next() uint64 {
	if len(r.numbers) == 0 {
		return 0
	}
	return r.numbers[len(r.numbers)-1].hi
}

func (r *receivedPackets) isNew(n uint64) bool {
	return n >= r.next() || n >= r.floor && !r.numbers.contains(n)
}

// add takes note of a new number, and reports whether it was the next in order.
func (r *receivedPackets) add(n uint64, now Time) (inOrder bool) {
	expected := r.next()
	if n >= expected {
		r.largestAt = now
	}
	if r.numbers.add(span{n, n + 1}); len(r.numbers) > maxReceivedSpans {
		r.floor = r.numbers[0].hi
		r.numbers = slices.Delete(r.numbers, 0, 1)
	}
	r.news = r.news || n > expected
	return n == expected
}

// repeat has the next packet carry an acknowledgement, in case the last was lost.
func (r *receivedPackets) repeat() { r.news = len(r.numbers) > 0 }

// owe counts a packet that must be acknowledged by the given time.
func (r *receivedPackets) owe(by Time) {
	if r.owed++; r.owed == 1 || by < r.due {
		r.due = by
	}
}

// ExpectUpload says that the peer has more to send than its first window. It will wait a round trip for that to open,
// and then for whatever the first acknowledgements wait for. So those come after 2, 4 and 8 packets.
func (c *Conn) ExpectUpload() { c.app.received.hastened = 2 }

// enough reports whether one more packet makes an acknowledgement due, where usually that takes so many.
func (r *receivedPackets) enough(usually int) bool {
	if r.hastened == 0 || r.hastened >= usually {
		return r.owed+1 >= usually
	}
	if r.owed+1 < r.hastened {
		return false
	}
	r.hastened *= 2
	return true
}

func (r *receivedPackets) deadline() Time {
	if r.owed == 0 {
		return Never
	}
	return r.due
}
