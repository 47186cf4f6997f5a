package ledger

import (
	"context"
	"fmt"
	"log/slog"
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

// tidy removes old segments and prepares new ones.
func (s *store) tidy(ctx context.Context) error {
	for sleep.For(ctx, tidyInterval) == nil {
		if err := s.journal.Tidy(); err != nil {
			return fmt.Errorf("tidying the ledger journal: %w", err)
		}
	}
	return nil
}

// scrub reads the journal over and over, and mends it whenever part of it is found bad, here or by a peer's copy.
func (s *store) scrub(ctx context.Context, log *slog.Logger) error {
	due := time.Now().Add(time.Second)
	for sleep.For(ctx, tidyInterval) == nil {
		var size int
		var cause error
		if time.Now().After(due) {
			cause = economy.Blocking(func() (err error) {
				size, err = s.journal.Scrub()
				return err
			})
			due = time.Now().Add(time.Second + time.Duration(size)*time.Second/scrubRate)
		}
		if !s.journal.Mending() {
			continue
		}
		log.Warn("part of the journal has gone bad; writing it again from memory", "cause", cause)
		for s.journal.Mending() && sleep.For(ctx, choreRest) == nil {
			s.with(func(r *core.Replica) { s.journal.Mend(r, s.synced) })
		}
	}
	return nil
}

// freeClosed returns the memory of closed epochs, a table at a time.
func (s *store) freeClosed(ctx context.Context) error {
	for sleep.For(ctx, time.Second) == nil {
		var closed []*digestset.Set
		s.with(func(r *core.Replica) { closed = r.TakeClosed() })
		for _, set := range closed {
			set.Free(func() { _ = sleep.For(ctx, choreRest) })
		}
	}
	return nil
}
