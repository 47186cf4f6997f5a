package datagram

import (
	"errors"
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// grace is how late a piece may be. It is just under a step of the pace's grid, so the gateway
	// asks at the tick after the one that should have had the piece.
	grace = 8 * time.Millisecond
	// A request for a piece that is only late costs four packets, and enough of them make a node fall back to the link.
	// So each adds graceStep and 1/graceGrowth to the grace, up to maxExtraGrace, and needlessEvery pieces that needed no request take it off again.
	graceStep     = time.Millisecond
	graceGrowth   = 16
	maxExtraGrace = time.Second
	needlessEvery = 250
	// Loss takes pieces one by one. If over leastBurst, and over one in burstShare of the responses, are late at once with no gap,
	// something has stalled. Those all get burstWait more, which a phone's patience still covers.
	leastBurst, burstShare = 8, 50
	burstWait              = 100 * time.Millisecond
	// firstRetry is the wait before a second request, and doubles with each. The link loses no
	// request, but a node that was itself late had nothing to send for the first.
	firstRetry = 18 * time.Millisecond
	// maxEarly bounds the pieces that wait behind a gap. A node that obeys the link's window stays far below it.
	maxEarly      = 4 << 20
	earlyOverhead = 1 << 10 // also bounds their number

	never = time.Duration(math.MaxInt64)
)

// ErrOverrun says that too much of a stream has come behind a gap. The gateway should reset the stream.
var ErrOverrun = errors.New("datagram: too much has come behind a missing piece")

// A Response is the gateway's state of one stream's response. It must not move once a Receiver has seen it.
// The zero Response expects a response's first byte.
type Response[T any] struct {
	// Owner is the caller's, to find the stream when a piece is overdue.
	Owner T

	have      uint32  // how much has been delivered
	place     int32   // one more than its index in the Receiver, or zero
	earlySize int32   // what early counts against maxEarly
	asked     uint8   // requests since bytes were last delivered
	putOff    bool    // it has had its burstWait since then
	ended     bool    // the last piece has been delivered, or Forget was called
	early     []Piece // those that start after have, by offset, each with its own copy of the data
}

// A Receiver puts the pieces of responses in order, and finds those that are missing. A gateway has one for each loop,
// for all its links. The zero Receiver is ready for use.
type Receiver[T any] struct {
	// due says when to ask for more of each open response. A tick scans it all, which is cheaper than a timer for each chunk.
	due     []time.Duration
	open    []*Response[T]
	overdue []int // only Overdue uses it
	// extraGrace follows how late datagrams have been.
	extraGrace time.Duration
}

// NoteDatagram comes before Take, for a piece that a datagram has brought. It reports whether that was asked for and only late.
func (r *Receiver[T]) NoteDatagram(s *Response[T], p Piece) (late bool) {
	step := graceStep + r.extraGrace/graceGrowth
	if late = s.asked > 0 && s.distance(p) == 0 || s.distance(p) < 0; late {
		r.extraGrace = min(r.extraGrace+step, maxExtraGrace)
	} else {
		r.extraGrace = max(r.extraGrace-step/needlessEvery, 0)
	}
	return late
}

// Count takes note of an ordinary data frame, which the caller delivers itself. A node sends those only before a stream's first piece.
// The gateway calls Count for every stream of a node that has offered datagrams.
func (r *Receiver[T]) Count(s *Response[T], size int, last bool, now time.Duration) {
	s.have += uint32(size)
	if last {
		r.Forget(s)
	} else if !s.ended {
		s.asked, s.putOff = 0, false
		r.expect(s, now+timing.NodeHeartbeat+grace+r.extraGrace)
	}
}

// Take takes a piece from a datagram or a FramePiece. It calls deliver with each stretch that is now in order, which may be none or
// several. No byte is delivered twice. deliver may call Forget.
func (r *Receiver[T]) Take(s *Response[T], p Piece, now time.Duration, deliver func(data []byte, last bool)) error {
	if s.ended {
		return nil
	}
	if s.distance(p) > 0 {
		if len(s.early) == 0 {
			// The missing piece may only be waiting in the socket, so Overdue decides.
			s.asked = 0
			r.expect(s, now)
		}
		return s.keepEarly(p)
	}
	r.advance(s, p, now, deliver)
	for len(s.early) > 0 && s.distance(s.early[0]) <= 0 {
		p = s.early[0]
		s.early[0], s.early = Piece{}, s.early[1:]
		s.earlySize -= int32(len(p.Data) + earlyOverhead)
		r.advance(s, p, now, deliver)
	}
	return nil
}

// advance delivers what is new in a piece that leaves no gap.
func (r *Receiver[T]) advance(s *Response[T], p Piece, now time.Duration, deliver func([]byte, bool)) {
	old := -s.distance(p)
	if old > len(p.Data) || old == len(p.Data) && !p.Last {
		return
	}
	s.have, s.asked, s.putOff = p.Offset+uint32(len(p.Data)), 0, false
	switch {
	case p.Last:
		r.Forget(s)
	case len(s.early) > 0:
		r.expect(s, now)
	default:
		r.expect(s, now+p.Next+grace+r.extraGrace)
	}
	deliver(p.Data[old:], p.Last)
}

// distance returns how far after the delivered bytes p starts.
func (s *Response[T]) distance(p Piece) int { return int(int32(p.Offset - s.have)) }

func (s *Response[T]) keepEarly(p Piece) error {
	i, found := slices.BinarySearchFunc(s.early, p, func(a, b Piece) int { return s.distance(a) - s.distance(b) })
	if found {
		return nil
	}
	size := int(s.earlySize) + len(p.Data) + earlyOverhead
	if size > maxEarly {
		return ErrOverrun
	}
	p.Data = slices.Clone(p.Data)
	s.early, s.earlySize = slices.Insert(s.early, i, p), int32(size)
	return nil
}

func (r *Receiver[T]) expect(s *Response[T], at time.Duration) {
	if s.place == 0 {
		r.due, r.open = append(r.due, at), append(r.open, s)
		s.place = int32(len(r.open))
	}
	r.due[s.place-1] = at
}

// Forget drops a response whose stream has been reset or lost. It does nothing to one that has ended.
func (r *Receiver[T]) Forget(s *Response[T]) {
	if s.place > 0 {
		i, last := s.place-1, len(r.open)-1
		r.due[i], r.open[i] = r.due[last], r.open[last]
		r.open[i].place = s.place
		r.open[last] = nil
		r.due, r.open = r.due[:last], r.open[:last]
	}
	s.place, s.ended, s.early = 0, true, nil
}

// Len returns how many responses expect more. While there are none, only probes arrive.
func (r *Receiver[T]) Len() int { return len(r.open) }

// Overdue calls ask for each response that lacks a piece, and ask sends a FrameResend. It must not call the Receiver.
// The gateway calls Overdue at each tick, after it has emptied its socket.
func (r *Receiver[T]) Overdue(now time.Duration, ask func(owner T, missing Range)) {
	r.overdue = r.overdue[:0]
	late := 0
	for i, due := range r.due {
		if due <= now {
			if r.overdue = append(r.overdue, i); r.open[i].newlyLate() {
				late++
			}
		}
	}
	for _, i := range r.overdue {
		s := r.open[i]
		if late > max(leastBurst, len(r.open)/burstShare) && s.newlyLate() {
			r.due[i], s.putOff = now+burstWait, true
			continue
		}
		// With no gap, only the next piece is asked for. A request that waits in a queue would bring all that has left meanwhile.
		missing := Range{Offset: s.have, Length: 1}
		if len(s.early) > 0 {
			missing.Length = s.early[0].Offset - s.have
		}
		if wait := (firstRetry + r.extraGrace) << s.asked; wait < Keep {
			r.due[i] = now + wait
			s.asked++
		} else {
			r.due[i] = never // The node has dropped the piece, or waits for credit. A phone that hears nothing resumes.
		}
		ask(s.Owner, missing)
	}
}

func (s *Response[T]) newlyLate() bool { return s.asked == 0 && !s.putOff && len(s.early) == 0 }
