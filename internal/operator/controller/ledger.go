package controller

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

const (
	// askSpendersEvery paces the questions to gateways and issuers that do not yet know every shard, and askSpenderFor bounds one.
	askSpendersEvery, askSpenderFor = time.Second, 3 * time.Second
	// askAllEvery is how many rounds of those questions pass before the others are asked too, since their configs may have dropped a shard.
	askAllEvery = 10
)

// ledgerReports is what servers have told this replica of the log about their shards. It is safe for concurrent use.
type ledgerReports struct {
	mu sync.Mutex
	// shards has what each gateway and issuer last said of its config, by name.
	shards map[string]ledgerterms.ShardMembers
}

func (r *ledgerReports) noteShards(spender string, known ledgerterms.ShardMembers) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shards == nil {
		r.shards = map[string]ledgerterms.ShardMembers{}
	}
	r.shards[spender] = known
}

// unaware returns, by role, the servers that have not said that they know the policy's shards in their region.
// With regions that takes the ledger's replicas too, since one of an earlier release votes in no epoch that has homes.
func (r *ledgerReports) unaware(p Policy) map[mtls.Role][]serve.Endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	knows := func(spender serve.Endpoint) bool {
		own, said := p.regionOf(spender.Zone), r.shards[spender.Name]
		return !slices.ContainsFunc(p.Shards, func(shard uint16) bool {
			members, listed := p.Members[shard]
			return slices.Contains(own.Shards, shard) && (said[shard].Names == nil || listed && !amend.SameMembers(members, said[shard]))
		})
	}
	all := map[mtls.Role][]serve.Endpoint{
		mtls.Gateway: slices.DeleteFunc(slices.Clone(p.Gateways), knows),
		mtls.Issuer:  slices.DeleteFunc(slices.Clone(p.Issuers), knows),
	}
	for _, region := range p.Regions {
		for _, replica := range region.Ledgers {
			if r.shards[replica.Name] == nil {
				all[mtls.Ledger] = append(all[mtls.Ledger], replica)
			}
		}
	}
	return all
}

// spendersToAsk returns, by role, the servers that one round asks for their shards.
func (c *controller) spendersToAsk(round int) map[mtls.Role][]serve.Endpoint {
	p := c.policy()
	all := c.ledger.unaware(p)
	if round%askAllEvery == 0 {
		all[mtls.Gateway], all[mtls.Issuer] = p.Gateways, p.Issuers
	}
	return all
}

// askSpenders keeps up with the shards that each server knows, until ctx ends.
func (c *controller) askSpenders(ctx context.Context, id *mtls.Identity) {
	for round := 0; sleep.For(ctx, askSpendersEvery) == nil; round++ {
		var calls sync.WaitGroup
		for role, spenders := range c.spendersToAsk(round) {
			for _, spender := range spenders {
				calls.Go(func() { c.askSpender(ctx, id.Transport(mtls.Peer{Role: role, Name: spender.Name}), spender) })
			}
		}
		calls.Wait()
	}
}

func (c *controller) askSpender(ctx context.Context, via http.RoundTripper, spender serve.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, askSpenderFor)
	defer cancel()
	client := &http.Client{Transport: via}
	defer client.CloseIdleConnections()
	var known ledgerterms.ShardMembers
	if serve.GetJSON(ctx, client, spender.URL(ledger.ShardsPath), &known) == nil {
		c.ledger.noteShards(spender.Name, known)
	}
}

// unawareSpenders returns the servers that keep new shards from getting epochs.
func (c *controller) unawareSpenders() []serve.Endpoint {
	all := c.ledger.unaware(c.policy())
	return slices.Concat(all[mtls.Gateway], all[mtls.Issuer], all[mtls.Ledger])
}

// ledgerPolicy returns the policy by which epochs are opened after m. It has a shard that m does not use only once every spender knows that shard.
func (c *controller) ledgerPolicy(m *manifest.Manifest) Policy {
	p := c.policy()
	if len(m.Ledger) == 0 || len(c.unawareSpenders()) == 0 {
		return p
	}
	open := homes.Epochs(m)
	p.Shards = slices.DeleteFunc(slices.Clone(p.Shards), func(shard uint16) bool { return !uses(open, shard) })
	// A new region may have been given shards that another has now.
	p.Regions = slices.DeleteFunc(slices.Clone(p.Regions), func(r Region) bool { return newestHomes(open).Shards(p.tagOf(r)) == nil })
	return p
}

func uses(open []homes.Epoch, shard uint16) bool {
	return slices.ContainsFunc(open, func(e homes.Epoch) bool { return e.Homes.With(shard) != nil })
}

// shardMembers gives the members of the shards that the open epochs name. What m says of a shard that it uses stands.
func (p Policy) shardMembers(m *manifest.Manifest, open []homes.Epoch) ledgerterms.ShardMembers {
	all, before := ledgerterms.ShardMembers{}, homes.Epochs(m)
	for shard, members := range p.Members {
		// A shard that m uses without listing it has three replicas.
		if !uses(before, shard) || len(members.Names) == 3 {
			all[shard] = members
		}
	}
	maps.Copy(all, ledgerterms.MembersIn(m))
	maps.DeleteFunc(all, func(shard uint16, _ ledgerterms.Members) bool { return !uses(open, shard) })
	return all
}

// maxShards leaves a manifest's list room for the shards of all six open epochs, even if no two share one.
const maxShards = 255 / 6

func validateMembers(all ledgerterms.ShardMembers) error {
	if len(all) > maxShards {
		return fmt.Errorf(`key "controller.members" lists over %d shards`, maxShards)
	}
	for shard, members := range all {
		n, long := len(members.Names), slices.ContainsFunc(members.Names, func(name string) bool { return len(name) > 63 })
		if n != 3 && n != 5 || int(members.Quorum) != n/2+1 || long {
			return fmt.Errorf(`key "controller.members": shard %d needs 3 or 5 names of up to 63 bytes, and a majority as its quorum`, shard)
		}
	}
	return nil
}
