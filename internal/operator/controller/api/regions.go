package api

import (
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A RegionStatus says whether a region can take questions.
type RegionStatus struct {
	Name   string   `json:"name"`
	Shards []uint16 `json:"shards"`
	// TakesTokens says that the token key in use has a home there.
	TakesTokens bool `json:"takes_tokens"`
	// Unconfirmed lists its servers that have not told the leader that they know its shards. No new region opens meanwhile.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

// checkRegions reports why phones could not follow the pools' regions under a trust root, given the pools before them.
func checkRegions(pools, before pool.List, root *trustroot.Root) error {
	known := root.Regions()
	for i, p := range pools {
		place := slices.IndexFunc(known, func(r trustroot.Region) bool { return r.Name == p.Region })
		switch was := before.Index(p.Name); {
		case was >= 0 && before[was].Region != "" && before[was].Region != p.Region:
			return fmt.Errorf("pool %q must stay in region %q", p.Name, before[was].Region)
		case p.Region == "":
		case place < 0:
			return fmt.Errorf("pool %q is in region %q, for which the trust root has no servers", p.Name, p.Region)
		case i == 0 && place > 0:
			return fmt.Errorf("the first pool must be in the trust root's first region, %q", known[0].Name)
		}
	}
	return drafting.CheckRegions(pools)
}
