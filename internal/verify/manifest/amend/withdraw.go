package amend

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// Withdraws reports whether m takes away a trust root or a confidential guest, or from any pool a release or a seat, that prev allowed.
func Withdraws(m, prev *manifest.Manifest) bool {
	if WithdrawsFromFirstPool(m, prev) {
		return true
	}
	if SameApproval(m.Approval, prev.Approval) && slices.Equal(m.Releases, prev.Releases) {
		return false
	}
	// A table that cannot be read allows only the first pool.
	before, _ := pool.All(prev, 0)
	after, _ := pool.All(m, 0)
	return slices.ContainsFunc(before[1:], func(was pool.Pool) bool {
		i := after.Index(was.Name)
		return i < 0 || was.Roster.Without(after[i].Roster).Len() > 0 || slices.ContainsFunc(was.Releases, func(r attest.Measurement) bool {
			return slices.Contains(prev.Releases, r) && (!slices.Contains(m.Releases, r) || !after[i].Lists(r))
		})
	})
}

// WithdrawnSince reports whether m shows that a release has been revoked, or a seat retired, since the log had that many entries.
func WithdrawnSince(m *manifest.Manifest, size uint64) bool { return size <= m.LastWithdrawal }

// WithdrawsFromFirstPool is Withdraws for the approval's own roster and releases.
// A seat that the operator retires does not show here.
func WithdrawsFromFirstPool(m *manifest.Manifest, prev *manifest.Manifest) bool {
	if len(m.Roots) != len(prev.Roots) || WithdrawsHardware(m.Approval, prev.Approval) {
		return true
	}
	if m.Approval != nil && prev.Approval != nil && prev.Approval.Roster.Without(m.Approval.Roster) != (manifest.Roster{}) {
		return true
	}
	return slices.ContainsFunc(prev.Releases, func(release attest.Measurement) bool { return allows(prev, release) && !allows(m, release) })
}

func allows(m *manifest.Manifest, release attest.Measurement) bool {
	return slices.Contains(m.Releases, release) && (m.Approval == nil || slices.Contains(m.Approval.Releases, release))
}

// Unshrunk returns the fewest live seats with which a fleet that has had so many has not shrunk.
// Monitors report a manifest with fewer, so the controller's routine work leaves at least as many.
func Unshrunk(seats int) int {
	const percent = 80
	return (seats*percent + 99) / 100
}
