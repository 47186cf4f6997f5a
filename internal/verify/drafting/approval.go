package drafting

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// ApprovalLife is how long an approval lasts unless its drafter says otherwise.
const ApprovalLife = 90 * 24 * time.Hour

// RenewApprovalBefore is how long before its expiry an approval is due for renewal.
const RenewApprovalBefore = 30 * 24 * time.Hour

// NextApproval returns an unsigned copy of a with the next serial and a new expiry.
// That of a nil approval is the first, and is empty.
func NextApproval(a *manifest.Approval, expiry time.Time) *manifest.Approval {
	next := &manifest.Approval{Serial: 1, Expiry: expiry.UTC().Truncate(time.Second)}
	if a != nil {
		next.Serial, next.Roster, next.Releases = a.Serial+1, a.Roster, slices.Clone(a.Releases)
	}
	if a != nil && a.Annex != nil {
		next.Annex = &manifest.Annex{Sections: maps.Clone(a.Annex.Sections)}
	}
	return next
}

const approvalFileVersion = 1

// A ProposedApproval is an approval as a file, on its way round the offline keys.
type ProposedApproval struct {
	Version  int                `json:"version"`
	Fleet    string             `json:"fleet"`
	Approval *manifest.Approval `json:"approval"`
	// Trials are left out if there are none, so that release 3c689641 can sign the file.
	Trials trials.Signed `json:"trials,omitzero"`
}

// ProposeApproval returns a, for r's fleet, in the form that is saved.
func ProposeApproval(r *trustroot.Root, a *manifest.Approval) ProposedApproval {
	return ProposedApproval{Version: approvalFileVersion, Fleet: r.Fleet, Approval: a}
}

// Validate reports a file that is no approval.
func (p ProposedApproval) Validate() error {
	if p.Version != approvalFileVersion || p.Approval == nil || !checkpoint.ValidName(p.Fleet) {
		return fmt.Errorf(`not a version %d file from "approval draft"`, approvalFileVersion)
	}
	_, err := pool.TableOf(p.Approval)
	_, termsErr := p.Approval.Hardware()
	return cmp.Or(p.Approval.Validate(), err, termsErr, p.Trials.Validate())
}
