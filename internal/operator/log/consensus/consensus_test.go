package consensus

import (
	"bytes"
	"flag"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

var (
	schedules = flag.Uint64("schedules", 200, "how many schedules to simulate")
	firstSeed = flag.Uint64("seed", 0, "the first schedule's seed")
	rates     = flag.Uint64("rates", 0, "how many schedules to try each flaw on, at least")
)

// sweep simulates count schedules on all cores, and passes on each outcome.
func sweep(first, count uint64, replicas int, f flaw, outcome func(seed uint64, s stats, err error)) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	workers := uint64(runtime.GOMAXPROCS(0))
	for worker := range workers {
		wg.Go(func() {
			for seed := first + worker; seed < first+count; seed += workers {
				s, err := simulate(seed, replicas, f)
				mu.Lock()
				outcome(seed, s, err)
				mu.Unlock()
			}
		})
	}
	wg.Wait()
}

// The full run is
//
//	go test ./internal/operator/log/consensus -run Simulation -v -schedules 100000 -timeout 1h
func TestSimulation(t *testing.T) {
	t.Run("three", func(t *testing.T) { testSimulation(t, FewestReplicas) })
	t.Run("five", func(t *testing.T) { testSimulation(t, MostReplicas) })
}

func testSimulation(t *testing.T, replicas int) {
	var sum stats
	sweep(*firstSeed, *schedules, replicas, sound, func(seed uint64, s stats, err error) {
		if err != nil {
			t.Errorf("-seed %d -schedules 1: %v", seed, err)
		}
		sum = stats{
			sum.Steps + s.Steps, sum.Commits + s.Commits, sum.Elections + s.Elections, sum.Crashes + s.Crashes,
			sum.Damaged + s.Damaged, sum.Replaced + s.Replaced, sum.Snapshots + s.Snapshots,
		}
	})
	t.Logf("%d schedules: %+v", *schedules, sum)
	if *schedules >= 100 && min(sum.Commits, sum.Elections, sum.Damaged, sum.Replaced, sum.Snapshots) == 0 {
		t.Error("the schedules miss a kind of event")
	}
}

// With -rates, this reports how often each flaw is caught.
func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for _, f := range []flaw{trustsOwnDisk, ignoresTerm, ignoresLast, asksOnePeer, reusesRun, noGenerations, sendsThenSyncs, pairsNoRuns} {
		replicas := FewestReplicas
		if f == pairsNoRuns {
			replicas = MostReplicas
		}
		const batch, limit = 32, 5000
		var tried, caught uint64
		var example error
		for ; tried < *rates || caught == 0 && tried < limit; tried += batch {
			sweep(tried, batch, replicas, f, func(_ uint64, _ stats, err error) {
				if err != nil && !strings.Contains(err.Error(), storm) {
					caught, example = caught+1, err
				}
			})
		}
		if caught == 0 {
			t.Errorf("%s: not caught", f)
		}
		t.Logf("%s: caught in %d of %d schedules, as in: %v", f, caught, tried, example)
	}
}

func TestASeedFixesItsSchedule(t *testing.T) {
	for seed := range uint64(10) {
		first, _ := simulate(seed, FewestReplicas, sound)
		if second, _ := simulate(seed, FewestReplicas, sound); first != second {
			t.Errorf("seed %d gave %+v, then %+v", seed, first, second)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	f.Add(Message{From: 1, To: 2, FromRun: 3, Hello: &Hello{Term: 4}}.Marshal())
	f.Add(Message{From: 1, To: 2, FromRun: 3, Raft: &pb.Message{From: new(uint64(1)), To: new(uint64(2))}}.Marshal())
	f.Add(Message{From: 1, To: 5, FromRun: 3, Runs: &[MostReplicas]uint64{4: 9}, Hello: &Hello{Generations: Generations{4: 1}}}.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := ParseMessage(data)
		if err != nil {
			return
		}
		if again, err := ParseMessage(m.Marshal()); err != nil || !bytes.Equal(again.Marshal(), m.Marshal()) {
			t.Errorf("%+v does not survive a round trip: %v", m, err)
		}
	})
}
