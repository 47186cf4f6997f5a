package provision

import (
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// InForce is what the running fleet's log says now.
type InForce struct {
	Root trustroot.Root
	// Earlier are the roots before it.
	Earlier []*trustroot.Root
	Ledger  []manifest.LedgerEpoch
	// DigestChecks also has any digest key that the log is set to use, and has opened no epoch under yet.
	DigestChecks ledgerterms.DigestChecks
	// Homes has the shards of each open epoch, by region.
	Homes []homes.Home
	// Serving are the seats that are live or draining, and Approved those in any pool's roster. Retired are out for good.
	// Enrolled have their chips in the log, and may still wait for their approval.
	Serving, Approved, Retired, Enrolled manifest.Roster
}

// InForceAt returns what a view says.
func InForceAt(s *view.Snapshot) (InForce, error) {
	m, roots := s.Manifest(), s.Lineage()
	f := InForce{Root: *s.Root(), Earlier: roots[:len(roots)-1], Ledger: m.Ledger, DigestChecks: ledgerterms.ChecksIn(m)}
	for _, e := range homes.Epochs(m) {
		f.Homes = append(f.Homes, e.Homes...)
	}
	var serving []attest.Seat
	for seat, entry := range m.Seats {
		if entry.State != manifest.Out {
			serving = append(serving, attest.Seat(seat))
		}
	}
	f.Serving, f.Retired, f.Enrolled = manifest.NewRoster(serving...), memo.Retired(m), enrolments.In(m).Seats()
	if m.Approval == nil {
		return f, nil
	}
	pools, err := pool.All(m, 0)
	for _, p := range pools {
		f.Approved = f.Approved.With(p.Roster)
	}
	return f, err
}

// provisionedFile is among the secrets of a party that has made its machines' folders, so that a backup shows it too.
const provisionedFile = "machines.provisioned"

func (j *job) wasProvisioned() bool {
	signs := []string{secretFile(j.party, provisionedFile), secretFile(j.party, operatorCertFile), publicFile(j.party, seatsFile)}
	for _, m := range j.topology.Machines {
		if partyOf(m) == j.party {
			signs = append(signs, machineFile(m.Name, configFile))
		}
	}
	return slices.ContainsFunc(signs, func(path string) bool { return j.existing(path) != nil })
}

// uncompared stops a step that could not compare the folder with some part of the fleet, unless that is said to be down or cannot have started.
func (j *job) uncompared(what string, cause error) {
	if j.wasProvisioned() && !j.opts.FleetDown {
		j.check(fmt.Errorf("nothing was changed, since %s, so this folder may be an old backup. If it is the newest, and the fleet is down, out of reach or not yet started, add --fleet-down: %w", what, cause))
	}
	j.note(what + ", so the folder was not compared with that. If it is a backup, make sure that it is the newest")
}

// askFleet is for a step that deletes or displaces a key. A folder cannot tell what the fleet uses:
// its files may never have been copied out, or may come from an old backup.
func (j *job) askFleet() InForce {
	if j.opts.Fleet == nil {
		j.check(errors.New("this step needs the running fleet"))
	}
	if j.err != nil {
		return InForce{}
	}
	inForce, err := j.opts.Fleet()
	if err != nil {
		j.check(fmt.Errorf("nothing was changed, since the fleet cannot be asked which keys it uses: %w", err))
	}
	return inForce
}
