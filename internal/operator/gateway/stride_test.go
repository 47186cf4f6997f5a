package gateway

import (
	"math/rand/v2"
	"testing"
)

// follow plays a node that obeys its shifts, and returns the shares of its ticks that were late and early.
// Each tick takes a step longer than usual with the given chance.
func follow(usual tick, slow float64) (late, early float64) {
	const count = 200_000
	var a alignment
	draws := rand.New(rand.NewPCG(1, 2))
	for n := range tick(count) {
		past := usual
		if draws.Float64() < slow {
			past = (usual + lateStep) % stride
		}
		switch past {
		case lateStep:
			late++
		case earlyStep:
			early++
		}
		if a.needsShift(a.shifts.Load(), (n+1)*stride+past, past) {
			usual = (usual + stride - past) % stride
		}
	}
	return late / count, early / count
}

func TestNoNodeKeepsMissingItsStrides(t *testing.T) {
	for _, usual := range []tick{0, lateStep, earlyStep} {
		for _, slow := range []float64{0.001, 0.005, 0.01, 0.012, 0.015, 0.02, 0.05, 0.1, 0.3, 0.5, 0.7, 0.9, 0.99} {
			late, early := follow(usual, slow)
			if t.Logf("step %d, %v slow: %.4f late, %.3f early", usual, slow, late, early); late > 0.01 {
				t.Error("over one tick in 100 was late")
			}
		}
	}
}

func TestARareMissCostsANodesChunksLittleTime(t *testing.T) {
	for _, usual := range []tick{0, lateStep, earlyStep} {
		if _, early := follow(usual, 0.005); early > 0.05 {
			t.Errorf("from step %d, %.0f%% of the ticks were held for over a step", usual, 100*early)
		}
	}
}
