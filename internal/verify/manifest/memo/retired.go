package memo

import (
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const extensionRetired manifest.ExtensionType = 18

// Retired returns the seats that are out for good, so that a log that is restored from its entries
// keeps them out. Phones need not read it. A list that cannot be read is empty.
func Retired(m *manifest.Manifest) manifest.Roster {
	if seats, ok := manifest.DecodeRoster(m.Extension(extensionRetired)); ok {
		return seats
	}
	return manifest.Roster{}
}

// SetRetired sets what Retired returns.
func SetRetired(m *manifest.Manifest, seats ...attest.Seat) {
	var value []byte
	if len(seats) > 0 {
		value = manifest.NewRoster(seats...).Encode()
	}
	m.SetExtension(extensionRetired, value)
}
