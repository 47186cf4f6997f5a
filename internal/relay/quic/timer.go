package quic

import (
	"math"
	"time"
)

// A Time is nanoseconds since any start that the endpoint's owner likes. It is not negative, and never goes back.
type Time int64

// Never is later than any other Time.
const Never Time = math.MaxInt64

// TimerSlack is how late an owner may call Flush.
const TimerSlack = 2 * time.Millisecond

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// A Timer calls Fire inside [Endpoint.Flush]. It must not be copied once it has been set.
type Timer struct {
	Fire func()

	due   Time
	place int // in the heap, plus one; 0 if it is not there
}

// SetTimer makes t fire at the given time and no other. A time that has come means the next turn.
func (e *Endpoint) SetTimer(t *Timer, at Time) {
	was := t.due
	switch t.due = max(at, e.now+1); {
	case t.place == 0:
		e.timers = append(e.timers, timerEntry{})
		e.timers.settle(len(e.timers)-1, timerEntry{t.due, t})
	case t.due < was && t.due < e.timers[t.place-1].key:
		e.timers.settle(t.place-1, timerEntry{t.due, t})
	}
}

// StopTimer keeps t from firing, if it is set.
func (e *Endpoint) StopTimer(t *Timer) {
	if t.place == 0 {
		return
	}
	gap, n := t.place-1, len(e.timers)-1
	last := e.timers[n]
	e.timers[n], t.place = timerEntry{}, 0
	if e.timers = e.timers[:n]; gap < n {
		e.timers.settle(gap, last)
	}
}

func (e *Endpoint) fireTimers() {
	for e.timers.next() <= e.now {
		t := e.timers[0].timer
		e.StopTimer(t)
		t.Fire()
	}
}

// A timerHeap is a heap in which each entry has heapWidth children. Their keys fill one line of the cache, so ordering them
// reads no connection's memory. With container/heap that took 3% of a relay's CPU.
type timerHeap []timerEntry

const heapWidth = 4

type timerEntry struct {
	// key is at most the timer's due. So putting a timer off, which is the usual change, costs one store.
	key   Time
	timer *Timer
}

// next brings the earliest timer to the top, and returns when it is due.
func (h timerHeap) next() Time {
	for len(h) > 0 {
		t := h[0].timer
		if h[0].key == t.due {
			return t.due
		}
		h.settle(0, timerEntry{t.due, t})
	}
	return Never
}

// settle fills the gap at index i with entry, which it moves up or down to its place.
func (h timerHeap) settle(i int, entry timerEntry) {
	for parent := (i - 1) / heapWidth; i > 0 && entry.key < h[parent].key; parent = (i - 1) / heapWidth {
		h.put(i, h[parent])
		i = parent
	}
	for first := i*heapWidth + 1; first < len(h); first = i*heapWidth + 1 {
		least := first
		for child := first + 1; child < min(first+heapWidth, len(h)); child++ {
			if h[child].key < h[least].key {
				least = child
			}
		}
		if entry.key <= h[least].key {
			break
		}
		h.put(i, h[least])
		i = least
	}
	h.put(i, entry)
}

func (h timerHeap) put(i int, entry timerEntry) { h[i], entry.timer.place = entry, i+1 }
