package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
)

// maxEntering is how many new questions may wait for the storage's lock at once.
const maxEntering = 4

// An entrance keeps a burst of new questions out of the queue for the storage's lock, which each needs several times.
// They would otherwise all advance together, take their tokens, and run out of patience together.
// Only the storage holds a question up here, so no server has a say in when it claims its seat.
type entrance struct {
	places chan struct{}
	passed atomic.Uint64 // uses that have ended well
}

// pass runs a new question's use of the storage in its turn. It waits for as long as others get through.
func (e *entrance) pass(ctx context.Context, use func() error) error {
	for seen, since := e.passed.Load(), time.Now(); ; {
		select {
		case e.places <- struct{}{}:
			defer func() { <-e.places }()
			err := use()
			if err == nil {
				e.passed.Add(1)
			}
			return err
		case <-ctx.Done():
		case <-time.After(slowStorage):
		}
		if passed := e.passed.Load(); passed != seen {
			seen, since = passed, time.Now()
		}
		_, bounded := ctx.Deadline()
		switch stuck := time.Since(since); {
		case ctx.Err() != nil && stuck >= slowStorage, !bounded && stuck >= callLimit:
			return call.Explain(call.StorageError(errors.New("the storage has stopped answering")), ctx.Err())
		case ctx.Err() != nil:
			return call.Explain(call.Errorf(call.Busy, "the question's time ran out behind others on this device"), ctx.Err())
		}
	}
}
