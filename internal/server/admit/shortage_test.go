package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A fleet is nodes that each finish ten questions a second, and are full from a queue of ten down to one of five.
type fleet struct {
	shortage
	queues []float64
	full   []bool
}

type tally struct{ early, late, served float64 } // refused before the draw and after it, and taken

// offer plays new questions at a multiple of the capacity, and returns shares of the capacity.
func (f *fleet) offer(load float64, length time.Duration) (t tally) {
	const speed, limit = 10, 10
	perTick := speed * Tick.Seconds()
	each := 1 / (speed * length.Seconds() * float64(len(f.queues)))
	for range length / Tick {
		for range int(load*perTick*float64(len(f.queues)) + rand.Float64()) {
			switch n := rand.N(len(f.queues)); {
			case f.refuses():
				t.early += each
			case f.full[n]:
				t.late += each
			default:
				t.served += each
				f.queues[n]++
				f.full[n] = f.queues[n] >= limit
			}
		}
		full := 0.0
		for n := range f.queues {
			f.queues[n] = max(f.queues[n]-perTick, 0)
			if f.full[n] = f.full[n] && f.queues[n] > limit/2; f.full[n] {
				full++
			}
		}
		f.step(full / float64(len(f.queues)))
	}
	return t
}

func newFleet(nodes int) *fleet {
	return &fleet{queues: make([]float64, nodes), full: make([]bool, nodes)}
}

func TestALastingShortageIsRefusedBeforeTheDraw(t *testing.T) {
	for _, nodes := range []int{3, 200} {
		for _, load := range []float64{4, 20} {
			f := newFleet(nodes)
			f.offer(load, 20*time.Second)
			if got := f.offer(load, 5*time.Minute); got.served < 0.95 || got.late > got.early {
				t.Errorf("%d nodes at %v times their capacity: %+v", nodes, load, got)
			}
			f.offer(0.5, 2*time.Second)
			if got := f.offer(0.5, 10*time.Second); got.early > 0 || f.engaged.Load() {
				t.Errorf("%d nodes, after %v times their capacity: %+v", nodes, load, got)
			}
		}
	}
}

func TestABriefOrPartialShortageIsLeftToTheNodes(t *testing.T) {
	f := newFleet(200)
	for range 10 {
		if got := f.offer(10, 8*time.Second).early + f.offer(0.5, 8*time.Second).early; got > 0 {
			t.Fatalf("bursts of 8 s had %v refused", got)
		}
	}
	for range time.Hour / Tick {
		if f.step(0.45); f.engaged.Load() {
			t.Fatal("most of the fleet has room, and questions are refused")
		}
	}
}

func TestFullNodesHoldBusyDevicesAtOnceAndNeverAQuestionThatHasItsSeat(t *testing.T) {
	r := newRig()
	r.Full = func() float64 { return 1 }
	for _, stage := range []struct {
		length time.Duration
		waits  [refusal.Begun + 1]int // 0 is for one that is admitted
	}{
		{Tick, [...]int{refusal.Waiting: shortWait, refusal.Begun: 0}},
		{8 * time.Second, [...]int{refusal.Waiting: shortWait, refusal.Begun: 0}},
		{4 * time.Second, [...]int{refusal.MaxWait, refusal.MaxWait, refusal.MaxWait, refusal.MaxWait, 0}},
	} {
		r.run(stage.length, 0, 0)
		for p, want := range stage.waits {
			if wait, ok := r.Admit(carrier, refusal.Priority(p), false); ok != (want == 0) || !ok && wait != want {
				t.Errorf("%v later, %q: admitted %v, with a wait of %d s", stage.length, refusal.Priority(p), ok, wait)
			}
		}
	}
}

// Holding busy devices keeps the share of full nodes under a half, however much they ask.
func TestBusyDevicesAreNotHeldForLongerThanOthersWaitAtTheirSeats(t *testing.T) {
	r := newRig()
	r.Full = func() float64 { return mostFull }
	r.run(12*time.Second, 0, 0)
	if wait, ok := r.Admit(carrier, refusal.Waiting, false); ok || wait != refusal.MaxWait {
		t.Errorf("a busy device: admitted %v, with a wait of %d s", ok, wait)
	}
	if _, ok := r.Admit(carrier, refusal.New, false); !ok {
		t.Error("half of the fleet has room, and a phone is refused")
	}
}
