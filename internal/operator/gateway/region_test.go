package gateway

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestAGatewayDropsASeatThatTheApprovalPutsAbroad(t *testing.T) {
	f := viewtest.NewFleet(2, time.Now())
	m := f.Log.Manifest()
	f.ApprovePools(m, pool.Table{Pools: pool.List{
		{Name: "eu", Models: []string{"chat"}, Region: "eu", Roster: manifest.NewRoster(0), Releases: m.Releases, LeastLive: 1},
		{Name: "us", Models: []string{"chat"}, Region: "us", Roster: manifest.NewRoster(1, 2), Releases: m.Releases, LeastLive: 1},
	}})
	s, stopped := new(seats), false
	s.table.Store(&map[attest.Seat]*seat{0: {addr: "a"}, 1: {addr: "b", stop: func() { stopped = true }}})
	local := s.region.narrow(m)
	s.place(t.Context(), map[attest.Seat]string{0: "a", 1: "b", 2: "c"})
	if s.get(0) == nil || s.get(1) != nil || s.get(2) != nil || !stopped || listed(local, 1) || !listed(m, 1) {
		t.Errorf("it has the seats %v, of %v", *s.table.Load(), local.Seats)
	}
}
