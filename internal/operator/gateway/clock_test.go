package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A lateTimer is the timer of a gateway that is always that far behind.
type lateTimer struct {
	runtimeTimer
	by time.Duration
}

func (t lateTimer) Set(at time.Time) { t.runtimeTimer.Set(at.Add(t.by)) }

func TestWhatIsReadLateJoinsATickThatIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		start, c := time.Now(), newClock(lateTimer{runtimeTimer{time.NewTimer(time.Hour)}, 3 * ms})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { c.run(ctx, func() {}) })
		var got []time.Duration
		for _, read := range []time.Duration{1 * ms, 6 * ms, 9 * ms} {
			time.Sleep(time.Until(start.Add(read)))
			at := c.nextGrid(0)
			c.wake(newLoop(nil), at)
			got = append(got, c.origin.Add(at.duration()).Sub(start))
		}
		if want := []time.Duration{5 * ms, 5 * ms, 15 * ms}; !slices.Equal(got, want) {
			t.Errorf("the chunks joined the ticks of %v, want %v", got, want)
		}
	})
}
