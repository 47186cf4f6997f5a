package sim

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

var (
	schedules = flag.Uint64("schedules", 100, "how many schedules of each kind to run, with three replicas and with five")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first schedule")
	until     = flag.String("until", "", "for weakened rules: pass over failures that do not mention this")
)

func TestSchedules(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The heap is tiny, and nearly all garbage.
	for _, kind := range []struct {
		name string
		play func(*world)
		// idle reports whether the schedules have done too little to show anything.
		idle func(stats) bool
	}{
		{"wild", (*world).wild, func(s stats) bool { return min(s.clones, s.sealed, s.breaks, s.rewrites, s.claims) == 0 }},
		{"mild", (*world).mild, func(s stats) bool { return s.sealed == 0 }},
		{"planned", (*world).planned, func(s stats) bool { return s.sealed == 0 }},
		{"upgrade", (*world).upgrade, func(s stats) bool { return s.upgrades == 0 }},
	} {
		for shape, size := range []string{core.Three: "three", core.Five: "five"} {
			t.Run(kind.name+"/"+size, func(t *testing.T) {
				total := playSchedules(t, core.Shape(shape), *schedules, kind.play)
				t.Logf("%d schedules: %+v", *schedules, total)
				if *schedules >= 100 && !t.Failed() && (total.accepts < total.attempts/20 || kind.idle(total)) {
					t.Error("the schedules do too little to show anything")
				}
			})
		}
	}
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) { playSchedules(t, s.shape, min(*schedules, 10), s.play) })
	}
}

func playSchedules(t *testing.T, shape core.Shape, count uint64, play func(*world)) (total stats) {
	var story func(string, ...any)
	if *schedules == 1 {
		story = t.Logf
	}
	var (
		next atomic.Uint64
		mu   sync.Mutex
		wg   sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for n := next.Add(1); n <= count && !t.Failed(); n = next.Add(1) {
				seed := *firstSeed + n - 1
				w := newWorld(shape, seed, story)
				if play(w); w.err != nil && strings.Contains(w.err.Error(), *until) {
					t.Errorf("seed %d: %v", seed, w.err)
				}
				mu.Lock()
				total.add(w.stats)
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return total
}

func TestASeedGivesOneSchedule(t *testing.T) {
	var told [2][]string
	for i := range told {
		newWorld(core.Five, 7, func(format string, args ...any) { told[i] = append(told[i], fmt.Sprintf(format, args...)) }).wild()
	}
	if !slices.Equal(told[0], told[1]) || len(told[0]) == 0 {
		t.Errorf("two plays of one seed tell %d and %d steps, which differ", len(told[0]), len(told[1]))
	}
}
