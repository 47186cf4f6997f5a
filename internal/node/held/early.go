package held

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
)

// A cancel needs no token, so it can overtake its question, which waits for the ledger. Nothing proves it until the
// envelope brings the secret, and anyone can send one, so only the newest few are kept.
const (
	maxEarlyCancels  = 256
	earlyCancelLasts = 10 * time.Second
)

type earlyCancel struct {
	envelope.Resume
	at time.Time
}

// earlyCancels are those for which the table had no answer, oldest first.
type earlyCancels []earlyCancel

func (e *earlyCancels) add(r envelope.Resume, now time.Time) {
	*e = append((*e)[max(0, len(*e)+1-maxEarlyCancels):], earlyCancel{r, now})
}

func (e *earlyCancels) expire(now time.Time) {
	for len(*e) > 0 && now.Sub((*e)[0].at) >= earlyCancelLasts {
		*e = (*e)[1:]
	}
}

// cover reports whether a message's own phone has cancelled it since.
func (e earlyCancels) cover(r envelope.Resume, secret envelope.Secret) bool {
	return slices.ContainsFunc(e, func(c earlyCancel) bool {
		return c.Handle == r.Handle && c.Counter > r.Counter && secret.Made(c.Resume)
	})
}
