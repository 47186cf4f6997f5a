package drafting

import (
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// FillPools puts t into the draft of an approval, in place of the pools that it held. It fails if Validate does.
func FillPools(t pool.Table, a *manifest.Approval) error {
	sections := map[manifest.AnnexSection][]byte{}
	if a.Has(manifest.AnnexHardware) {
		sections[manifest.AnnexHardware] = a.Annex.Sections[manifest.AnnexHardware]
	}
	a.Roster, a.Releases, a.Annex = t.Pools[0].Roster, t.Pools[0].Releases, nil
	if len(t.Pools) > 1 || t.Pools.Named() {
		if err := t.Validate(a); err != nil {
			return err
		}
		sections[manifest.AnnexPools] = t.Marshal(a)
		if shifts := t.MarshalShifts(); shifts != nil {
			sections[manifest.AnnexShifts] = shifts
		}
	}
	if len(sections) > 0 {
		a.Annex = &manifest.Annex{Sections: sections}
	}
	return nil
}
