package controller

import (
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/ledger/spendable"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Region has its own relays, gateways, issuers, ledger shards and seats. A machine is in the region that has its zone.
type Region struct {
	Name  string   `json:"name"`
	Zones []string `json:"zones"`
	// Shards are all that stand there, whether or not they get new epochs, and Ledgers their replicas.
	Shards  []uint16         `json:"shards"`
	Ledgers []serve.Endpoint `json:"ledgers"`
}

func (p Policy) validateRegions() error {
	for i, r := range p.Regions {
		if r.Name == "" || len(r.Zones) == 0 || len(r.Shards) == 0 {
			return fmt.Errorf(`key "controller.regions": number %d needs a name, zones and shards`, i+1)
		}
		for _, other := range p.Regions[:i] {
			if p.tagOf(r) == p.tagOf(other) || overlap(r.Zones, other.Zones) || overlap(r.Shards, other.Shards) {
				return fmt.Errorf(`key "controller.regions": %q and %q share a tag, a zone or a shard`, other.Name, r.Name)
			}
		}
	}
	return nil
}

func overlap[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(item T) bool { return slices.Contains(b, item) })
}

// regions returns the policy's, or else one with no name that has every shard.
func (p Policy) regions() []Region {
	if len(p.Regions) == 0 {
		return []Region{{Shards: p.Shards}}
	}
	return p.Regions
}

// regionOf returns the region that has a zone. The first has all that no other lists.
func (p Policy) regionOf(zone string) Region {
	return p.regions()[max(0, slices.IndexFunc(p.Regions, func(r Region) bool { return slices.Contains(r.Zones, zone) }))]
}

func (p Policy) tagOf(r Region) pool.Tag { return pool.TagOf(r.Name, p.regions()[0].Name) }

// newestHomes returns those of the token epoch that was opened last, or nil in a new log.
func newestHomes(open []homes.Epoch) (newest homes.List) {
	for _, e := range open {
		if e.Kind == manifest.Tokens {
			newest = e.Homes
		}
	}
	return newest
}

// homes returns those of the epochs that open after m, given the newest so far.
func (p Policy) homes(m *manifest.Manifest, newest homes.List) (next homes.List) {
	for _, r := range p.regions() {
		shards := slices.DeleteFunc(slices.Clone(p.Shards), func(shard uint16) bool { return !slices.Contains(r.Shards, shard) })
		if len(shards) == 0 {
			shards = newest.Shards(p.tagOf(r))
		}
		if shards != nil || next == nil {
			next = append(next, homes.Home{Tag: p.tagOf(r), Shards: shards})
		}
	}
	// A replica with an old config must not close a region in which phones ask.
	for _, home := range newest {
		if next.Shards(home.Tag) == nil && hasPoolAt(m, home.Tag) {
			next = append(next, home)
		}
	}
	return next
}

func hasPoolAt(m *manifest.Manifest, tag pool.Tag) bool {
	pools, _ := pool.All(m, 0) // followApproval has read them.
	return slices.ContainsFunc(pools, func(p pool.Pool) bool { return pool.TagOf(p.Region, pools[0].Region) == tag })
}

// withNewRegions lets a new region count quota in an epoch that is open already.
func withNewRegions(e homes.Epoch, next homes.List) homes.Epoch {
	for _, home := range next {
		taken := slices.ContainsFunc(e.Homes, func(h homes.Home) bool { return h.Tag == home.Tag || overlap(h.Shards, home.Shards) })
		if e.Kind == manifest.Quota && !taken {
			e.Homes = append(slices.Clip(e.Homes), home)
		}
	}
	return e
}

// takesTokens reports whether the epoch of the token key in use has a home for a region.
func takesTokens(m *manifest.Manifest, tag pool.Tag) bool {
	return len(spendable.In(m, tag).Mapped) > 0
}

// checkRegions refuses an approval that would send phones to a new region in which no question can be paid for.
func (p Policy) checkRegions(pools pool.List, m *manifest.Manifest) error {
	before, _ := pool.All(m, 0) // followApproval has read them.
	for i, name := range pools.Regions() {
		switch first := p.regions()[0].Name; {
		case slices.Contains(before.Regions(), name):
		case i == 0 && name != first:
			return problem.New(problem.Conflict, "the first pool is in region %q, and the log's config has %q first: provision the regions, and copy the folders out", name, first)
		case !takesTokens(m, pool.TagOf(name, pools[0].Region)):
			return problem.New(problem.Conflict, `region %q takes no tokens yet: "status" says what it waits for`, name)
		}
	}
	return nil
}

// checkZones refuses a roster that gains a seat whose address its pool's gateways would not be given.
func (p Policy) checkZones(before, pools pool.List, seats []health.Seat) error {
	atlas := p.atlas(pools)
	for i, next := range pools {
		added := next.Roster
		if k := before.Index(next.Name); i == 0 || k > 0 {
			added = added.Without(before[max(k, 0)].Roster)
		}
		for seat, h := range seats {
			if added.Has(attest.Seat(seat)) && h.Heard && atlas.Zones[h.Zone] != atlas.Pools[next.Name] {
				return api.InPool(next.Name, problem.New(problem.Conflict,
					"seat %d is in zone %q, which the log's config does not have in region %q: if the zone is new, provision, and copy the log's folders", seat, h.Zone, next.Region))
			}
		}
	}
	return nil
}

func (l *leader) describeRegions(m *manifest.Manifest) (all []api.RegionStatus) {
	p := l.policy()
	for _, r := range p.Regions {
		status := api.RegionStatus{Name: r.Name, Shards: r.Shards, TakesTokens: takesTokens(m, p.tagOf(r))}
		for _, server := range l.unawareSpenders() {
			if p.regionOf(server.Zone).Name == r.Name {
				status.Unconfirmed = append(status.Unconfirmed, server.Name)
			}
		}
		all = append(all, status)
	}
	return all
}

// atlas tells the judge of the seats where each zone and each pool is.
func (p Policy) atlas(pools pool.List) health.Atlas {
	if len(p.Regions) < 2 {
		return health.Atlas{}
	}
	// The first region and the first pool have no name there.
	atlas := health.Atlas{Zones: map[string]string{}, Pools: map[string]string{}}
	for _, r := range p.Regions[1:] {
		for _, zone := range r.Zones {
			atlas.Zones[zone] = r.Name
		}
	}
	for _, other := range pools {
		if other.Region != pools[0].Region {
			atlas.Pools[other.Name] = other.Region
		}
	}
	return atlas
}
