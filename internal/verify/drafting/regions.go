package drafting

import (
	"fmt"

	"larchmere.example/blindlot/internal/verify/pool"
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
