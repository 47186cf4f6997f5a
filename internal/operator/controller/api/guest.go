package api

import "larchmere.example/blindlot/internal/verify/evidence"

// A Guest is as much of a chip's report as an approval's terms judge.
type Guest struct {
	Kind    evidence.Kind  `json:"kind"`
	Product string         `json:"product"`
	Image   evidence.Image `json:"image"`
	Patch   evidence.Patch `json:"patch"`
}

// GuestOf returns nil for no report.
func GuestOf(r *evidence.Report) *Guest {
	if r == nil {
		return nil
	}
	return &Guest{r.Chip.Kind, r.Product, r.Image, r.Patch}
}

// Oversized reports whether g is larger than any that an approval could name.
func (g *Guest) Oversized() bool { return g != nil && max(len(g.Product), len(g.Patch)) > 255 }

// Fails reports whether phones are known to refuse g under some terms.
func (g *Guest) Fails(terms evidence.Terms) bool {
	if g == nil {
		return false
	}
	r := evidence.Report{Chip: evidence.Chip{Kind: g.Kind}, Product: g.Product, Image: g.Image, Patch: g.Patch}
	return r.Meets(evidence.Policy{Terms: terms, Chip: r.Chip}) != nil
}
