package world_test

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
)

func TestARelayTakesNoRouteToItsGatewaysForAQueue(t *testing.T) {
	world.Simulate(t, world.Config{Relays: 1, Gateways: 1, Seats: 1}, func(t *testing.T, w *world.World) {
		c := newClient(t, w)
		for _, trip := range []time.Duration{10 * time.Millisecond, 180 * time.Millisecond, 400 * time.Millisecond} {
			w.Net.SetPath(w.Relays[0].Name, w.Gateways[0].Name, simnet.Path{Delay: trip / 2})
			for i := range 5 {
				if _, err := c.Ask(t.Context(), fmt.Append(nil, trip, i)); err != nil {
					t.Fatal(err)
				}
				if wait := w.Relays[0].Gauge("blindlot_queue_delay_seconds"); wait > 0 {
					t.Fatalf("at a round trip of %v, the relay sees a queue of %.3f s", trip, wait)
				}
			}
		}
	})
}
