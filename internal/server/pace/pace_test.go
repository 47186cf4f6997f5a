package pace

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

var steps = Grid{Every: Step}

// A witness notes when it is called.
type witness struct {
	start time.Time
	at    []time.Duration
}

func (w *witness) Tick(b *link.Batch, _, _ time.Time) {
	if b.IsPaced() {
		w.at = append(w.at, time.Since(w.start))
	}
}

func TestTicksComeInOrderOnTheGrid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		wheel, start := Wheel{}, time.Now()
		kept, removed := &witness{start: start}, &witness{start: start}
		for _, due := range []time.Duration{295 * ms, 5 * ms, 10 * ms, 0, 100 * ms} {
			wheel.Add(kept, steps, start.Add(due))
			wheel.Remove(removed, wheel.Add(removed, steps, start.Add(due/2)))
		}
		time.Sleep(time.Second)
		wheel.Add(kept, steps, time.Now()) // The wheel has been at rest.
		time.Sleep(time.Second)
		synctest.Wait()
		if want := []time.Duration{0, 10 * ms, 10 * ms, 100 * ms, 300 * ms, 1000 * ms}; !slices.Equal(kept.at, want) || len(removed.at) > 0 {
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

func TestAProcessThatIsBehindMakesOneTickOfSeveral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		wheel := Wheel{Timer: lateTimer{runtimeTimer{time.NewTimer(time.Hour)}, 13 * ms}}
		w := &witness{start: time.Now()}
		for _, due := range []time.Duration{10 * ms, 20 * ms, 30 * ms} {
			wheel.Add(w, steps, w.start.Add(due))
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if want := []time.Duration{23 * ms, 23 * ms, 43 * ms}; !slices.Equal(w.at, want) {
			t.Errorf("got ticks at %v, want %v", w.at, want)
		}
	})
}

func TestAGridKeepsItsShift(t *testing.T) {
	start := time.UnixMilli(3_000_000)
	for due, want := range map[time.Duration]time.Duration{0: Step, Step: Step, Step + 1: Stride + Step} {
		if got := (Grid{Every: Stride, Shift: Step}).next(start.Add(due)).Sub(start); got != want {
			t.Errorf("due after %v, the instant is after %v, want %v", due, got, want)
		}
	}
}
