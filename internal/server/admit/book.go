package admit

import (
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// The book is full at longestWait, which is about what a question with no deadline has the patience for.
	// Once it has grown for longer than a burst lasts, it is full at lastingWait, so that nobody is let in with too little time.
	longestWait, lastingWait = 27 * time.Second, 15 * time.Second
	longestBurst             = 5 * time.Second
	// No place is later than lastPlace. That leaves a question time for more tries.
	lastPlace = 23 * time.Second
	// A server that was idle does not yet know its capacity, so the wait grows by at most steepest seconds in a second.
	steepest = 6
	// A question is refused firstTries times, at different relays, before it waits.
	firstTries = 2
	// An answer costs about as much as refusalsPerAnswer, so the capacity is greater once a burst has ended.
	refusalsPerAnswer = 50
	// The rate of admissions is averaged over rateMemory. Its peak fades over capacityFades, so that a stall does not lengthen the waits.
	rateMemory, capacityFades = 2 * time.Second, 20 * time.Second
)

// A book gives each refused question the next second that has room for it. It counts questions, and keeps nothing about any one.
// A place that nobody comes back for is not lost: the valve gives it to a new question.
type book struct {
	wait atomic.Int64 // for the next place

	// Only step uses these.
	booked             float64       // places that lie ahead
	age                time.Duration // since there were none
	admitted, deferred float64       // new questions a second that lately got in at once, and that did not
	recent             float64       // questions admitted in a second
	capacity           float64       // the best of that, lately
}

// step ends a tick, given what passed and what was refused in it. closed says that new questions were told to give up.
func (b *book) step(passed, refused counts, closed bool) {
	came := refused[refusal.New] / firstTries
	b.admitted += (passed[refusal.New]/tick.Seconds() - b.admitted) * 2 / window
	b.deferred += (came/tick.Seconds() - b.deferred) * 2 / window
	b.recent += (passed.sum() - passed[refusal.Spare] + refused[refusal.New]/refusalsPerAnswer - b.recent*tick.Seconds()) / rateMemory.Seconds()
	b.capacity = max(b.capacity*(1-tick.Seconds()/capacityFades.Seconds()), b.recent, leastCrowd)
	if !closed {
		b.booked += came + refused[refusal.Waiting] // One that came back in vain takes a second place.
	}
	b.age += tick
	if b.booked -= b.capacity * tick.Seconds(); b.booked <= 0 {
		b.booked, b.age = 0, 0
	}
	wait := min(time.Duration(b.booked/b.capacity*float64(time.Second)), steepest*b.age)
	if b.admitted > 2*b.deferred {
		wait = 0 // Most get in at once, so those that were booked are not coming back.
	}
	b.wait.Store(int64(wait))
}

// place returns in how many seconds a question that is refused now should come back.
func (b *book) place() int {
	return max(int(min(time.Duration(b.wait.Load()), lastPlace)/time.Second), briefWait)
}

// draining reports whether new questions have become too few to keep the book full, as after a burst. The server then has time for all.
func (b *book) draining() bool { return b.booked > 0 && b.admitted+b.deferred < b.capacity }

// full reports whether a question that began to wait now would most likely run out of patience.
func (b *book) full() bool {
	wait := time.Duration(b.wait.Load())
	return (wait > longestWait || wait > lastingWait && b.age > longestBurst) && !b.draining()
}
