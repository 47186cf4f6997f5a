package gateway

import "sync/atomic"

const (
	// A window closes in at a queue of onset, and then holds it at aim. Both are shares of fullQueue.
	onset, aim = 0.8, 0.5
	// It starts at firstShare of the open requests, and never has fewer places than leastWindow:
	// a queue that so few answers do not cure has another cause.
	firstShare, leastWindow = 0.9, 64
	// For the same reason it keeps at least leastShare of the places that it started with.
	leastShare = 1.0 / 3
	// For each 1 by which the queue is over its aim, the window is smaller by squeeze at once, and by drift more in each tick.
	squeeze, drift = 0.25, 0.003
	// After calmTicks with no queue the window grows by a further drift in each tick, and it ends once half of it is unused.
	calmTicks = 30
	// A link that a queue has ended is back within lateTicks of that queue's end.
	lateTicks = 200
)

// A window bounds the open requests while there is a queue in the gateway's own network. It refuses nothing, since a refusal
// would cost the packets that the gateway lacks. Its places are credit that the relays spend (limits.go).
//
// Most packets are the chunks of open answers, so a bound on those is a bound on packets, and it acts at once. The relays'
// admission acts seconds later, since it has let most questions in when they were prepared. By then the queue is
// so long that kernels send every packet twice. journal/credit-and-pairs.md has the measurements.
type window struct {
	places atomic.Int64 // 0 while there is no bound
	lately atomic.Int64 // ticks for which the last queue still counts as recent

	// Only step uses these.
	size     float64 // at which the queue has been at its aim
	least    float64
	unqueued int // ticks in a row
}

func (w *window) queuedLately() bool { return w.lately.Load() > 0 }

// step ends a tick, and returns the places.
func (w *window) step(queue float64, open int64) int64 {
	if w.lately.Add(-1); queue >= onset {
		w.lately.Store(lateTicks)
	}
	if w.unqueued++; queue > 0 {
		w.unqueued = 0
	}
	switch {
	case w.size == 0 && queue < onset, w.unqueued >= calmTicks && 2*open <= w.places.Load():
		w.size = 0
		w.places.Store(0)
		return 0
	case w.size == 0:
		w.size = firstShare * float64(open)
		w.least = max(leastShare*w.size, leastWindow)
	case queue < aim:
		// Places that nobody uses show nothing of the capacity.
		w.size = min(w.size*(1+drift*(aim-queue+float64(max(w.unqueued-calmTicks, 0)))), max(w.size, 2*float64(open)))
	case open <= w.places.Load()*11/10: // Above that, the last cut has yet to show.
		w.size *= 1 - drift*min(queue-aim, 2)
	}
	w.size = max(w.size, w.least)
	w.places.Store(int64(max(w.size/(1+squeeze*(queue-aim)), w.least)))
	return w.places.Load()
}
