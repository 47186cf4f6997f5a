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

func TestThePaceFollowsTheQuickestMajorityOfDisks(t *testing.T) {
	const slow = 3 * time.Second
	var p pace
	now := time.Now()
	want := func(why string, period time.Duration) {
		t.Helper()
		if p.follow(3); p.period() != period {
			t.Errorf("%s, the period is %v, want %v", why, p.period(), period)
		}
	}
	p.hear(2, slow, now)
	p.hear(3, 0, now)
	want("with one slow peer", tick)
	p.wrote(slow)
	want("with one slow write of its own besides", tick)
	p.wrote(slow)
	want("with two slow disks", slow/ticksPerWrite)
	p.wrote(time.Millisecond)
	want("once its own is prompt again", tick)
	p.miss(3, now.Add(slow))
	want("while the prompt peer may be busy", tick)
	p.miss(3, now.Add(time.Minute))
	want("with the prompt peer dead", slow/ticksPerWrite)
	p.hear(2, time.Hour, now)
	want("beside a disk that is as good as dead", slowestWrite/ticksPerWrite)
}
