package canary

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// By chance, eight draws fall on one seat of 20 once in a billion runs.
func TestChatProbesReachMoreSeatsThanOne(t *testing.T) {
	fabrictest.TokenKey()
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		f, seats := fabrictest.New(t, 20), map[uint32]bool{}
		f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			mu.Lock()
			seats[q.Seat] = true
			mu.Unlock()
			return write("{}")
		}
		cfg, _ := blindlot.ParseConfig(f.Config())
		client, err := blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage(), Transport: f})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		probe, err := Chat("chat", []byte(`{"messages": [{"role": "user", "content": "Hi"}]}`))
		for n := 0; n < 8 && err == nil; n++ {
			err = probe.Ask(t.Context(), client, fmt.Sprint(n))
		}
		if err != nil || len(seats) == 1 {
			t.Errorf("the probes met the seats %v: %v", seats, err)
		}
	})
}
