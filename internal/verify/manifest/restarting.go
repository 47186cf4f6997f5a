package manifest

import "larchmere.example/blindlot/internal/verify/attest"

const extensionRestarting ExtensionType = 24

// Restarting reports whether a seat is out only while a rollout restarts it. That is the operator's word, and
// permits nothing: a phone may wait for such a seat instead of paying to leave it. A list that cannot be read is empty.
func (m *Manifest) Restarting(seat attest.Seat) bool {
	seats, ok := decodeRoster(m.Extension(extensionRestarting))
	return ok && seats.Has(seat)
}

// SetRestarting sets the seats for which Restarting is true.
func (m *Manifest) SetRestarting(seats ...attest.Seat) {
	var value []byte
	if len(seats) > 0 {
		value = NewRoster(seats...).encode()
	}
	m.SetExtension(extensionRestarting, value)
}
