package held

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
)

// A cancel needs no token, so it can overtake its question, which waits for the ledger. Nothing proves it until the
// envelope brings the secret, and anyone can send one, so only the newest are kept: about 8 MiB of them.
const (
	maxEarlyCancels  = 1 << 16
	earlyCancelLasts = 10 * time.Second
)

type earlyCancel struct {
	envelope.Resume
	at time.Time
}

// earlyCancels are those for which the table had no answer.
type earlyCancels struct {
	queue []earlyCancel // oldest first
	// counts says how many name each handle, so that a flood costs other questions no search.
	counts map[envelope.Handle]int
}

func (e *earlyCancels) add(r envelope.Resume, now time.Time) {
	if len(e.queue) == maxEarlyCancels {
		e.dropOldest()
	}
	if e.counts == nil {
		e.counts = map[envelope.Handle]int{}
	}
	e.queue = append(e.queue, earlyCancel{r, now})
	e.counts[r.Handle]++
}

func (e *earlyCancels) expire(now time.Time) {
	for len(e.queue) > 0 && now.Sub(e.queue[0].at) >= earlyCancelLasts {
		e.dropOldest()
	}
}

func (e *earlyCancels) dropOldest() {
	handle := e.queue[0].Handle
	e.queue = e.queue[1:]
	e.counts[handle]--
	if e.counts[handle] == 0 {
		delete(e.counts, handle)
	}
	if len(e.queue) == 0 {
		*e = earlyCancels{} // which frees what a flood has taken
	}
}

// cover reports whether a message's own phone has cancelled it since.
func (e *earlyCancels) cover(r envelope.Resume, secret envelope.Secret) bool {
	return e.counts[r.Handle] > 0 && slices.ContainsFunc(e.queue, func(c earlyCancel) bool {
		return c.Handle == r.Handle && c.Counter > r.Counter && secret.Made(c.Resume)
	})
}
