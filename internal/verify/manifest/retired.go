package manifest

import "larchmere.example/blindlot/internal/verify/attest"

const extensionRetired ExtensionType = 18

// Retired returns the seats that are out for good, so that a log that is restored from its entries
// keeps them out. Phones need not read it. A list that cannot be read is empty.
func (m *Manifest) Retired() Roster {
	if seats, ok := decodeRoster(m.Extension(extensionRetired)); ok {
		return seats
	}
	return Roster{}
}

// SetRetired sets what Retired returns.
func (m *Manifest) SetRetired(seats ...attest.Seat) {
	var value []byte
	if len(seats) > 0 {
		value = NewRoster(seats...).encode()
	}
	m.SetExtension(extensionRetired, value)
}
