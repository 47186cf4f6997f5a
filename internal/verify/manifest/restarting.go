package manifest

import "larchmere.example/blindlot/internal/verify/attest/attested"

// These hold the Rosters of the seats that are Restarting and Switching.
const (
	ExtensionRestarting ExtensionType = 24
	ExtensionSwitching  ExtensionType = 33
)

// Restarting reports whether a seat is out only while a rollout restarts it. That is the operator's word, and
// permits nothing: a phone may wait for such a seat instead of paying to leave it.
func (m *Manifest) Restarting(seat attested.Seat) bool { return m.marks(ExtensionRestarting, seat) }

// Switching reports whether a Restarting seat's next node has loaded already, so that it should be back within a second.
func (m *Manifest) Switching(seat attested.Seat) bool { return m.marks(ExtensionSwitching, seat) }

// marks reports whether an extension lists a seat. A list that cannot be read is empty.
func (m *Manifest) marks(list ExtensionType, seat attested.Seat) bool {
	seats, ok := DecodeRoster(m.Extension(list))
	return ok && seats.Has(seat)
}
