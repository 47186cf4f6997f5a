package log

import (
	"testing"
	"time"
)

func TestThePaceFollowsRepeatedDelays(t *testing.T) {
	var p pace
	after := func(ticks int, late, want time.Duration) {
		t.Helper()
		for range ticks {
			p.observe(late)
		}
		if got := p.period(); got != want {
			t.Errorf("after %d ticks that were %v late the period is %v, want %v", ticks, late, got, want)
		}
	}
	after(1000, 2*tick, tick)
	after(1, time.Hour, 2*tick)
	after(10, time.Second, slowestTick)
	if got := p.stretch(2 * time.Second); got != 10*time.Second {
		t.Errorf("2 s is stretched to %v", got)
	}
	after(2*paceMemory, 0, tick)
}
