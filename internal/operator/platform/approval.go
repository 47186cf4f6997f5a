package platform

import (
	"log/slog"
	"path/filepath"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// An approvals decides which releases the platform may launch, whatever the
// controller orders. One goroutine uses it.
type approvals struct {
	file string
	log  *slog.Logger
	// serial is the highest that the platform has verified. It is kept in file.
	serial uint32

	// verified passed the checks of root, which need not be made again.
	verified *manifest.Approval
	root     *trustroot.Root
	pools    pool.List // verified's
}

func newApprovals(dataDir string, log *slog.Logger) *approvals {
	a := &approvals{file: filepath.Join(dataDir, "approval-serial"), log: log}
	// If the file is missing or damaged, the trust root's least serial applies, as on a new machine.
	data, _ := summed.Read(a.file)
	if serial, err := strconv.ParseUint(string(data), 10, 32); err == nil {
		a.serial = uint32(serial)
	}
	return a
}

// allow reports whether the app team approves of a release, by the log's latest
// snapshot, which may be nil.
func (a *approvals) allow(s *view.Snapshot, release attest.Measurement, now time.Time) bool {
	if s == nil {
		return false
	}
	approval := s.Manifest().Approval
	if approval == nil {
		// A fleet that is older than approvals keeps running until it logs its first.
		return a.serial == 0 && s.Root().MinApprovalSerial() == 0
	}
	if a.root != s.Root() || !amend.SameApproval(a.verified, approval) {
		if s.Root().CheckApproval(approval) != nil || approval.Serial < a.serial {
			return false
		}
		a.verified, a.root = approval, s.Root()
		a.pools, _ = pool.All(s.Manifest(), 0) // An annex that this program cannot read leaves the first pool.
		a.remember(approval.Serial)
	}
	return drafting.AnyPoolLists(a.pools, release) && now.Before(approval.Expiry)
}

func (a *approvals) remember(serial uint32) {
	if serial == a.serial {
		return
	}
	a.serial = serial
	if err := summed.Write(a.file, strconv.AppendUint(nil, uint64(serial), 10), 0o600); err != nil {
		a.log.Warn("could not keep the approval's serial for a restart", "error", err)
	}
}
