package world_test

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
)

// Gateways take a moment to see that a whole pool is dead, and blame each seat meanwhile.
func TestAQuestionFromTheInstantOfAPoolsDeathIsAnsweredInAnotherRegion(t *testing.T) {
	world.Simulate(t, world.Config{Regions: []world.Region{{"eu", 8}, {"us", 8}}}, func(t *testing.T, w *world.World) {
		c := newClientOn(t, w, "phone", "eu", "us")
		time.Sleep(5 * time.Second)
		for n, want := range []string{"eu", "us", "us"} {
			if a, err := c.Ask(t.Context(), fmt.Append(nil, n)); err != nil || a.Pool != want {
				t.Fatalf("question %d got %+v, %v", n, a, err)
			}
			for seat := attest.Seat(0); n == 0 && seat < 8; seat++ {
				w.Node(seat).Crash()
			}
		}
		status, err := c.Status()
		t.Log("REDRAWS", status.Redraws)
		if err != nil || status.Redraws == 0 {
			t.Errorf("no redraw is left: %v", err)
		}
	})
}
