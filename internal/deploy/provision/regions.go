package provision

import (
	"encoding/json"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// listServers gives a trust root the relays and issuers of each region.
func (j *job) listServers(root *trustroot.Root) {
	names := j.topology.Regions()
	if names == nil {
		root.Relays, root.Issuers = j.urls("", mtls.Relay), j.urls("", mtls.Issuer)
		return
	}
	root.Relays, root.Issuers = j.urls(names[0], mtls.Relay), j.urls(names[0], mtls.Issuer)
	regions := []trustroot.Region{{Name: names[0]}}
	for _, name := range names[1:] {
		regions = append(regions, trustroot.Region{Name: name, Relays: j.urls(name, mtls.Relay), Issuers: j.urls(name, mtls.Issuer)})
	}
	listed, err := json.Marshal(regions)
	j.check(err)
	drafting.SetRegions(root, listed)
}

func (j *job) urls(region string, role mtls.Role) (urls []string) {
	for _, m := range j.topology.In(region).With(role) {
		if !m.Unlisted {
			urls = append(urls, m.URL())
		}
	}
	return urls
}

// regions returns them as the controller knows them.
func (j *job) regions() (all []controller.Region) {
	for _, name := range j.topology.Regions() {
		part := j.topology.In(name)
		all = append(all, controller.Region{Name: name, Zones: part.Zones(), Shards: part.Shards(), Ledgers: part.Endpoints(mtls.Ledger)})
	}
	return all
}

// regionZones returns those of m's region, or nil if it has none.
func (j *job) regionZones(m topology.Machine) []string {
	if m.Region == "" {
		return nil
	}
	return j.topology.In(m.Region).Zones()
}

// A firstRegion is known by its name. Until the fleet names any region, it is the one with the ledger shards in which tokens are spent, or with the first relays.
type firstRegion struct {
	name   string
	shards []uint16
	relays []string
}

func (r firstRegion) is(name string, shards []uint16, relays []string) bool {
	if r.name != "" {
		return name == r.name
	}
	return slices.ContainsFunc(r.shards, func(shard uint16) bool { return slices.Contains(shards, shard) }) ||
		slices.ContainsFunc(r.relays, func(relay string) bool { return slices.Contains(relays, relay) })
}

func (f InForce) firstRegion() firstRegion {
	first := firstRegion{name: f.Root.Regions()[0].Name}
	for _, e := range f.Ledger {
		if e.Kind == manifest.Tokens {
			first.shards = append(first.shards, e.Shards...)
		}
	}
	return first
}

// provisionedFirstRegion reads the config that a log replica was last given, or else the first trust root. It is zero, and is no region, in a new folder.
func (j *job) provisionedFirstRegion() firstRegion {
	for _, m := range j.topology.With(mtls.Log) {
		var last controller.Config
		if json.Unmarshal(j.existing(machineFile(m.Name, configFile)), &last) != nil {
			continue // Provisioning is the cure for a config that is missing or damaged.
		}
		if regions := last.Controller.Regions; len(regions) > 0 {
			return firstRegion{name: regions[0].Name}
		}
		return firstRegion{shards: last.Controller.Shards}
	}
	var shipped trustroot.Root
	if json.Unmarshal(j.existing(publicFile(App, trustRootFile)), &shipped) != nil {
		return firstRegion{}
	}
	return firstRegion{name: shipped.Regions()[0].Name, relays: shipped.Relays}
}

// checkFirstRegion refuses a topology that lists the fleet's first region after another. The controller would
// give that region's tokens to the other's ledger shards, and its questions would fail two rotations of the token key later.
func (j *job) checkFirstRegion(first firstRegion) {
	for i, name := range j.topology.Regions() {
		if i > 0 && first.is(name, j.topology.In(name).Shards(), j.urls(name, mtls.Relay)) {
			j.check(fmt.Errorf(`nothing was changed, since region %q must stay the first: list its first pool first under "pools"`, name))
		}
	}
}
