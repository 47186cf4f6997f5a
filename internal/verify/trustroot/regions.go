package trustroot

import (
	"errors"
	"math"
	"slices"
)

// KeyRegions is the key under "extensions" that lists the regions.
const KeyRegions = "regions"

// A Region names the servers that a phone may use for the pools which stand there. The first has no lists of its own:
// its servers are the root's, since phones that know no regions ask the first pool through those.
type Region struct {
	Name    string   `json:"name"`
	Relays  []string `json:"relays,omitempty"`
	Issuers []string `json:"issuers,omitempty"`
	// Views are as the root's.
	Views []string `json:"views,omitempty"`
}

// Regions returns r's regions with their servers. A root that lists none has one, with no name.
func (r *Root) Regions() []Region {
	regions, _ := extension[[]Region](r, KeyRegions) // Validate reports a wrong type.
	if len(regions) == 0 {
		regions = []Region{{}}
	}
	regions[0] = Region{regions[0].Name, r.Relays, r.Issuers, r.Views()}
	return regions
}

func (r *Root) validateRegions() error {
	regions, err := extension[[]Region](r, KeyRegions)
	ok := err == nil && (regions == nil || distinct(regions, func(in Region) string { return in.Name }))
	for i, in := range regions {
		listed := httpsURLs(in.Relays) && httpsURLs(in.Issuers) && httpsURLs(in.ViewSources())
		ok = ok && in.Name != "" && len(in.Name) <= math.MaxUint8 && (i > 0 && listed || i == 0 && len(slices.Concat(in.Relays, in.Issuers, in.Views)) == 0)
	}
	if !ok {
		return errors.New(`key "extensions.regions": want regions of different names, and for all but the first https URLs as "relays" and "issuers"`)
	}
	return nil
}
