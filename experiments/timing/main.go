// Command timing looks for secrets in the time that our own arithmetic takes.
//
// The method is that of dudect (Reparaz, Balasch and Verbauwhede, "Dude, is my code constant time?").
// An operation is timed on one fixed input and on random ones, in a random order, and Welch's t-test
// says whether the two kinds differ. It can find a leak, and cannot prove that there is none. It sees
// time alone, and only on the processor that it runs on.
//
// Controls with a leak put in on purpose run first. The exit status is 1 if one of them is missed,
// or if anything else leaks.
//
//	cd experiments && go run ./timing                        # with AVX-512 IFMA, where there is any
//	GODEBUG=cpu.avx512ifma=off go run ./timing -only hpke    # without
//	go run -tags purego ./timing                             # with no assembly at all
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/operator/ifma"
)

var (
	each = flag.Duration("each", 10*time.Second, "how long to spend on each operation")
	only = flag.String("only", "", "run the controls, and the operations whose names contain this")
)

// threshold is the t beyond which dudect calls a difference a leak.
const threshold = 10

// A target is an operation. prepare makes its input, which is not timed, and returns the call.
// It must do the same for both kinds of input but choose their values.
type target struct {
	name    string
	leaky   bool // on purpose
	prepare func(fixed bool) func()
}

func main() {
	flag.Parse()
	runtime.LockOSThread()
	debug.SetGCPercent(-1) // collections run between batches
	fmt.Printf("IFMA: %v\n%-58s %9s %10s %8s %10s\n", ifma.Supported(), "operation: what is fixed", "calls", "median ns", "|t|", "±ns")
	status := 0
	for _, t := range slices.Concat(controls(), operations()) {
		if !t.leaky && !strings.Contains(t.name, *only) {
			continue
		}
		r := measure(t, *each)
		verdict := map[bool]string{false: "", true: "leaks"}[r.t > threshold]
		if r.t > threshold != t.leaky {
			verdict, status = map[bool]string{false: "LEAKS", true: "MISSED"}[t.leaky], 1
		}
		fmt.Printf("%-58s %9d %10.0f %8.1f %10.1f  %s\n", t.name, r.calls, r.median, r.t, r.resolution, verdict)
	}
	os.Exit(status)
}

type result struct {
	calls      int
	median     float64
	t          float64 // the greatest at any cut
	resolution float64 // the least difference in the means that would have been called a leak, at one cut
}

func measure(t target, spend time.Duration) (r result) {
	const batch = 256
	var times [2][]float64
	calls, kinds, took := make([]func(), batch), make([]int, batch), make([]time.Duration, batch)
	for began, round := time.Now(), 0; round < 2 || time.Since(began) < spend; round++ {
		if round%16 == 0 {
			runtime.GC()
		}
		for i := range calls {
			kinds[i] = rand.IntN(2)
			calls[i] = t.prepare(kinds[i] == 0)
		}
		for i, call := range calls {
			start := time.Now()
			call()
			took[i] = time.Since(start)
		}
		// A shared machine's speed drifts, so each time is taken from its batch's median.
		median := slices.Sorted(slices.Values(took))[batch/2]
		r.median += (float64(median) - r.median) / float64(round+1)
		for i, kind := range kinds {
			times[kind] = append(times[kind], float64(took[i]-median))
		}
	}
	all := slices.Concat(times[0], times[1])
	for i := range all {
		all[i] = math.Abs(all[i])
	}
	slices.Sort(all)
	r.calls = len(all)
	// Interrupts make long tails, which hide a small difference. So the test is made at several cuts.
	for _, share := range []float64{0.25, 0.5, 0.75, 0.9, 0.99} {
		cut := all[int(share*float64(len(all)))]
		difference, deviation := welch(times[0], times[1], cut)
		if r.t = max(r.t, math.Abs(difference)/max(deviation, 1e-9)); share == 0.75 {
			r.resolution = threshold * deviation
		}
	}
	return r
}

// welch returns the difference of two means and its standard deviation, with values clamped to ±cut.
// Dropping them instead would lose a leak that is larger than the cut.
func welch(a, b []float64, cut float64) (difference, deviation float64) {
	moments := func(values []float64) (mean, varianceOfMean float64) {
		var sum, squares float64
		for _, v := range values {
			v = min(max(v, -cut), cut)
			sum, squares = sum+v, squares+v*v
		}
		n := float64(len(values))
		return sum / n, (squares - sum*sum/n) / (n - 1) / n
	}
	meanA, varA := moments(a)
	meanB, varB := moments(b)
	return meanA - meanB, math.Sqrt(varA + varB)
}
