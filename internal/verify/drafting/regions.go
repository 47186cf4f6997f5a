package drafting

import (
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// maxRegions keeps the regions' shard maps, which every view carries, small.
const maxRegions = 8

// CheckRegions reports why the ledger could not give each of the pools' regions a home.
func CheckRegions(pools pool.List) error {
	names := pools.Regions()
	if len(names) > maxRegions {
		return fmt.Errorf("a fleet has at most %d regions", maxRegions)
	}
	tagged := map[pool.Tag]string{}
	for _, name := range names {
		tag := pool.TagOf(name, names[0])
		if other, taken := tagged[tag]; taken {
			return fmt.Errorf("the regions %q and %q would have one tag: rename the later", other, name)
		}
		tagged[tag] = name
	}
	return nil
}

// checkRegionsApart refuses a root that lists a relay or an issuer in two regions. An app that allows only one would contact the other.
func checkRegionsApart(r *trustroot.Root) error {
	regionOf := map[string]string{}
	for _, region := range r.Regions() {
		for _, server := range slices.Concat(region.Relays, region.Issuers) {
			if other, listed := regionOf[server]; listed && other != region.Name {
				return fmt.Errorf(`key "extensions.regions": both %q and %q have the server %s; give each machine its "region" in the topology`, other, region.Name, server)
			}
			regionOf[server] = region.Name
		}
	}
	return nil
}
