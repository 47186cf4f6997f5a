package ledger

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/digestset"
	"larchmere.example/blindlot/internal/server/economy"
)

const (
	tidyInterval = 200 * time.Millisecond
	// scrubRate is in bytes a second. It reads the journal of 500 million spends in about 40 minutes.
	scrubRate = 2 << 20
	// choreRest is the pause between the short steps of a long chore, which leaves the replica to the votes.
	choreRest = time.Millisecond
)

// tidy removes old segments and prepares new ones. While it cannot, the segment in use grows, until commits fail too.
func (s *store) tidy(ctx context.Context) {
	for failing := false; sleep.For(ctx, tidyInterval) == nil; {
		err := s.journal.Tidy()
		if err != nil && !failing {
			s.log.Error("cannot prepare or remove a segment of the journal", "error", err)
		}
		failing = err != nil
	}
}

// scrub reads the journal over and over, so that damage is mended from memory, and not found at the next start.
func (s *store) scrub(ctx context.Context) {
	for size := 0; sleep.For(ctx, time.Second+time.Duration(size)*time.Second/scrubRate) == nil; {
		err := economy.Blocking(func() (err error) {
			size, err = s.journal.Scrub()
			return err
		})
		if err != nil {
			s.lose(err)
		}
	}
}

// freeClosed returns the memory of closed epochs, a table at a time.
func (s *store) freeClosed(ctx context.Context) {
	for sleep.For(ctx, time.Second) == nil {
		var closed []*digestset.Set
		s.with(func(r *core.Replica) { closed = r.TakeClosed() })
		for _, set := range closed {
			set.Free(func() { _ = sleep.For(ctx, choreRest) })
		}
	}
}
