package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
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
func sweep(first, count uint64, replicas int, f flaw, p plot, outcome func(seed uint64, s stats, err error)) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	workers := uint64(runtime.GOMAXPROCS(0))
	for worker := range workers {
		wg.Go(func() {
			for seed := first + worker; seed < first+count; seed += workers {
				s, err := simulate(seed, replicas, f, p)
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
	for _, p := range []plot{oneLife, restoredAgain, restoredUnmarked, mostDisksLost, reclaimed} {
		t.Run("three"+string(p), func(t *testing.T) { testSimulation(t, FewestReplicas, p) })
		t.Run("five"+string(p), func(t *testing.T) { testSimulation(t, MostReplicas, p) })
	}
}

func testSimulation(t *testing.T, replicas int, p plot) {
	var sum stats
	sweep(*firstSeed, *schedules, replicas, sound, p, func(seed uint64, s stats, err error) {
		if err != nil {
			t.Errorf("-seed %d -schedules 1: %v", seed, err)
		}
		sum = stats{
			sum.Steps + s.Steps, sum.Commits + s.Commits, sum.Elections + s.Elections, sum.Crashes + s.Crashes,
			sum.Damaged + s.Damaged, sum.Replaced + s.Replaced, sum.Snapshots + s.Snapshots, sum.Restores + s.Restores, sum.Losses + s.Losses, sum.Foreign + s.Foreign,
		}
	})
	t.Logf("%d schedules: %+v", *schedules, sum)
	missesPlot := p != oneLife && sum.Foreign == 0 || p.losesDisks() == (sum.Losses == 0) || p == reclaimed && sum.Restores == 0
	if *schedules >= 100 && (missesPlot || min(sum.Commits, sum.Elections, sum.Damaged, sum.Replaced+sum.Losses, sum.Snapshots) == 0) {
		t.Error("the schedules miss a kind of event")
	}
}

// Three of five disks are lost, and the only survivor in reach has never joined.
func TestAReplicaThatNeverJoinedReusesNoLostTerm(t *testing.T) {
	if s, err := simulate(27011311, MostReplicas, sound, mostDisksLost); err != nil || s.Losses == 0 {
		t.Errorf("after %d losses: %v", s.Losses, err)
	}
}

// With -rates, this reports how often each flaw is caught.
func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for _, f := range []flaw{trustsOwnDisk, ignoresTerm, ignoresLast, asksOnePeer, reusesRun, noGenerations, sendsThenSyncs, pairsNoRuns, restoresInOneEra, keepsUnmarked, skipsNoTerms, keepsLostCommits} {
		p := map[flaw]plot{restoresInOneEra: restoredAgain, keepsUnmarked: restoredUnmarked, skipsNoTerms: mostDisksLost, keepsLostCommits: mostDisksLost}[f]
		replicas := FewestReplicas
		if f == pairsNoRuns {
			replicas = MostReplicas
		}
		const limit = 5000
		batch := uint64(32)
		if f == keepsUnmarked || f == keepsLostCommits {
			batch = 2 // some of its schedules end only as a storm, after a minute
		}
		var tried, caught uint64
		var example error
		for ; tried < *rates || caught == 0 && tried < limit; tried += batch {
			sweep(tried, batch, replicas, f, p, func(_ uint64, _ stats, err error) {
				// A leader that takes a replica's lost commits for its own sends it the next entry without end.
				if err != nil && (f == keepsLostCommits || !strings.Contains(err.Error(), storm)) {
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
		first, _ := simulate(seed, FewestReplicas, sound, oneLife)
		if second, _ := simulate(seed, FewestReplicas, sound, oneLife); first != second {
			t.Errorf("seed %d gave %+v, then %+v", seed, first, second)
		}
	}
}

func TestAHelloWithoutACheckpointIsRefusedAsTooOld(t *testing.T) {
	for _, runs := range []*[MostReplicas]uint64{nil, {}} {
		want := Hello{Term: 4, Last: Position{Term: 4, Index: 9}}
		wire := Message{From: 1, To: 2, FromRun: 3, Runs: runs, Hello: &want}.Marshal()
		if m, err := ParseMessage(wire[:len(wire)-binary.Size(want.Cosigned)]); !errors.Is(err, errTooShort) {
			t.Errorf("got %+v, %v", m.Hello, err)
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
