package admit

import (
	"sync/atomic"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// An overload is lasting once the book is full. Callers that state no priority cannot be booked, since they cannot say that they have waited.
	// For them it is lasting once the refusals, for each that passes, have been over deep for lastsAfter ticks.
	// Either way it lasts until they fall below shallow.
	deep, shallow = 0.75, 0.4
	lastsAfter    = 200
	// Fewer refusals a second than leastCrowd cost little to wait out, and may be a busy neighbour's doing.
	leastCrowd = 2 * leastRate

	// An overload is a flood once the refusals, for each that passes, have been over flooding for floodsAfter ticks.
	// A handshake for each would then take over a tenth of the CPU. A machine that stalls for moments refuses far fewer.
	flooding, floodsAfter = 2, 80
)

// A depth counts the ticks of a deep overload, up to lastsAfter.
type depth int

// step ends a tick, given how much is refused and how much passes in a second.
func (d *depth) step(refusals, passes float64) {
	switch share := refusals / max(passes, leastRate); {
	case share > deep && refusals > leastCrowd:
		*d = min(*d+1, lastsAfter)
	case share < shallow:
		*d = 0
	}
}

func (d *depth) lasting() bool { return *d == lastsAfter }

// counters count verdicts on new work by its priority, and counts is a reading of them.
type (
	counters [refusal.Begun]atomic.Int64
	counts   [refusal.Begun]float64
)

// take reads the counters and resets them.
func (c *counters) take() (n counts) {
	for p := range c {
		n[p] = float64(c[p].Swap(0))
	}
	return n
}

func (c counts) sum() (n float64) {
	for _, each := range c {
		n += each
	}
	return n
}

// A severity says whether an overload is lasting or a flood, from all of a Gate's verdicts on new work together. The valve and
// the limit on handshakes take turns to refuse, so each alone sees lulls, and phones that were then told to wait would gather.
// A brief or mild overload is best waited out, and a lasting one is only prolonged by more questions that wait.
type severity struct {
	lasting, flood  atomic.Bool
	hopeless        atomic.Bool // new callers should give up. This ends as soon as most get in, and the others some time later
	passed, refused counters    // in this tick
	book            book

	// Only step uses these.
	passRate, refuseRate float64 // a second, lately
	depth                depth
	left                 int // ticks for which the overload still counts as lasting
	flooded, floodLeft   int // ticks toward a flood, and for which it still counts as one
}

// step ends a tick.
func (s *severity) step() {
	passed, refused := s.passed.take(), s.refused.take()
	lost := refused[refusal.Unstated]
	if s.left > 0 {
		lost = refused.sum() // Until then, the others will come back and be served.
	}
	s.book.step(passed, refused, s.hopeless.Load())
	s.passRate += (passed.sum()/tick.Seconds() - s.passRate) * 2 / window
	s.refuseRate += (lost/tick.Seconds() - s.refuseRate) * 2 / window
	s.depth.step(s.refuseRate, s.passRate)
	goesOn := s.depth.lasting() || s.left > 0 && s.depth > 0
	if s.left = max(s.left-1, 0); s.book.full() || goesOn && !s.book.draining() {
		s.left = calm
	}
	s.lasting.Store(s.left > 0)
	s.hopeless.Store(s.left == calm)
	s.floodLeft = max(s.floodLeft-1, 0)
	switch share := s.refuseRate / max(s.passRate, leastRate); {
	case share > flooding:
		if s.flooded++; s.flooded >= floodsAfter {
			s.floodLeft = calm
		}
	case share < deep && s.floodLeft == 0:
		s.flooded = 0
	}
	s.flood.Store(s.floodLeft > 0)
}
