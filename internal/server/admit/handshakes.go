package admit

import (
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// handshakeWait is the longest that a QUIC hello may have waited for a loop that is not keeping up. A phone that hears
	// nothing for 25 ms starts a second handshake over TCP, so a longer queue would double the work.
	handshakeWait = 15 * time.Millisecond
	// The limit engages after lagTicks in a row with such a wait. It must be quick: at 100 ms phones hedge, and at a second
	// every open answer resumes, so that a loop stays behind for seconds though it admits nothing.
	lagTicks = 2
	// At most maxExcuse of a wait is put down to the machine, since phones hedge soon after that.
	maxExcuse = 150 * time.Millisecond
	// A phone that has waited for room may meet waitingFactor times that wait, and half as many again pass with it.
	waitingFactor = 3
	// Once one of those has been refused, only they pass for so many ticks.
	reservedTicks = 4
	// Most of a question's work comes seconds after its hello, so a short queue alone would let in far too many.
	// Only headroom times the usual number pass, which is their mean over usualTicks.
	headroom, usualTicks = 1.25, 200
	// That counts as at least leastUsual, about half of what one core carries, since an idle spell says nothing of capacity.
	leastUsual = 20
	// Once that alone has refused for slackTicks, the usual number grows by usualGrowth in each tick.
	slackTicks, usualGrowth = 20, 1.015
)

// A handshakeLimit gives new QUIC connections only the CPU that open ones leave. Once the loops have lagged for lagTicks,
// it refuses each hello that has waited over handshakeWait. Refusing is quick, so that holds the queue
// where the loops are never idle and answers hardly wait.
type handshakeLimit struct {
	engaged             atomic.Bool
	allowed             atomic.Int64 // in each tick
	passed, late, extra atomic.Int64 // in this tick. The last two were refused
	reserved            atomic.Int64 // ticks that are left of reservedTicks
	excuse              atomic.Int64 // how much of a wait is put down to the machine

	// Only step uses these.
	run, slack, ticks int // run is toward engaging, or toward letting go
	usual             float64
	turn              time.Duration
}

// leastPerTick always pass, however long they have waited.
const leastPerTick = int64(leastRate*tick/time.Second) + 1

// refuses judges a hello that is new work.
func (h *handshakeLimit) refuses(p refusal.Priority, waited time.Duration) bool {
	longest, allowed := handshakeWait+time.Duration(h.excuse.Load()), h.allowed.Load()
	if p == refusal.Waiting {
		longest, allowed = waitingFactor*longest, allowed+allowed/2
	}
	switch passed := h.passed.Load(); {
	case !h.engaged.Load() || passed < leastPerTick:
		h.passed.Add(1)
		return false
	case waited > longest:
		h.late.Add(1)
	case passed >= allowed || p != refusal.Waiting && h.reserved.Load() > 0:
		h.extra.Add(1)
	default:
		h.passed.Add(1)
		return false
	}
	if p == refusal.Waiting {
		h.reserved.Store(reservedTicks)
	}
	return true
}

// discount takes how long the process has lately waited for its turn, and returns a lag less the part that this explains.
// On cores that others keep busy, every hello waits like that however few come, and refusing them would cure nothing.
func (h *handshakeLimit) discount(lag, turn time.Duration) time.Duration {
	h.turn += (min(turn, maxExcuse) - h.turn) / window
	excuse := min(2*h.turn, maxExcuse)
	h.excuse.Store(int64(excuse))
	return max(lag-excuse, 0)
}

// exempt counts a hello that passes unjudged.
func (h *handshakeLimit) exempt() { h.passed.Add(1) }

// step ends a tick, at which the loops have the given lag.
func (h *handshakeLimit) step(lag time.Duration) {
	passed, late, extra, engaged := h.passed.Swap(0), h.late.Swap(0), h.extra.Swap(0), h.engaged.Load()
	h.reserved.Add(-1)
	h.ticks = min(h.ticks+1, usualTicks)
	h.usual += (float64(passed) - h.usual) / float64(h.ticks)
	if h.slack++; late > 0 || extra == 0 {
		h.slack = 0
	} else if h.slack > slackTicks {
		h.usual *= usualGrowth
	}
	h.usual = max(h.usual, leastUsual)
	h.allowed.Store(int64(h.usual*headroom) + leastPerTick)
	// A loop that is nearly full lags now and then, so a few refusals are no reason to go on refusing.
	if h.run++; engaged && (late+extra > passed || lag > starvedDelay) || !engaged && lag <= handshakeWait {
		h.run = 0
	}
	if engaged && h.run == calm/2 || !engaged && h.run == lagTicks {
		h.engaged.Store(!engaged)
		h.run = 0
	}
}
