package economy

import (
	"errors"
	"io"
	"runtime"
	"testing"
	"time"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	const interval = 100 * time.Millisecond
	const calmLooks = int(calmTime / interval)
	now := time.Unix(0, 0)
	g := Governor{all: 8, needs: []need{{8, now}}}
	have := g.all
	for _, step := range []struct {
		what  string
		looks int
		load  load
		want  int
	}{
		{"starting", calmLooks - 1, load{busy: 0.1}, 8},
		{"quiet", 1, load{busy: 0.1}, 1},
		{"busier", 1, load{busy: 0.7}, 1},
		{"busier still", 1, load{busy: 0.8}, 2},
		{"a lull", calmLooks - 1, load{busy: 0.1}, 2},
		{"quiet", 1, load{busy: 0.1}, 1},
		{"saturated", 1, load{busy: 1}, 2},
		{"and still", 1, load{busy: 2}, 8},
		{"steady", calmLooks, load{busy: 1.8}, 3},
		{"a hiccup", 1, load{busy: 0.2, late: true}, 3},
		{"starved of CPU", 1, load{busy: 1.8, late: true}, 5},
		{"and for long", calmLooks, load{busy: 1.8, late: true}, 5},
		{"quiet again", calmLooks, load{}, 1},
		{"few jobs, but long ones", 1, load{busy: 0.1, long: true}, 8},
	} {
		for range step.looks {
			now, step.load.have = now.Add(interval), have
			have = g.next(now, step.load)
		}
		if have != step.want {
			t.Errorf("%s: %d processors, want %d", step.what, have, step.want)
		}
	}
}

func TestABurstyLoadGetsItsProcessorsSooner(t *testing.T) {
	for _, c := range []struct {
		bursty      bool
		looks, want int
	}{{false, 30, 1}, {true, 3, 1}, {true, 30, 2}} {
		g, have := Governor{all: 8, bursty: c.bursty, mean: 0.5}, 1
		for range c.looks {
			have = g.next(time.Unix(0, 0), load{have: have, busy: 0.7})
		}
		if have != c.want {
			t.Errorf("%+v: %d processors", c, have)
		}
	}
}

func TestLongJobsAreToldFromShortOnes(t *testing.T) {
	var g Governor
	for _, step := range []struct {
		what           string
		used           time.Duration
		began, running int
		want           bool
	}{
		{"many short jobs", 90 * time.Millisecond, 300, 0, false},
		{"one, and a collection", 8 * time.Millisecond, 1, 0, false},
		{"a few more", 2 * time.Millisecond, 5, 0, false},
		{"two of 4 ms", 8 * time.Millisecond, 2, 0, false},
		{"three more", 12 * time.Millisecond, 3, 0, true},
		{"short ones again", time.Millisecond, 2, 0, false},
		{"none begins, and sixty stream", 12 * time.Millisecond, 0, 60, false},
		{"one of 20 ms", 20 * time.Millisecond, 1, 0, true},
	} {
		if got := g.jobsAreLong(step.used, step.began, step.running); got != step.want {
			t.Errorf("%s: long is %v", step.what, got)
		}
	}
}

func TestADiskGetsAProcessorOfItsOwn(t *testing.T) {
	defer Use(Processors())
	Use(1)
	err := Blocking(func() error {
		if Use(1); runtime.GOMAXPROCS(0) != 2 {
			t.Errorf("%d processors while blocking", runtime.GOMAXPROCS(0))
		}
		return io.ErrShortWrite
	})
	if !errors.Is(err, io.ErrShortWrite) || runtime.GOMAXPROCS(0) != 1 {
		t.Errorf("afterwards: %v, and %d processors", err, runtime.GOMAXPROCS(0))
	}
}

func TestAProcessThatGetsLittleCPUAddsProcessorsWhileItHasABacklog(t *testing.T) {
	now := time.Unix(0, 0)
	g, have := &Governor{all: 32, needs: []need{{1, now}}, backlog: true}, 1
	for _, want := range []int{2, 4, 4} {
		if have = g.next(now, load{have: have, busy: 0.1}); have != want {
			t.Fatalf("it runs on %d, want %d", have, want)
		}
	}
	g.backlog = false
	if have = g.next(now.Add(calmTime), load{have: have, busy: 0.1}); have != 1 {
		t.Errorf("with the backlog gone, it runs on %d", have)
	}
}
