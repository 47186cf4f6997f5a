package front

import (
	"net/netip"
	"time"
)

const (
	// fullSize is the least that QUIC allows as a path's largest datagram. A sender that fills one has more to send.
	fullSize = 1200
	// A train is held until it has maxTrain datagrams, or for trainTime, which is well within the 25 ms that
	// QUIC allows an acknowledgement to wait.
	maxTrain  = 10
	trainTime = 8 * time.Millisecond
)

// A datagram is one that has been received.
type datagram struct {
	from      netip.AddrPort
	data, oob []byte
}

// These are bits of a datagram's first byte. Only the packets of a new connection have long headers.
const longHeader, packetType, zeroRTT = 0x80, 0x30, 0x10

func (d *datagram) isLong() bool { return len(d.data) > 0 && d.data[0]&longHeader != 0 }

// hasFollower reports whether d is a full datagram of a request. One of a handshake is padded, and so tells nothing.
func (d *datagram) hasFollower() bool {
	return len(d.data) >= fullSize && (!d.isLong() || d.data[0]&packetType == zeroRTT)
}

// trains gathers each phone's datagrams of an upload, as a network card's receive offload does.
//
// A phone's link delivers them about a millisecond apart. Alone, each would wake three goroutines, and every second
// one would be acknowledged. A request ends with a short datagram, which lets its train go at once.
//
// It keeps each sender's order. It has no clock and no lock.
type trains struct {
	held  map[netip.AddrPort]*train
	order []*train // oldest first, with some that have gone
	ready []*datagram
	taken int // of ready
}

type train struct {
	datagrams []*datagram // none once it has gone
	due       time.Time
	room      [maxTrain]*datagram
}

func (t *trains) add(d *datagram, now time.Time) {
	held := t.held[d.from]
	switch {
	case held == nil && !d.hasFollower():
		t.ready = append(t.ready, d)
		return
	case held == nil:
		held = t.begin(d.from, now)
	}
	held.datagrams = append(held.datagrams, d)
	if !d.hasFollower() || len(held.datagrams) == maxTrain {
		t.release(held)
	}
}

func (t *trains) begin(from netip.AddrPort, now time.Time) *train {
	if t.held == nil {
		t.held = map[netip.AddrPort]*train{}
	}
	held := &train{due: now.Add(trainTime)}
	held.datagrams = held.room[:0]
	t.held[from] = held
	t.order = append(t.order, held)
	return held
}

func (t *trains) release(held *train) {
	delete(t.held, held.datagrams[0].from)
	t.ready = append(t.ready, held.datagrams...)
	held.datagrams = nil
}

// expire lets go of the trains that are due. It returns when the next is, or the zero time if none is held.
func (t *trains) expire(now time.Time) time.Time {
	for ; len(t.order) > 0; t.order = t.order[1:] {
		switch oldest := t.order[0]; {
		case oldest.datagrams == nil:
		case oldest.due.After(now):
			return oldest.due
		default:
			t.release(oldest)
		}
	}
	return time.Time{}
}

// next returns a datagram that may be passed on, or nil.
func (t *trains) next() *datagram {
	if t.taken == len(t.ready) {
		t.ready = t.ready[:0]
		t.taken = 0
		return nil
	}
	t.taken++
	return t.ready[t.taken-1]
}
