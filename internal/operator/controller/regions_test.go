package controller

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
)

func twoPools() pool.Table {
	release := []attest.Measurement{{1}}
	return pool.Table{Pools: pool.List{
		{Name: "eu", Models: []string{"chat"}, Region: "eu", Roster: manifest.NewRoster(0), Releases: release, LeastLive: 1},
		{Name: "us", Models: []string{"chat"}, Region: "us", Roster: manifest.NewRoster(1), Releases: release, LeastLive: 1},
	}}
}

func TestARegionOpensOnlyWithANewEpochThatEveryServerKnowsOf(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		p, us := &c.l.cfg.Controller, pool.TagOf("us", "eu")
		afterADay := func(open bool) {
			c.t.Helper()
			before := homes.Epochs(c.m)
			c.pass(24 * time.Hour)
			for _, e := range homes.Epochs(c.m) {
				if old, listed := homes.Find(before, e.Kind, e.Number); listed && !e.Continues(old) {
					c.t.Fatalf("%+v became %+v", old, e)
				}
			}
			if err := p.checkRegions(twoPools().Pools, c.m); takesTokens(c.m, us) != open || (err == nil) != open {
				c.t.Fatalf("the epochs are %+v, and an approval gets %v", homes.Epochs(c.m), err)
			}
		}
		confirm := func(server string, shard uint16) {
			c.l.ledger.noteShards(server, manifest.ShardMembers{shard: {Names: []string{"a", "b", "c"}}})
		}
		old := *p
		p.Shards, p.Gateways = []uint16{0, 1}, []serve.Endpoint{{Name: "gateway-eu", Zone: "a"}, {Name: "gateway-us", Zone: "b"}}
		p.Regions = []Region{
			{Name: "eu", Zones: []string{"a"}, Shards: []uint16{0}, Ledgers: []serve.Endpoint{{Name: "replica"}}},
			{Name: "us", Zones: []string{"b"}, Shards: []uint16{1}},
		}
		confirm("gateway-eu", 0)
		confirm("gateway-us", 1)
		afterADay(false)
		afterADay(false)
		confirm("replica", 0)
		confirm("gateway-us", 0)
		afterADay(false)
		afterADay(false)
		confirm("gateway-us", 1)
		c.pass(time.Minute)
		for _, e := range homes.At(c.m, us).Ledger {
			if (e.Shards != nil) != (e.Kind == manifest.Quota) {
				c.t.Errorf("in the new region, %s epoch %d has the shards %v", e.Kind, e.Number, e.Shards)
			}
		}
		afterADay(false)
		afterADay(true)

		// A replica whose config is from before the region leads.
		*p, c.m.Approval = old, new(manifest.Approval)
		if err := drafting.FillPools(twoPools(), c.m.Approval); err != nil {
			c.t.Fatal(err)
		}
		afterADay(true)
		afterADay(true)
	})
}
