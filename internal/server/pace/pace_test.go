package pace

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

// A witness notes when it is called.
type witness struct {
	start time.Time
	at    []time.Duration
}

func (w *witness) Tick(b *link.Batch, _ time.Time) {
	if b.IsPaced() {
		w.at = append(w.at, time.Since(w.start))
	}
}

func TestTicksComeInOrderOnTheGrid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		wheel, start := Wheel{Lag: 4 * ms}, time.Now()
		kept, removed := &witness{start: start}, &witness{start: start}
		for _, due := range []time.Duration{295 * ms, 5 * ms, 14 * ms, 0, 100 * ms} {
			wheel.Add(kept, start.Add(due))
			wheel.Remove(removed, wheel.Add(removed, start.Add(due/2)))
		}
		time.Sleep(time.Second)
		wheel.Add(kept, time.Now()) // The wheel has been at rest.
		time.Sleep(time.Second)
		synctest.Wait()
		if want := []time.Duration{4 * ms, 14 * ms, 14 * ms, 104 * ms, 304 * ms, 1004 * ms}; !slices.Equal(kept.at, want) || len(removed.at) > 0 {
			t.Errorf("got ticks at %v, want %v; and %v that were taken back", kept.at, want, removed.at)
		}
	})
}

// A lateTimer is a Timer of a process that is always that far behind.
type lateTimer struct {
	runtimeTimer
	by time.Duration
}

func (t lateTimer) Set(at time.Time) { t.runtimeTimer.Set(at.Add(t.by)) }

func TestWhatIsReadLateJoinsATickThatIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		wheel := Wheel{Lag: 4 * ms, Timer: lateTimer{runtimeTimer{time.NewTimer(time.Hour)}, 3 * ms}}
		w := &witness{start: time.Now()}
		for _, read := range []time.Duration{1 * ms, 5 * ms, 8 * ms} {
			time.Sleep(time.Until(w.start.Add(read)))
			wheel.AddNext(w)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if want := []time.Duration{7 * ms, 7 * ms, 17 * ms}; !slices.Equal(w.at, want) {
			t.Errorf("got ticks at %v, want %v", w.at, want)
		}
	})
}
