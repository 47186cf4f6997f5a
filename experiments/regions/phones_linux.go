package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot"
)

const (
	phones = 30
	gap    = 600 * time.Millisecond
	warmUp = 3 * time.Second
)

// A tally holds the questions that began in one phase.
type tally struct {
	mu       sync.Mutex
	waits    []time.Duration
	outcomes map[string]int
}

func (t *tally) add(wait time.Duration, outcome string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outcomes == nil {
		t.outcomes = map[string]int{}
	}
	t.waits = append(t.waits, wait.Round(100*time.Microsecond))
	t.outcomes[outcome]++
}

func playPhones(ctx context.Context, allowed []string) {
	var keys map[string]any
	check(json.Unmarshal(must(os.ReadFile(*device)), &keys))
	keys["regions"] = allowed
	cfg := must(blindlot.ParseConfig(must(json.Marshal(keys))))
	tallies, first := make([]tally, len(phases())), time.Now().Add(warmUp)
	var asking sync.WaitGroup
	for range phones {
		time.Sleep(gap / phones)
		asking.Go(func() {
			c := must(blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()}))
			for began := time.Now(); int(began.Sub(first) / *phase) < len(tallies); began = time.Now() {
				if wait, outcome := ask(ctx, c); began.After(first) {
					tallies[began.Sub(first) / *phase].add(wait, outcome)
				}
				time.Sleep(gap - time.Since(began))
			}
		})
	}
	asking.Wait()
	for i, name := range phases() {
		t := &tallies[i]
		if slices.Sort(t.waits); len(t.waits) > 0 {
			n := len(t.waits)
			fmt.Printf("%-8s %-7s p50 %v, p99 %v, longest %v: %v\n", *regions, name, t.waits[n/2], t.waits[n*99/100], t.waits[n-1], t.outcomes)
		}
	}
}

// ask returns the pool that answered, or why none did.
func ask(ctx context.Context, c *blindlot.Client) (time.Duration, string) {
	question, began := []byte(rand.Text()), time.Now()
	a, err := c.Ask(ctx, question)
	wait, want := time.Since(began), sha256.Sum256(question)
	for range 10_000 { // as the built-in inference does
		want = sha256.Sum256(want[:])
	}
	switch {
	case err != nil:
		return wait, "FAILED " + string(blindlot.CodeOf(err))
	case string(a.Body) != hex.EncodeToString(want[:]):
		return wait, "WRONG"
	case a.Draws > 1:
		return wait, a.Pool + " after a redraw"
	default:
		return wait, a.Pool
	}
}
