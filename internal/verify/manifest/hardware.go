package manifest

import (
	"larchmere.example/blindlot/internal/verify/evidence"
)

// Has reports whether a has a section in its annex. a may be nil.
func (a *Approval) Has(section AnnexSection) bool {
	if a == nil || a.Annex == nil {
		return false
	}
	_, has := a.Annex.Sections[section]
	return has
}

// HasPools reports whether a names pools. An annex may have only terms for hardware.
func (a *Approval) HasPools() bool { return a.Has(AnnexPools) || a.Has(AnnexShifts) }

// Hardware returns the guests that a accepts. Without such terms it accepts none. a may be nil.
func (a *Approval) Hardware() (evidence.Terms, error) {
	if !a.Has(AnnexHardware) {
		return evidence.Terms{}, nil
	}
	return evidence.ParseTerms(a.Annex.Sections[AnnexHardware])
}
