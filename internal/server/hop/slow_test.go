package hop_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/exchange"
)

// The relay's own gateway is never silent and never says that it is behind. The way to it is merely slow.
func TestARelayLeavesAGatewayThatIsSlowToReach(t *testing.T) {
	f := newFabric(struct{ testing.TB }{t}, "{}") // not in parallel with tests that would make both gateways slow
	f.phone("http1").recipient()
	var (
		phones  sync.WaitGroup
		stop    atomic.Bool
		refused atomic.Int64
	)
	defer phones.Wait()
	defer stop.Store(true)
	for i := range 64 {
		p := f.phone("http1")
		phones.Go(func() {
			for time.Sleep(time.Duration(i) * 4 * time.Millisecond); !stop.Load(); {
				next := time.Now().Add(256 * time.Millisecond)
				if _, err := p.send(exchange.BundleRequest(0)); err != nil {
					refused.Add(1)
				}
				time.Sleep(time.Until(next))
			}
		})
	}
	carries := func(gateway int) func() bool {
		return func() bool {
			its, others, refusals := f.valves[gateway].passed.Load(), f.valves[1-gateway].passed.Load(), refused.Load()
			time.Sleep(time.Second)
			its, others, refusals = f.valves[gateway].passed.Load()-its, f.valves[1-gateway].passed.Load()-others, refused.Load()-refusals
			t.Logf("gateway %d carried %d bytes and the other %d, with %d refusals", gateway, its, others, refusals)
			return its > 3*others && refusals == 0
		}
	}
	f.valves[0].lag.Store(int64(110 * time.Millisecond))
	time.Sleep(time.Second) // the start of the lag is a silence
	eventually(t, "the other zone's gateway took the load", carries(1))
	f.valves[0].lag.Store(0)
	f.valves[1].lag.Store(int64(110 * time.Millisecond))
	eventually(t, "the load came back", carries(0))
}
