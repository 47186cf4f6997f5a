package gateway

import "sync/atomic"

const (
	// A window closes in at a queue of onset, and then holds it at aim. Both are shares of fullQueue.
	onset, aim = 0.8, 0.5
	// It starts at firstShare of the open requests, and never has fewer places than leastWindow:
	// a queue that so few answers do not cure has another cause.
	firstShare, leastWindow = 0.9, 64
	// For each 1 by which the queue is over its aim, the window is smaller by squeeze at once, and by drift more in each tick.
	squeeze, drift = 0.25, 0.003
	// After calmTicks with no queue the window grows by a further drift in each tick, and after as many with no refusal it ends.
	calmTicks = 30
	// The share of questions that are refused is averaged over shareTicks.
	shareTicks = 20
	// A link that a queue has ended is back within lateTicks of that queue's end.
	lateTicks = 200
)

// A window bounds the open requests while there is a queue in the gateway's own network.
//
// Most packets are the chunks of open answers, so a bound on those is a bound on packets, and it acts at once. The relays'
// admission acts seconds later, since it has let most questions in when they were prepared. By then the queue is
// so long that kernels send every packet twice. journal/sittings.md has the measurements.
type window struct {
	places         atomic.Int64 // 0 while there is no bound
	asked, refused atomic.Int64 // in this tick
	lately         atomic.Int64 // ticks for which the last queue still counts as recent

	// Only step uses these.
	size                float64 // at which the queue has been at its aim
	questions, refusals float64 // lately, in a tick
	unqueued, unrefused int     // ticks in a row
}

// admits reports whether there is a place for a question, which is one of so many open requests.
func (w *window) admits(open int64) bool {
	places := w.places.Load()
	if places == 0 {
		return true
	}
	if w.asked.Add(1); open > places {
		w.refused.Add(1)
	}
	return open <= places
}

func (w *window) queuedLately() bool { return w.lately.Load() > 0 }

// step ends a tick. It returns the load for the relays, which is over 1 while questions are refused, since a relay refuses them at less cost.
func (w *window) step(queue float64, open int64) (load float64) {
	asked, refused := w.asked.Swap(0), w.refused.Swap(0)
	w.questions += (float64(asked) - w.questions) / shareTicks
	w.refusals += (float64(refused) - w.refusals) / shareTicks
	if w.lately.Add(-1); queue >= onset {
		w.lately.Store(lateTicks)
	}
	if w.unqueued++; queue > 0 {
		w.unqueued = 0
	}
	if w.unrefused++; refused > 0 || queue >= onset {
		w.unrefused = 0
	}
	switch {
	case w.size == 0 && queue < onset, w.unrefused >= calmTicks:
		w.size = 0
		w.places.Store(0)
		return queue
	case w.size == 0:
		w.size = firstShare * float64(open)
	case queue < aim:
		w.size *= 1 + drift*(aim-queue+float64(max(w.unqueued-calmTicks, 0)))
	case open <= w.places.Load()*11/10: // Above that, the last cut has yet to show.
		w.size *= 1 - drift*min(queue-aim, 2)
	}
	w.size = max(w.size, leastWindow)
	w.places.Store(int64(max(w.size/(1+squeeze*(queue-aim)), leastWindow)))
	if w.refusals < w.questions/20 || w.questions == 0 {
		return queue
	}
	return max(queue, 1+w.refusals/w.questions)
}
