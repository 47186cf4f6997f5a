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

// checkFirstRegion refuses a topology that lists the running fleet's first region after another. The controller would
// give that region's tokens to the other's ledger shards, and its questions would fail two rotations of the token key later.
func (j *job) checkFirstRegion(fleet InForce) {
	for i, name := range j.topology.Regions() {
		if i > 0 && fleet.beginsWith(name, j.topology.In(name).Shards()) {
			j.check(fmt.Errorf(`nothing was changed, since region %q must stay the first: list its first pool first under "pools"`, name))
		}
	}
}

// beginsWith reports whether the region with that name and those ledger shards is the fleet's first.
// Until the trust root names any, the first is the one in which tokens are spent.
func (f InForce) beginsWith(region string, shards []uint16) bool {
	if first := f.Root.Regions()[0].Name; first != "" {
		return region == first
	}
	return slices.ContainsFunc(f.Ledger, func(e manifest.LedgerEpoch) bool {
		return e.Kind == manifest.Tokens && slices.ContainsFunc(e.Shards, func(shard uint16) bool { return slices.Contains(shards, shard) })
	})
}
