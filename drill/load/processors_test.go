package load

import (
	"testing"
	"time"
)

func TestAShareKeepsTheProcessorsThatItsLoadNeeds(t *testing.T) {
	const step = 50 * time.Millisecond
	now, used := time.Unix(1000, 0), time.Duration(0)
	s, have := &staff{all: 32, at: now}, leastCores
	// play offers the load of so many processors, of which the share can use only those that it has.
	play := func(load float64, d time.Duration, collecting bool) int {
		for range d / step {
			now, used = now.Add(step), used+time.Duration(min(load, float64(have))*float64(step))
			have = s.look(now, used, false, collecting)
		}
		return have
	}
	for _, c := range []struct {
		name       string
		load       float64
		lasts      time.Duration
		collecting bool
		want       int
	}{
		{"idle", 0, time.Second, false, leastCores},
		{"busy", 2.2, 5 * time.Second, false, 4},
		{"collecting", 10, time.Second, true, mostCores},
		{"after collecting", 2.2, step, false, 4},
		{"a surge", 9, 5 * time.Second, false, 12},
		{"a lull", 1, calmTime / 2, false, 12},
		{"calm", 1, 2 * calmTime, false, leastCores},
		{"more than the host has", 100, 20 * time.Second, false, 32},
	} {
		if got := play(c.load, c.lasts, c.collecting); got != c.want {
			t.Errorf("%s: %d processors, want %d", c.name, got, c.want)
		}
	}
	if got := (&staff{all: 2, at: now}).look(now.Add(step), 0, false, false); got != 2 {
		t.Errorf("%d processors on a host of 2", got)
	}
}

func TestALateShareOnAFullHostGetsMoreProcessors(t *testing.T) {
	const step = 50 * time.Millisecond
	now, used := time.Unix(1000, 0), time.Duration(0)
	s, have := &staff{all: 32, at: now}, leastCores
	for range 3 * time.Second / step {
		now, used = now.Add(step), used+time.Duration(have)*step/3 // each thread gets a third of a core
		have = s.look(now, used, true, false)
	}
	if have < mostCores || have > 2*mostCores {
		t.Errorf("%d processors", have)
	}
}
