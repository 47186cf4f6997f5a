package provision

import (
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// InForce is what the running fleet's log says now.
type InForce struct {
	Root trustroot.Root
	// Earlier are the roots before it.
	Earlier []*trustroot.Root
	Ledger  []manifest.LedgerEpoch
	// DigestChecks also has any digest key that the log is set to use, and has opened no epoch under yet.
	DigestChecks manifest.DigestChecks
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
