package amend

import (
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// SetHardware sets what a draft's Hardware returns. It replaces the annex, which copies of a may share.
func SetHardware(a *manifest.Approval, t evidence.Terms) (err error) {
	sections := map[manifest.AnnexSection][]byte{}
	if a.Annex != nil {
		maps.Copy(sections, a.Annex.Sections)
	}
	sections[manifest.AnnexHardware], err = t.Marshal()
	a.Annex = &manifest.Annex{Sections: sections}
	return err
}

// WithdrawsHardware reports whether a refuses a guest that prev accepted. Terms that cannot be read accept none.
func WithdrawsHardware(a, prev *manifest.Approval) bool {
	before, _ := prev.Hardware()
	after, _ := a.Hardware()
	return slices.ContainsFunc(before.Images, func(i evidence.ApprovedImage) bool { return !slices.Contains(after.Images, i) }) ||
		slices.ContainsFunc(before.Floors, func(f evidence.Floor) bool {
			i := after.FloorOf(f.Kind, f.Product)
			return i < 0 || !f.Patch.AtLeast(after.Floors[i].Patch)
		})
}
