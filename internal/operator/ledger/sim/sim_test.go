package sim

import (
	"flag"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

var (
	schedules = flag.Uint64("schedules", 300, "how many schedules to run")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first schedule")
	until     = flag.String("until", "", "for weakened rules: pass over failures that do not mention this")
)

func silent(string, ...any) {}

func TestSchedules(t *testing.T) {
	t.Run("three", func(t *testing.T) { playSchedules(t, core.Three, *schedules) })
	t.Run("five", func(t *testing.T) { playSchedules(t, core.Five, (*schedules+2)/3) }) // Each takes three times as long.
	t.Run("three with twins", func(t *testing.T) { playSchedules(t, core.Three, *schedules, machineFaults...) })
	t.Run("five with twins", func(t *testing.T) { playSchedules(t, core.Five, (*schedules+2)/3, machineFaults...) })
}

// playSchedules adds two of any further faults to those that each schedule draws.
func playSchedules(t *testing.T, shape core.Shape, count uint64, further ...func(*world, int)) {
	story := silent
	if *schedules == 1 {
		story = t.Logf
	}
	var (
		next  atomic.Uint64
		mu    sync.Mutex
		total stats
		wg    sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for n := next.Add(1); n <= count && !t.Failed(); n = next.Add(1) {
				seed := *firstSeed + n - 1
				w := worldOf(shape, seed, story)
				if further != nil {
					w.weather.faults = append(w.weather.faults, pick(w, further...), pick(w, further...))
				}
				if err := w.run(); err != nil && strings.Contains(err.Error(), *until) {
					t.Errorf("seed %d: %v", seed, err)
				}
				mu.Lock()
				total = stats{
					total.attempts + w.attempts, total.accepts + w.accepts, total.starts + w.starts,
					total.damages + w.damages, total.voids + w.voids, total.mends + w.mends,
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	t.Logf("%d schedules: %+v", count, total)
	// No bit flips beside a replaced machine, so schedules with further faults seldom mend one.
	if count >= 100 && !t.Failed() && (total.accepts < total.attempts/20 || total.voids == 0 || total.mends == 0 && further == nil) {
		t.Error("the schedules do too little to show anything")
	}
}

// A replica refilled an empty disk just as a peer restarted, and voted. The first spenders then recalled it, and a second disk was lost meanwhile.
func TestARefilledReplicaIsNotRecalledByTheFirstSpenders(t *testing.T) {
	if err := newWorld(81265080, silent).run(); err != nil {
		t.Error(err)
	}
}

func TestALateReplicaVoidsNoSoundEpoch(t *testing.T) {
	voids := 0
	for seed := range uint64(60) {
		w := newWorld(seed, silent)
		w.weather.faults, w.weather.allowTwoDamaged = []func(*world, int){(*world).lateReplica, (*world).rotate}, true
		w.weather.faultGap, w.weather.loss, w.weather.late, w.weather.diskTime = 50, 0, 0, 1
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		voids += w.voids
	}
	if voids == 0 {
		t.Error("no schedule voided an epoch")
	}
}

func TestASeedGivesOneSchedule(t *testing.T) {
	for seed := range uint64(20) {
		a, b := newWorld(seed, silent), newWorld(seed, silent)
		a.run()
		b.run()
		if a.stats != b.stats || a.Uint64() != b.Uint64() {
			t.Errorf("seed %d gave %+v and then %+v", seed, a.stats, b.stats)
		}
	}
}
