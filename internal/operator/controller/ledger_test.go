package controller

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

func TestANewShardGetsEpochsOnlyOnceEverySpenderKnowsItsMembers(t *testing.T) {
	five := ledgerterms.ShardMembers{1: {Quorum: 3, Names: []string{"a", "b", "c", "d", "e"}}}
	other := ledgerterms.ShardMembers{1: {Quorum: 2, Names: []string{"a", "b", "c"}}}
	onCalendar(t, func(c *calendar) {
		wantNext := func(shard uint16, members ledgerterms.Members) {
			c.t.Helper()
			c.pass(24 * time.Hour)
			next, _ := c.m.LedgerEpoch(manifest.Tokens, c.m.Token.Epoch)
			for _, e := range []manifest.LedgerEpoch{next, c.m.Ledger[len(c.m.Ledger)-1]} {
				if !slices.Equal(e.Shards, []uint16{shard}) || !amend.SameMembers(ledgerterms.MembersOf(e)[1], members) {
					c.t.Fatalf("got %+v, want shard %d and %v", e, shard, members)
				}
			}
		}
		p := &c.l.cfg.Controller
		p.Gateways, p.Issuers = []serve.Endpoint{{Name: "gateway"}}, []serve.Endpoint{{Name: "issuer"}}
		p.Shards, p.Members = []uint16{1}, five
		c.l.ledger.noteShards("gateway", five)
		wantNext(0, ledgerterms.Members{})
		c.l.ledger.noteShards("issuer", other)
		wantNext(0, ledgerterms.Members{})
		c.l.ledger.noteShards("issuer", five)
		wantNext(1, five[1])

		// A later config cannot change the members of a shard that is in use.
		p.Members = other
		c.l.ledger.noteShards("gateway", other)
		c.l.ledger.noteShards("issuer", other)
		wantNext(1, five[1])
	})
}

func TestAConfigFromBeforeAShardOfThreeWasRemovedGivesItNoEpoch(t *testing.T) {
	three := ledgerterms.Members{Quorum: 2, Names: []string{"a", "b", "c"}}
	onCalendar(t, func(c *calendar) {
		afterADay := func(used bool) {
			c.t.Helper()
			if c.pass(24 * time.Hour); uses(homes.Epochs(c.m), 1) != used {
				c.t.Fatalf("the epochs are %+v", c.m.Ledger)
			}
		}
		p := &c.l.cfg.Controller
		p.Shards, p.Gateways = []uint16{1}, []serve.Endpoint{{Name: "gateway"}}
		afterADay(false)
		c.l.ledger.noteShards("gateway", ledgerterms.ShardMembers{0: three})
		afterADay(false)
		c.l.ledger.noteShards("gateway", ledgerterms.ShardMembers{0: three, 1: three})
		afterADay(true)
	})
}

func TestASpenderThatKnewEveryShardIsAskedAgain(t *testing.T) {
	c := new(controller)
	c.cfg.Controller = Policy{Shards: []uint16{0}, Gateways: []serve.Endpoint{{Name: "gateway"}}, Issuers: []serve.Endpoint{{Name: "issuer"}}}
	c.ledger.noteShards("gateway", ledgerterms.ShardMembers{0: {Quorum: 2, Names: []string{"a", "b", "c"}}})
	asked := map[mtls.Role]int{}
	for round := range 2 * askAllEvery {
		for role, spenders := range c.spendersToAsk(round) {
			asked[role] += len(spenders)
		}
	}
	if asked[mtls.Gateway] != 2 || asked[mtls.Issuer] != 2*askAllEvery {
		t.Errorf("the rounds asked %v", asked)
	}
}
