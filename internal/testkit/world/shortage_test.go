package world_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
)

// overload has one busy device offer a fleet that can answer four questions a second three times that, and judge each outcome.
func overload(t *testing.T, length, deadline time.Duration, judge func(t *testing.T, at, took time.Duration, err error)) {
	world.Simulate(t, world.Config{Relays: 2, Gateways: 2, Seats: 2, Node: `{"slots": 1, "queue": 2}`}, func(t *testing.T, w *world.World) {
		w.AnswerWith(func(ctx context.Context, _ attest.Seat, q *node.Question, a node.Answer) error {
			return errors.Join(sleep.For(ctx, time.Second/2), a.Finish(q.Body))
		})
		c := newClient(t, w)
		var all sync.WaitGroup
		for start := time.Now(); time.Since(start) < length; time.Sleep(time.Second / 12) {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), deadline)
				defer cancel()
				at := time.Since(start)
				_, err := c.Ask(ctx, fmt.Append(nil, at))
				judge(t, at, time.Since(start)-at, err)
			})
		}
		all.Wait()
	})
}

func TestABurstThatFillsTheNodesIsWaitedOut(t *testing.T) {
	overload(t, 4*time.Second, time.Minute, func(t *testing.T, at, took time.Duration, err error) {
		if err != nil {
			t.Errorf("the question at %v failed after %v: %v", at, took, err)
		}
	})
}

func TestALastingShortageAccusesNobody(t *testing.T) {
	var answered atomic.Int32
	overload(t, 20*time.Second, 10*time.Second, func(t *testing.T, at, took time.Duration, err error) {
		switch {
		case err == nil:
			answered.Add(1)
		case errors.Is(err, blindlot.SteeringSuspected):
			t.Errorf("the question at %v failed after %v: %v", at, took, err)
		}
	})
	if n := answered.Load(); n < 50 {
		t.Errorf("%d answers, where the nodes had time for 80", n)
	}
}

// A shortage is left to the nodes for its first 10 s, in case it is a burst.
func TestKnownIssueAQuestionFromTheOnsetOfAShortageFailsLate(t *testing.T) {
	var late atomic.Int32
	t.Run("play", func(t *testing.T) {
		t.Run("to its end", func(t *testing.T) {
			overload(t, 12*time.Second, 10*time.Second, func(_ *testing.T, _, took time.Duration, err error) {
				if err != nil && took > 2*time.Second {
					late.Add(1)
				}
			})
		})
	})
	known.Issue(t, late.Load() > 0, "%d questions failed after over 2 s", late.Load())
}
