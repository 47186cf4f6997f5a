package amend

import (
	"bytes"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// SameApproval reports whether two approvals agree in every field. Either may be nil.
func SameApproval(a, other *manifest.Approval) bool {
	if a == nil || other == nil {
		return a == other
	}
	return a.Serial == other.Serial && a.Expiry.Equal(other.Expiry) && a.Roster == other.Roster &&
		slices.Equal(a.Releases, other.Releases) && slices.Equal(a.Signatures, other.Signatures) && sameAnnex(a.Annex, other.Annex)
}

func sameAnnex(x, other *manifest.Annex) bool {
	if x == nil || other == nil {
		return x == other
	}
	return maps.EqualFunc(x.Sections, other.Sections, bytes.Equal) && slices.Equal(x.Signatures, other.Signatures)
}
