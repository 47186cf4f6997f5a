package gateway

import (
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
)

func TestAGatewayMustReachHalfOfTheListedSeats(t *testing.T) {
	for _, c := range []struct {
		listed, reached int
		ready           bool
	}{{0, 0, true}, {4, 2, true}, {4, 1, false}, {1, 0, false}} {
		table := map[attest.Seat]*seat{}
		for i := range 10 {
			s := new(seat)
			s.listed.Store(i < c.listed)
			s.node.Store(&node{link: &world{silent: i >= c.reached}})
			table[attest.Seat(i)] = s
		}
		var all seats
		all.table.Store(&table)
		if err := all.inReach(); (err == nil) != c.ready {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
