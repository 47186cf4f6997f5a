package model

import (
	"errors"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// batch is how many questions must end before the counts that the operator sees move.
// The operator knows when each question ran, so counts that moved at once would show what became of it.
const batch = 16

// A tally counts how answers end.
type tally struct {
	mu            sync.Mutex
	counts, shown launch.EngineHealth
	unshown       int
}

func (t *tally) add(err error, j *job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case j.cutShort:
		t.counts.Truncated++
	case err == nil:
		t.counts.Whole++
	case errors.Is(err, problem.EmptyAnswer):
		t.counts.Empty++
	case errors.Is(err, problem.Rejected), err == errCannot: //nolint:errorlint // Is compares codes. A user can cause this one, so it counts against no release
		t.counts.Rejected++
	default:
		t.counts.Failed++
	}
	if j.firstToken > 0 {
		bucket, _ := slices.BinarySearch(launch.FirstTokenBounds[:], j.firstToken)
		t.counts.FirstToken[bucket]++
	}
	t.unshown++
	if t.unshown == batch {
		t.shown, t.unshown = t.counts, 0
	}
}

func (t *tally) published() launch.EngineHealth {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shown
}
