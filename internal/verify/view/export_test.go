package view

import (
	"bytes"
	"slices"
)

// MarshalAs encodes m as an app did that wrote version 1, 2 or 3.
func MarshalAs(m Memory, version byte) []byte {
	if version < 3 {
		m.pools = nil
	}
	copy(m.debt.key[:], "this marks where the debt begins")
	stored := m.Marshal()
	debt := bytes.Index(stored, m.debt.key[:])
	stored = slices.Delete(stored, debt, debt+len(m.debt.key)+8)
	if stored[0] = version; version == 1 {
		return stored[:len(stored)-4] // It has no serial.
	}
	return stored
}
