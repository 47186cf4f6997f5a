package amend

import (
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

// SetHardware sets what a draft's Hardware returns. It replaces the annex, which copies of a may share.
func SetHardware(a *manifest.Approval, t evidence.Terms) (err error) {
	sections := map[manifest.AnnexSection][]byte{}
	if a.Annex != nil {
		maps.Copy(sections, a.Annex.Sections)
	}
	sections[manifest.AnnexHardware], err = MarshalTerms(t)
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

// MarshalTerms encodes t. It fails if a list has over 255 items.
func MarshalTerms(t evidence.Terms) ([]byte, error) {
	var b cryptobyte.Builder
	codec.AddList(&b, t.Images, func(b *cryptobyte.Builder, i evidence.ApprovedImage) {
		b.AddUint8(uint8(i.Kind))
		codec.AddBytes(b, i.Image[:])
	})
	codec.AddList(&b, t.Floors, func(b *cryptobyte.Builder, f evidence.Floor) {
		b.AddUint8(uint8(f.Kind))
		codec.AddText(b, f.Product)
		codec.AddList(b, f.Patch, (*cryptobyte.Builder).AddUint16)
	})
	return b.Bytes()
}
