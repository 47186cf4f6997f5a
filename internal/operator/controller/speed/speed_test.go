package speed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/launch"
)

func slowOnes(peers []Reading) (slow []int) {
	for i, slowness := range Judge(peers) {
		if slowness > 0 {
			slow = append(slow, i)
		}
	}
	return slow
}

func TestPacing(t *testing.T) {
	late := func(ms int, open float64) Reading {
		return Reading{launch.Speed{Late: time.Duration(ms) * time.Millisecond}, open}
	}
	untimed := Reading{Speed: launch.Speed{Untimed: true}}
	for name, c := range map[string]struct {
		odd, usual   Reading
		odds, others int
		slow         bool
	}{
		"a seat that stutters":              {late(28, 70), late(0, 70), 2, 98, true},
		"one in an idle pool":               {late(28, 6), late(0, 0), 2, 98, true},
		"the first to time themselves":      {late(28, 1), untimed, 10, 190, false},
		"one in a pool that was never used": {late(28, 1), untimed, 2, 98, true},
		"a whole host":                      {late(28, 70), late(3, 70), 8, 92, true},
		"a seat that is a little late":      {late(9, 70), late(0, 70), 2, 98, false},
		"an overloaded fleet":               {late(60, 70), late(20, 70), 2, 98, false},
		"a seat at which phones aim":        {late(28, 160), late(0, 70), 2, 98, false},
		"a whole zone":                      {late(28, 70), late(0, 70), 33, 67, false},
		"a seat that has hardly a peer":     {late(28, 70), late(0, 70), 1, 5, false},
		"a report that makes no sense":      {late(-50, -3), late(0, 70), 2, 98, false},
		"nodes that report nothing":         {Reading{}, Reading{}, 2, 98, false},
		"a pool with no seat to compare":    {Reading{}, Reading{}, 0, 0, false},
	} {
		got := slowOnes(slices.Concat(slices.Repeat([]Reading{c.odd}, c.odds), slices.Repeat([]Reading{c.usual}, c.others)))
		if c.slow && (len(got) != c.odds || got[c.odds-1] != c.odds-1) || !c.slow && got != nil {
			t.Errorf("%s: seats %v are slow", name, got)
		}
	}
}

// gpu returns a reading of a GPU that takes 6 ms for a step, and 16 ms more for each million tokens of context, to within a tenth.
func gpu(r *rand.Rand, batch, factor float64) Reading {
	token := (6e6 + 16*batch) * factor * (0.9 + 0.2*r.Float64())
	return Reading{Speed: launch.Speed{Token: time.Duration(token), Batch: int(batch)}}
}

func TestASlowGPUShowsAtAnyLoadAndNoBatchMakesASoundOneSlow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, usual := range []float64{0, 10e3, 50e3, 300e3, 1000e3} {
		missed := 0
		for range 200 {
			var peers []Reading
			// A slow GPU's answers stay open twice as long. The next seats are sound, and phones aim at them or leave them idle.
			peers = append(peers, gpu(r, 2*usual, 2))
			for _, batch := range []float64{0, 100e3, 200e3, 400e3, 800e3, 1700e3} {
				peers = append(peers, gpu(r, batch, 1))
			}
			for len(peers) < 100 {
				peers = append(peers, gpu(r, usual*math.Exp(0.4*r.NormFloat64()), 1))
			}
			switch got := slowOnes(peers); {
			case got == nil:
				missed++
			case !slices.Equal(got, []int{0}):
				t.Fatalf("with batches of %v tokens, seats %v are slow", usual, got)
			}
		}
		if missed > 2 {
			t.Errorf("with batches of %v tokens, the slow GPU was missed %d times in 200", usual, missed)
		}
	}
}

// A step also takes longer for each answer in it, however short their contexts are.
func TestManyShortAnswersMakeNoSoundSeatSlowAndExcuseNoSlowOne(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for _, usual := range []float64{2, 20} {
		seat := func(open, context, factor float64) Reading {
			reading := gpu(r, open*context, factor)
			reading.Open = open
			return reading
		}
		// The slow GPU has its usual share of questions, and a few by chance. 256 answers double the time of the next one's steps.
		peers := []Reading{seat(3*usual+4, 2000, 2.5), seat(256, 60, 2)}
		for len(peers) < 100 {
			peers = append(peers, seat(math.Round(usual*math.Exp(0.4*r.NormFloat64())), 2000, 1))
		}
		if got := slowOnes(peers); !slices.Equal(got, []int{0}) {
			t.Errorf("beside %v open answers, seats %v are slow", usual, got)
		}
	}
}

func TestASlowerKindOfMachineAndAFewLiarsMakeNoSoundSeatSlow(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	peers := []Reading{{Speed: launch.Speed{Token: 1, Batch: math.MaxInt}}, {Speed: launch.Speed{Token: 1, Batch: math.MinInt}}, {}}
	for i := range 100 {
		peers = append(peers, gpu(r, 300e3*r.Float64(), 1+0.8*float64(i/80)))
	}
	if got := slowOnes(peers); got != nil {
		t.Errorf("seats %v are slow", got)
	}
}
