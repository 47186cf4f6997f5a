package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// All gateways start together. One host passes a packet a second for each of its links, which is four times what idle links take,
// and far too few for their dials to end in time.
func TestGatewaysThatStartTogetherReachEverySeatOfASlowHost(t *testing.T) {
	const seats, platforms, gateways = 300, 3, 6
	fleet.Run(t, fleet.Options{Size: topology.Size{Seats: seats, Platforms: platforms, Gateways: gateways}}, func(f *fleet.Fleet) {
		all := f.Machines(mtls.Gateway)
		reach := func(least float64) func() error {
			return func() error {
				for _, g := range all {
					if n := g.Metric("blindlot_gateway_seats_connected"); n < least {
						return fmt.Errorf("%s reaches %v seats", g.Name, n)
					}
				}
				return nil
			}
		}
		for _, g := range all {
			g.Kill()
		}
		time.Sleep(time.Second)
		f.Net.LimitPackets(f.Machines(mtls.Platform)[0].Name, gateways*seats/platforms)
		for _, g := range all {
			g.Start()
		}
		began := time.Now()
		time.Sleep(4 * time.Second)
		f.Must(reach(seats - seats/platforms)())
		f.Must(fleet.Await(time.Minute, reach(seats)))
		t.Logf("they reached every seat after %v", time.Since(began))
	})
}
