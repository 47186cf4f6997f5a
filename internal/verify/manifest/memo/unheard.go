package memo

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/manifest"
)

const extensionUnheard manifest.ExtensionType = 26

// UnheardAt returns the manifest's own index in the log if its controller cannot hear most of the fleet, and otherwise 0.
// That is the operator's word, for monitors, and permits nothing. A controller of an earlier release copies the mark
// without keeping it true, so it counts only if the index is right.
func UnheardAt(m *manifest.Manifest) uint64 {
	if value := m.Extension(extensionUnheard); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// SetUnheardAt sets what UnheardAt returns.
func SetUnheardAt(m *manifest.Manifest, index uint64) {
	var value []byte
	if index != 0 {
		value = binary.BigEndian.AppendUint64(nil, index)
	}
	m.SetExtension(extensionUnheard, value)
}
