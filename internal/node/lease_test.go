package node

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestQuestionsThatStepAsideLeaveTheSlotsFreeAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gap, results := make(chan struct{}), make(chan error, 4)
		n := newNode(`{"slots":1,"queue":2}`, func(_ context.Context, q *Question, _ Answer) error {
			if err := q.StepAside(); err != nil {
				return err
			}
			<-gap
			return nil
		})
		for range cap(results) {
			if err := n.slots.acquire(t.Context(), nodestate.Packed); err != nil {
				t.Fatal(err)
			}
			go func() { results <- n.infer(t.Context(), new(Question), nil) }()
			synctest.Wait()
		}
		if err := <-results; !errors.Is(err, problem.Busy) || len(results) > 0 {
			t.Errorf("the fourth got %v, and %d others have ended", err, len(results))
		}
		close(gap)
		synctest.Wait()
		if health := n.Health(); health.Busy != 0 || health.Queued != 0 {
			t.Errorf("an idle node says %+v", health)
		}
	})
}

func TestWhatAnEngineAddsToAQuestionCountsAgainstTheMemoryForAll(t *testing.T) {
	n := newNode(`{"upload_mib":64}`, func(_ context.Context, q *Question, _ Answer) error {
		return errors.Join(q.Grow(15<<20), q.Grow(len(q.Path)<<20))
	})
	const others = 10 << 20
	n.memory.grow(0, others)
	for mib, want := range map[int]error{10: nil, 20: problem.Busy, 30: errNeverFits} {
		n.slots.acquire(t.Context(), nodestate.Packed)
		if err := n.infer(t.Context(), &Question{Path: strings.Repeat("a", mib)}, nil); !errors.Is(err, want) || n.memory.used.Load() != others {
			t.Errorf("%d MiB more gave %v, and %d bytes stay charged", mib, err, n.memory.used.Load())
		}
	}
}

func TestAQuestionThatDoesNotGrowIsNeverRefusedForIt(t *testing.T) {
	n := newNode(`{"upload_mib":64}`, func(_ context.Context, q *Question, _ Answer) error { return q.Grow(0) })
	n.memory.used.Store(60 << 20) // smaller questions have come since this one
	n.slots.acquire(t.Context(), nodestate.Packed)
	if err := n.infer(t.Context(), &Question{Body: make([]byte, 1<<20)}, nil); err != nil {
		t.Error(err)
	}
}
