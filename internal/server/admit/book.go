package admit

import (
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// A question is refused at firstTries relays before it waits.
	firstTries = 2
	// shortWait is the seconds for which a caller that has no place is asked to stay away.
	shortWait = 1
	// A backlog stands while callers are refused, and new ones ask for over standingShare of the rate. Otherwise it
	// is draining, and the time for which it has stood is forgotten drainSpeed times as fast.
	standingShare, drainSpeed = 0.9, 5
	// Callers that get no place count as waiting for briefCalm ticks after a refusal, or for calm ones once the book has closed.
	briefCalm = 10
	// Places go by the most that was lately admitted, which fades over capacityFades, so that a stall does not lengthen the waits.
	// Near a full load the rate is the capacity, so it then fades over steadyFades.
	capacityFades, steadyFades = 20 * time.Second, 3 * time.Second
	// A book closes once its backlog has stood for longestBurst. It is full at mostBacklog, which is about a question's patience,
	// or at lastingBacklog after half of that time. No place is later than lastPlace, which leaves a question time for more tries.
	longestBurst                           = 10 * time.Second
	mostBacklog, lastingBacklog, lastPlace = 27 * time.Second, 15 * time.Second, 23 * time.Second
)

// A book gives each refused question the next time that has room for it. It keeps nothing about any one.
type book struct {
	backlog time.Duration // until the last place that was given
	stood   time.Duration
	// asked counts the first contacts in this tick, and demand is their recent number a second.
	asked, demand float64
	capacity      float64 // a second
	strained      int     // ticks for which the last refusal still counts as recent
}

// closed reports whether the overload is more than a burst, so that a new question should give up.
func (b *book) closed() bool {
	return b.stood >= longestBurst || b.backlog >= mostBacklog || b.stood >= longestBurst/2 && b.backlog >= lastingBacklog
}

// admit counts a caller that was let in.
func (b *book) admit(p refusal.Priority) {
	if p != refusal.Waiting {
		b.asked++
	}
}

// refuse returns for how many seconds a caller should stay away.
func (b *book) refuse(p refusal.Priority) (wait int) {
	if p == refusal.New || p == refusal.Unstated {
		b.asked, b.strained = b.asked+1.0/firstTries, calm
	}
	if p != refusal.Waiting && b.closed() {
		return refusal.MaxWait
	}
	if p == refusal.New || p == refusal.Waiting {
		b.backlog = min(b.backlog+time.Duration(float64(time.Second)/b.capacity/firstTries), mostBacklog)
	}
	switch {
	case p != refusal.New: // One that has had its place goes ahead of those that have theirs later, and the others get none.
		return shortWait
	case b.backlog <= refusal.BriefWait:
		return 0
	}
	return max(int(min(b.backlog, lastPlace)/time.Second), shortWait)
}

// step ends a tick, at a server that admits so many a second at that load. While its rate is recovering, a backlog gets no older.
func (b *book) step(rate, load float64, recovering bool) {
	fades := capacityFades
	if load > halfLoad && load < 2 {
		fades = steadyFades
	}
	b.capacity = max(rate, b.capacity*(1-ratio(Tick, fades)))
	b.demand += (b.asked/Tick.Seconds() - b.demand) / loadTicks
	switch waiting := b.backlog > 0 || b.strained > calm-briefCalm || b.strained > 0 && b.closed(); {
	case !waiting || b.demand <= standingShare*rate:
		b.stood = max(b.stood-drainSpeed*Tick, 0)
	case !recovering:
		b.stood = min(b.stood+Tick, 2*longestBurst)
	}
	b.asked, b.strained, b.backlog = 0, max(b.strained-1, 0), max(b.backlog-Tick, 0)
}
