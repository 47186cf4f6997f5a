package memo

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
)

const extensionPatientRetirement manifest.ExtensionType = 52

// PatientRetirement returns the epoch of a token key that was ordered to retire, and is neither stolen nor lost, or 0.
// Such a key waits until the ledger can take the next. It names the epoch because a leader of v0.7 copies it past a rotation.
func PatientRetirement(m *manifest.Manifest) (epoch uint32) {
	s := cryptobyte.String(m.Extension(extensionPatientRetirement))
	s.ReadUint32(&epoch)
	return epoch
}

// SetPatientRetirement says whether the token key in use is such a one.
func SetPatientRetirement(m *manifest.Manifest, is bool) {
	var data []byte
	if is {
		data = binary.BigEndian.AppendUint32(nil, m.Token.Epoch)
	}
	m.SetExtension(extensionPatientRetirement, data)
}
