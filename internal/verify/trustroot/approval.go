package trustroot

import (
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// CheckApproval reports why r does not accept a, its expiry aside. a may be nil.
func (r *Root) CheckApproval(a *manifest.Approval) error {
	if a == nil {
		return errors.New("the app team has approved no seats or releases")
	}
	if n := a.Signers(r.Fleet, r.RootKeys); n < max(r.RootThreshold, 1) {
		return fmt.Errorf("approval %d has %d of the %d signatures that trust root %d needs", a.Serial, n, r.RootThreshold, r.Version)
	}
	if least := r.MinApprovalSerial(); a.Serial < least {
		return fmt.Errorf("approval %d is older than approval %d, which trust root %d asks for", a.Serial, least, r.Version)
	}
	if !a.HasPools() && r.DemandsPools() {
		return fmt.Errorf("approval %d comes without the pools that trust root %d asks for", a.Serial, r.Version)
	}
	if r.Hardware && !a.Has(manifest.AnnexHardware) {
		return fmt.Errorf("approval %d comes without the terms for hardware that trust root %d asks for", a.Serial, r.Version)
	}
	return nil
}
