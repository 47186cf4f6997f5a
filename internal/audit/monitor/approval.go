package monitor

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/pool"
)

// checkApproval judges a change of the app team's approval.
func (a *audit) checkApproval(m *manifest.Manifest) {
	old, next := a.last.Approval, m.Approval
	if old != nil && amend.Withdraws(m, a.last) && m.LastWithdrawal <= a.last.LastWithdrawal {
		a.report(true, KindApproval, "a manifest withdraws a release, a seat or a trust root without saying so, and open chats would not notice")
	}
	if amend.SameApproval(next, old) {
		return
	}
	if next == nil {
		a.report(true, KindApproval, "approval %d was removed", old.Serial)
		return
	}
	err := a.root.CheckApproval(next)
	if old.HasPools() && !next.HasPools() {
		a.report(true, KindApproval, "the pools were left out of approval %d", next.Serial)
	}
	switch {
	case next.Serial <= a.Serial:
		a.report(true, KindApproval, "the fleet stepped back from approval %d to another with the serial %d", a.Serial, next.Serial)
	case err != nil && a.last.RootVersion() < a.root.Version && m.RootVersion() < a.root.Version:
		a.report(false, KindApproval, "approval %d was logged under a trust root older than this monitor's, so it is unchecked", next.Serial)
	case a.root.RootThreshold > next.Signers(a.root.Fleet, a.root.RootKeys):
		a.report(true, KindApproval, "%v", err)
	default:
		a.Serial = next.Serial
		var terms []string
		for _, p := range a.pools(m) {
			terms = append(terms, counted(p.Roster.Len(), "seat")+" and "+counted(len(p.Releases), "release"))
			if p.Name != "" {
				terms[len(terms)-1] += " in pool " + p.Name
			}
		}
		a.report(false, KindApproval, "approval %d is in force until %s, for %s", next.Serial, next.Expiry.Format(time.DateOnly), strings.Join(terms, ", "))
	}
}

// checkApproved reports a seat that begins to serve a release that the app team has not approved.
func (a *audit) checkApproved(m *manifest.Manifest) {
	if release, found := unapproved(m); found {
		if _, before := unapproved(a.last); !before {
			a.report(true, KindUnapproved, "seats were given release %s, which approval %d does not list for them", short(release), m.Approval.Serial)
		}
	}
}

// unapproved finds a release that a listed seat runs, and that the seat's pool may not. Any pool's will do for a seat that is in none.
func unapproved(m *manifest.Manifest) (attest.Measurement, bool) {
	pools, _ := pool.All(m, 0) // Pools that cannot be read approve nothing.
	for i := range m.Seats {
		seat := attest.Seat(i)
		own := &pools[pools.Of(seat)]
		if state, release := m.Seat(seat); state != manifest.Out && !own.Lists(release) && (own.Roster.Has(seat) || !drafting.AnyPoolLists(pools, release)) {
			return release, true
		}
	}
	return attest.Measurement{}, false
}

// approvalConditions returns what is wrong with the approval as it stands.
func (a *audit) approvalConditions(now time.Time) (found []Finding) {
	approval := a.last.Approval
	if approval == nil {
		// A fleet that is being upgraded has not had one yet.
		return []Finding{{Alert: a.Serial > 0, Kind: KindApproval, Text: "the manifest has no approval, so only the first release's phones ask"}}
	}
	if release, serving := unapproved(a.last); serving {
		found = append(found, Finding{Alert: true, Kind: KindUnapproved, Text: fmt.Sprintf(
			"seats run release %s, which approval %d does not list for them", short(release), approval.Serial)})
	}
	var text string
	_, unreadable := pool.TableOf(approval)
	switch err := cmp.Or(a.root.CheckApproval(approval), unreadable); {
	case err != nil:
		text = fmt.Sprintf("%v, so phones refuse to ask", err)
	case !now.Before(approval.Expiry):
		text = fmt.Sprintf("approval %d expired on %s, so phones refuse to ask", approval.Serial, approval.Expiry.Format(time.DateOnly))
	case approval.Expiry.Sub(now) < drafting.RenewApprovalBefore:
		text = fmt.Sprintf("approval %d expires on %s, and phones will then refuse to ask", approval.Serial, approval.Expiry.Format(time.DateOnly))
	default:
		return found
	}
	return append(found, Finding{Alert: true, Kind: KindApproval, Text: text})
}
