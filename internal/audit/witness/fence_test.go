package witness

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/viewtest"
)

// playTwins runs one schedule in which two machines have the key of witness 0. Both restart, on any disk, and the log shows
// them different branches, also at one moment. No other witness's disk is damaged, and one is hostile.
func playTwins(t *testing.T, seed uint64, weaken func(*witness)) (cosignatures int, err error) {
	synctest.Test(t, func(t *testing.T) {
		w, random := newWorld(t, seed, weaken), rand.New(rand.NewPCG(seed, 2))
		w.addTwin()
		time.Sleep(time.Second)
		// Each machine is mostly shown more of the branch that it saw last. They part after some steps.
		last, size, parting := map[int]*viewtest.Log{0: w.trunk, twin: w.trunk}, w.trunk.Size(), random.IntN(6)
		for step := range 14 {
			w.weather(random)
			target := twin * random.IntN(2)
			switch action := random.IntN(10); {
			case action < 7:
				size++ // no two have one size, which would halt
				log := grow(last[target].Fork(last[target].Size()), int(size-last[target].Size()))
				if last[target] = log; step < parting {
					last[twin-target] = log
				}
				w.tasks.Go(func() { w.offer(target, log) })
			case action < 8:
				w.restart(target, []func([][]byte) []byte{sameDisk, emptyDisk}[random.IntN(2)])
			case action < 9:
				w.restart(1+random.IntN(hostile-1), sameDisk)
			default:
				w.mu.Lock()
				w.reaches = target
				w.mu.Unlock()
			}
			time.Sleep(time.Duration(random.Int64N(int64([]time.Duration{50 * time.Millisecond, 4 * time.Second, 4 * time.Second}[random.IntN(3)]))))
		}
		w.setRoute(promptly)
		time.Sleep(20 * time.Second)
		for _, i := range []int{0, twin} {
			w.offer(i, last[i])
		}
		err, cosignatures = w.conflict(), len(w.members[0].cosigned)
	})
	return cosignatures, err
}

func TestSimulationTwinsDoNotContradictEachOther(t *testing.T) { game(playTwins).wantNoFault(t) }

func TestSimulationCatchesWeakerFences(t *testing.T) {
	game(playTwins).wantEachCaught(t, map[string]func(*witness){
		"no look for a newer claim": func(w *witness) { w.quorums.fence = 0 },
		"a claim hears nobody":      func(w *witness) { w.step = func() uint64 { w.quorums.hear = 0; return 1 } },
	})
}

// The peers that hold the twin's claim, and those that the first machine asks, have only the hostile one in common.
func TestAHostilePeerCannotHideATwin(t *testing.T) {
	for spared, wantFork := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, func(w *witness) { w.quorums.deposit, w.quorums.fence = 4-spared, 4-spared })
			w.offer(0, w.trunk)
			w.setRoute(only(map[int][]int{0: {1, 2, hostile}, twin: {3, 4, 5, hostile}}))
			w.addTwin()
			time.Sleep(time.Second)
			w.offer(twin, grow(w.trunk.Fork(2), 1))
			w.offer(0, grow(w.trunk.Fork(2), 2))
			if err := w.conflict(); (err != nil) != wantFork {
				t.Errorf("with %d peers fewer: %v", spared, err)
			}
		})
	}
}

func TestATwinsDepositThatIsPassedOnStillBinds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		w.offer(0, w.trunk)
		w.addTwin()
		time.Sleep(time.Second)
		if !w.offer(twin, grow(w.trunk.Fork(2), 1)) {
			t.Fatal("the twin does not cosign")
		}
		time.Sleep(time.Second)
		first, _ := w.find(0)
		second, _ := w.find(twin)
		for _, d := range second.state.Deposits {
			body, _ := json.Marshal(depositRequest{strings.Repeat("n", nonceSize), d})
			first.serveDeposit(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/deposit", bytes.NewReader(body)))
		}
		w.offer(0, grow(w.trunk.Fork(2), 2))
		if err := w.conflict(); err != nil {
			t.Error(err)
		}
	})
}

func TestTwinsBothFollowAnHonestLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		w.addTwin()
		time.Sleep(time.Second)
		log := w.trunk
		for _, i := range []int{0, twin, 0, 0, twin, 0} {
			log = grow(log.Fork(log.Size()), 1)
			if !w.offer(i, log) {
				t.Errorf("machine %d does not cosign %d entries", i, log.Size())
			}
		}
	})
}

// Each witness does just what C2SP asks of it, and no later checkpoint can extend both branches.
func TestKnownIssueAThiefOfTheLogsKeyStrandsTheWitnesses(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		stolen, honest := grow(w.trunk.Fork(2), 1), grow(w.trunk.Fork(2), 2)
		cosigners := 0
		for i := range 7 {
			if i < 3 {
				w.offer(i, stolen)
			}
			if w.offer(i, honest) {
				cosigners++
			}
		}
		if cosigners >= 5 {
			t.Fatal("the known issue did not show: a quorum cosigns the true log")
		}
		t.Skip("expected to fail: a thief of the log's key has left too few witnesses on the true branch")
	})
}

// Beside one witness on other software, each of ours has five peers. It needs four of them to start, and three from then on.
func TestAWitnessThatIsReadyNeedsNoMorePeersThanADepositDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, func(w *witness) { w.meet(Config{Peers: w.cfg.Peers[:hostile]}, w.circle.Load().client) })
		w.crash(4)
		w.crash(5)
		w.want(4, w.trunk, 0, 1, 2, 3)
	})
}

// Each of their writes outlasts a call. The witness needs one of the three for its claim.
func TestAWitnessStartsBesideThreeSlowDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		w.mu.Lock()
		for _, m := range w.members[1:4] {
			m.sync = callTimeout + 400*time.Millisecond
		}
		w.mu.Unlock()
		w.restart(0, sameDisk)
		time.Sleep(10 * time.Second)
		if !w.caughtUp(0) {
			t.Error("it has not claimed its key")
		}
	})
}
