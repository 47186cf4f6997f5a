package world_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
)

var lossyQuestions = flag.Int("lossy-questions", 0, "how many questions of each kind to time at 1% loss")

// eachWarmQuestion gives test a function that lets time pass, calls ready, asks, and returns the wait beyond one round trip.
func eachWarmQuestion(t *testing.T, path simnet.Path, test func(t *testing.T, w *world.World, ask func(ready func()) time.Duration)) {
	for _, later := range []bool{false, true} {
		for name, pause := range map[string]time.Duration{"kept": 6 * time.Second, "new": 26 * time.Second} {
			t.Run(fmt.Sprintf("later=%t,connection=%s", later, name), func(t *testing.T) {
				simulateChatter(t, world.Config{Seed: 1}, path, func(c *chatter, w *world.World) {
					text := strings.Repeat("q", 3000)
					turn, asked := c.open(text), 0
					test(c.t, w, func(ready func()) time.Duration {
						if asked++; later && asked%20 == 0 { // so that the chat stays short
							turn = c.open(fmt.Sprint(asked, text))
						}
						time.Sleep(pause)
						ready()
						if later {
							return turn() - trip
						}
						began := time.Now()
						c.open(fmt.Sprint(asked, text))
						return time.Since(began) - trip
					})
				})
			})
		}
	}
}

func TestAnyOneLostDatagramCostsAWarmPhoneAboutOneRoundTrip(t *testing.T) {
	eachWarmQuestion(t, simnet.Path{Delay: trip / 2}, func(t *testing.T, w *world.World, ask func(func()) time.Duration) {
		usual := ask(func() {})
		for _, up := range []bool{true, false} {
			var (
				costs []time.Duration
				ahead atomic.Int64 // of the one to lose
			)
			for costs == nil || ahead.Swap(-1) < 0 {
				costs = append(costs, ask(func() {
					ahead.Store(int64(len(costs)))
					w.Net.Lose(func(p simnet.Packet) bool {
						return (up && p.From == "phone" || !up && p.To == "phone") && ahead.Add(-1) == -1
					})
				})-usual)
			}
			if t.Logf("up=%t: %v, and then %v", up, usual, costs); slices.Max(costs) > 85*time.Millisecond {
				t.Fail()
			}
		}
	})
}

func TestWaitsAtOnePercentLoss(t *testing.T) {
	if *lossyQuestions == 0 {
		t.Skip("a measurement, which needs -lossy-questions")
	}
	eachWarmQuestion(t, simnet.Path{Delay: trip / 2, Loss: 0.01}, func(t *testing.T, _ *world.World, ask func(func()) time.Duration) {
		waits := make([]time.Duration, *lossyQuestions)
		for i := range waits {
			waits[i] = ask(func() {})
		}
		slices.Sort(waits)
		t.Logf("p50 %v, p98 %v, p99 %v, p99.5 %v", waits[len(waits)/2], waits[len(waits)*98/100], waits[len(waits)*99/100], waits[len(waits)*995/1000])
	})
}
