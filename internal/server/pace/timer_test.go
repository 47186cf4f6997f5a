package pace

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

type lateness chan time.Duration

func (l lateness) Tick(_ *link.Batch, at, _ time.Time) { l <- time.Since(at) }

func TestTheExactTimerIsNeverEarlyAndCanBeBroughtForward(t *testing.T) {
	timer, err := ExactTimer()
	if err != nil {
		t.Fatal(err)
	}
	wheel, ticks := Wheel{Timer: timer}, make(lateness, 1)
	defer wheel.Remove(ticks, wheel.Add(ticks, steps, time.Now().Add(time.Hour)))
	for _, wait := range []time.Duration{-time.Second, 0, 30 * time.Millisecond} {
		wheel.Add(ticks, steps, time.Now().Add(wait))
		if late := <-ticks; late < 0 {
			t.Errorf("a tick came %v early", -late)
		}
	}
}
