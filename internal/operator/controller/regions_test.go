package controller

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

func twoPools() pool.Table {
	release := []attest.Measurement{{1}}
	return pool.Table{Pools: pool.List{
		{Name: "eu", Models: []string{"chat"}, Region: "eu", Roster: manifest.NewRoster(0), Releases: release, LeastLive: 1},
		{Name: "us", Models: []string{"chat"}, Region: "us", Roster: manifest.NewRoster(1), Releases: release, LeastLive: 1},
	}}
}

func TestARosterGainsNoSeatThatItsRegionsGatewaysWouldNotFind(t *testing.T) {
	p := Policy{Regions: []Region{{Name: "eu", Zones: []string{"a"}}, {Name: "us", Zones: []string{"b"}}}}
	for name, c := range map[string]struct {
		pool     int
		zone     string
		approved bool
	}{
		"a listed zone":                  {1, "b", true},
		"a new zone of a later region":   {1, "new", false},
		"a new zone of the first region": {0, "new", true},
		"another region's zone":          {0, "b", false},
		"a platform that was not heard":  {1, "", true},
	} {
		after, seats := twoPools().Pools, []health.Seat{2: {Zone: c.zone, Heard: c.zone != ""}}
		after[c.pool].Roster = manifest.NewRoster(attest.Seat(c.pool), 2)
		if err := p.checkZones(twoPools().Pools, after, seats); (err == nil) != c.approved {
			t.Errorf("%s: %v", name, err)
		}
		if err := p.checkZones(after[:1], after, seats); c.pool > 0 && (err == nil) != c.approved {
			t.Errorf("%s, in a new pool: %v", name, err)
		}
		if err := p.checkZones(after, after, seats); err != nil {
			t.Errorf("%s, in a renewal: %v", name, err)
		}
	}
}

func TestAnApprovalWithASeatOfAnotherRegionIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now, func(m *manifest.Manifest) { m.Approval.Roster = manifest.FirstSeats(9) })
		b.reread.Store(&Policy{Shards: []uint16{0}, Regions: []Region{{Zones: []string{"a"}, Shards: []uint16{0}}, {Name: "us", Zones: []string{"b"}}}})
		b.watch.mu.Lock()
		b.watch.table.Heartbeat(time.Now(), health.Platform{Name: "abroad"}, api.Heartbeat{Zone: "b", Seats: []api.SeatHealth{{Seat: 9}}})
		b.watch.mu.Unlock()
		time.Sleep(time.Second)
		next := b.signers.SignApproval(manifest.Approval{
			Serial: 2, Expiry: time.Now().Add(time.Hour).Truncate(time.Second), Roster: manifest.FirstSeats(10), Releases: []attest.Measurement{b.release},
		})
		_, err := b.approve(httptest.NewRequest(http.MethodPost, "/", nil), api.ApprovalOrder{Approval: next})
		if !errors.Is(err, problem.Conflict) || !strings.Contains(err.Error(), `seat 9 is in zone "b"`) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAGatewayThatTheConfigDoesNotListBelongsToItsOwnRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, party := newBench(t, 2, time.Now), mtlstest.New(t)
		b.reread.Store(&Policy{
			Shards: []uint16{0}, Gateways: []serve.Endpoint{{Name: "listed", Zone: "a"}},
			Regions: []Region{{Zones: []string{"a"}, Shards: []uint16{0}}, {Name: "us", Zones: []string{"b"}}},
		})
		b.watch.mu.Lock()
		for seat, zone := range []string{"a", "b"} {
			b.watch.table.Heartbeat(time.Now(), health.Platform{Name: zone}, api.Heartbeat{Zone: zone, Seats: []api.SeatHealth{{Seat: attest.Seat(seat), Addr: zone, Ready: true}}})
		}
		b.watch.mu.Unlock()
		time.Sleep(200 * time.Millisecond)
		for name, want := range map[string]attest.Seat{"listed": 0, "new": 1} {
			files, r, says := party.Files(mtls.Gateway, name), httptest.NewRequest(http.MethodPost, "/", nil), api.Sender{Zone: "b"}
			pair, err := tls.LoadX509KeyPair(string(files.Cert), string(files.Key))
			if err != nil {
				t.Fatal(err)
			}
			r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{pair.Leaf}}}
			places := b.places(r, api.DirectoryQuery{Sender: says, Since: new(uint64)}).Places
			doubts, _ := b.report(r, api.Report{Sender: says})
			if len(places) != 1 || places[0].Seat != want || doubts.Seats != manifest.NewRoster(want) {
				t.Errorf("gateway %q is given %v, and asked about seats %v", name, places, doubts.Seats.Seats())
			}
		}
	})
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
			c.l.ledger.noteShards(server, ledgerterms.ShardMembers{shard: {Names: []string{"a", "b", "c"}}})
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
