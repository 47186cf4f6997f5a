package manifest

import "larchmere.example/blindlot/internal/verify/attest"

// ExtensionRestarting holds the Roster of the seats that are Restarting.
const ExtensionRestarting ExtensionType = 24

// Restarting reports whether a seat is out only while a rollout restarts it. That is the operator's word, and
// permits nothing: a phone may wait for such a seat instead of paying to leave it. A list that cannot be read is empty.
func (m *Manifest) Restarting(seat attest.Seat) bool {
	seats, ok := DecodeRoster(m.Extension(ExtensionRestarting))
	return ok && seats.Has(seat)
}
