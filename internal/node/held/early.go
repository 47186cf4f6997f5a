package held

import (
	"crypto/hmac"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A cancel needs no token, so it can overtake its question, which waits for the ledger. Nothing proves it until the
// envelope brings the secret, and anyone can send one, so a queue of them is bounded, at about 8 MiB.
const (
	maxEarlyCancels  = 1 << 16
	earlyCancelLasts = 10 * time.Second
)

var errCancelUnsure = problem.New(problem.Overloaded, "the node has too many cancels to promise that it keeps this one")

type earlyCancel struct {
	envelope.Resume
	at time.Time
}

// earlyCancels are those for which the table had no answer.
type earlyCancels struct {
	// No cancel leaves promised before its time. While that queue is full, cancels go to overflow, where the
	// newest are kept, and their phones are told so and send them again.
	promised, overflow cancelQueue
}

// add returns the reply to the cancel.
func (e *earlyCancels) add(r envelope.Resume, now time.Time) error {
	if len(e.promised.queue) < maxEarlyCancels {
		e.promised.add(r, now)
		return ErrNotHeld
	}
	e.overflow.add(r, now)
	return errCancelUnsure
}

func (e *earlyCancels) expire(now time.Time) {
	e.promised.expire(now)
	e.overflow.expire(now)
}

// cover reports whether a message's own phone has cancelled it since.
func (e *earlyCancels) cover(r envelope.Resume, secret envelope.Secret) bool {
	return e.promised.cover(r, secret) || e.overflow.cover(r, secret)
}

type cancelQueue struct {
	queue []earlyCancel // oldest first
	// counts says how many name each handle, so that a flood costs other questions no search.
	counts map[envelope.Handle]int
}

func (e *cancelQueue) add(r envelope.Resume, now time.Time) {
	if len(e.queue) == maxEarlyCancels {
		e.dropOldest()
	}
	if e.counts == nil {
		e.counts = map[envelope.Handle]int{}
	}
	e.queue = append(e.queue, earlyCancel{r, now})
	e.counts[r.Handle]++
}

func (e *cancelQueue) expire(now time.Time) {
	for len(e.queue) > 0 && now.Sub(e.queue[0].at) >= earlyCancelLasts {
		e.dropOldest()
	}
}

func (e *cancelQueue) dropOldest() {
	handle := e.queue[0].Handle
	e.queue = e.queue[1:]
	e.counts[handle]--
	if e.counts[handle] == 0 {
		delete(e.counts, handle)
	}
	if len(e.queue) == 0 {
		*e = cancelQueue{} // which frees what a flood has taken
	}
}

func (e *cancelQueue) cover(r envelope.Resume, secret envelope.Secret) bool {
	return e.counts[r.Handle] > 0 && slices.ContainsFunc(e.queue, func(c earlyCancel) bool {
		return c.Handle == r.Handle && c.Counter > r.Counter && madeBy(&secret, c.Resume)
	})
}

// madeBy reports whether r comes from the holder of the secret.
func madeBy(secret *envelope.Secret, r envelope.Resume) bool {
	want := secret.Proof(r)
	return hmac.Equal(want[:], r.Proof[:])
}
