package fleet_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// With the log down, no manifest closes the dead pool. Only its gateways can tell a phone to stay away.
func TestARegionWithoutNodesThatStaysListedCostsOneRedraw(t *testing.T) {
	const seats = 4
	regions := fleet.Options{Pools: []topology.PoolPlan{
		{Name: "eu", Region: "eu", Models: []string{"m"}, Nodes: seats}, {Name: "us", Region: "us", Models: []string{"m"}, Nodes: seats},
	}}
	fleet.Run(t, regions, func(f *fleet.Fleet) {
		var paid atomic.Int32
		phone := f.NewPhone(fleet.PhoneOptions{Watcher: countPaid(&paid)})
		wantAnswerIn := func(pool string) {
			t.Helper()
			if got := phone.MustAsk().Pool; got != pool {
				t.Fatalf("the answer is from %s, and not from %s", got, pool)
			}
		}
		wantAnswerIn("eu")
		var dead []*fleet.Machine
		for _, m := range f.Topology.With(mtls.Platform) {
			if m.Seats[0] < seats {
				dead = append(dead, f.Machine(m.Name))
			}
		}
		for _, m := range append(f.Machines(mtls.Log), dead...) {
			m.Kill()
		}
		time.Sleep(5 * time.Second)
		for range 6 {
			wantAnswerIn("us")
			time.Sleep(20 * time.Second)
		}
		if paid.Load() > 1 {
			t.Errorf("it paid %d times in two minutes", paid.Load())
		}

		for _, m := range dead {
			m.Start()
		}
		time.Sleep(35 * time.Second)
		phone.MustAsk() // Its probe ends the loss.
		time.Sleep(time.Second)
		wantAnswerIn("eu")
	})
}

func countPaid(paid *atomic.Int32) *client.Watcher {
	return &client.Watcher{Draw: func(_ context.Context, d client.Draw) {
		if d.Kind == client.Paid {
			paid.Add(1)
		}
	}}
}
