package pace

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

// A stutter is the Timer of a process that, while stops is set, does not run its wheel for the first 30 ms of each 100.
type stutter struct {
	runtimeTimer
	stops atomic.Bool
	// lost adds up the time by which it has put ticks off.
	lost, wakes atomic.Int64
}

func (s *stutter) Wait() {
	s.runtimeTimer.Wait()
	s.wakes.Add(1)
	if left := 30*time.Millisecond - time.Duration(time.Now().UnixNano())%(100*time.Millisecond); left > 0 && s.stops.Load() {
		s.lost.Add(int64(left))
		time.Sleep(left)
	}
}

// A repeater ticks at every stride until a time.
type repeater struct {
	wheel *Wheel
	until time.Time
	work  func()
}

func (r *repeater) Tick(_ *link.Batch, _, now time.Time) {
	if now.Before(r.until) {
		r.wheel.Add(r, Grid{Every: Stride}, now.Add(1))
	}
	if r.work != nil {
		r.work()
	}
}

func stutteringWheel(stops bool) (*Wheel, *stutter) {
	timer := &stutter{runtimeTimer: runtimeTimer{time.NewTimer(time.Hour)}}
	timer.stops.Store(stops)
	return &Wheel{Timer: timer}, timer
}

func tickFor(w *Wheel, d time.Duration, work func()) {
	w.Add(&repeater{w, time.Now().Add(d), work}, Grid{Every: Stride}, time.Now())
	time.Sleep(d + time.Second)
}

func TestAWheelIsTimedOnlyOnceItCouldBeFoundLate(t *testing.T) {
	var w Wheel
	for now := time.Now(); w.Late() == 0; now = now.Add(150 * time.Millisecond) {
		if w.Timed() {
			t.Fatal("a late wheel is timed, and reports no lateness")
		}
		w.late.note(now.Add(-50*time.Millisecond), now, nil)
	}
	if !w.Timed() {
		t.Error("it is late, and not timed")
	}
}

func TestALateWheelGoesOnMeasuringWhileIdleUntilItIsOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, timer := stutteringWheel(true)
		tickFor(w, 6*time.Second, nil)
		first := w.Late()
		if first < 20*time.Millisecond || first > 30*time.Millisecond {
			t.Errorf("it is %v late", first)
		}
		if time.Sleep(time.Minute); w.Late() < 10*time.Millisecond {
			t.Errorf("after an idle minute it is %v late", w.Late())
		}
		timer.stops.Store(false)
		time.Sleep(15 * time.Second)
		wakes := timer.wakes.Load()
		if time.Sleep(time.Minute); w.Late() != 0 || timer.wakes.Load() != wakes {
			t.Errorf("on a sound machine it is %v late, and woke %d times", w.Late(), timer.wakes.Load()-wakes)
		}
	})
}

func TestAFewLongStallsAreNoLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := stutteringWheel(false)
		ticks := 0
		tickFor(w, time.Minute, func() {
			if ticks++; ticks%150 == 0 {
				time.Sleep(2 * time.Second)
			}
			if w.Late() != 0 {
				t.Errorf("it is %v late", w.Late())
			}
		})
	})
}

func TestTheProcesssOwnWorkIsNoLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, timer := stutteringWheel(true)
		w.CPU = func() time.Duration { return time.Duration(timer.lost.Load()) }
		if tickFor(w, time.Minute, nil); w.Late() != 0 || timer.lost.Load() == 0 {
			t.Errorf("it is %v late, after %v of work", w.Late(), time.Duration(timer.lost.Load()))
		}
		timer.stops.Store(false)
	})
}

func TestASteadyLatenessIsReportedOnce(t *testing.T) {
	var l meter
	reports, now := map[int64]bool{}, time.Now()
	for tick := range 10_000 {
		now = now.Add(Stride)
		l.note(now.Add(-time.Duration(20+tick/300%8)*time.Millisecond), now, nil)
		reports[l.reported.Load()] = true
	}
	if len(reports) != 2 {
		t.Errorf("it reported %v", reports)
	}
}
