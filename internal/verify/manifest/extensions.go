package manifest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// An ExtensionType names a field that was added after version 1 was released.
// Phones of that release skip all extensions, and later ones those that they do not know.
type ExtensionType uint8

// The extensions that have a field of their own in Manifest.
const (
	extensionApproval ExtensionType = 1 + iota
	extensionLastWithdrawal
)

// Extensions holds the extensions that have no field of their own.
type Extensions map[ExtensionType][]byte

func (m *Manifest) validateExtensions() error {
	for _, t := range []ExtensionType{extensionApproval, extensionLastWithdrawal, extensionAnnex} {
		if _, set := m.Extensions[t]; set {
			return fmt.Errorf("manifest extension %d has a field of its own", t)
		}
	}
	if m.Approval == nil {
		return nil
	}
	return m.Approval.Validate()
}

// addExtensions writes each extension as its type, a length and its value, in rising order of type.
func (m *Manifest) addExtensions(b *cryptobyte.Builder) {
	all := Extensions{}
	maps.Copy(all, m.Extensions)
	if m.Approval != nil {
		all[extensionApproval] = m.Approval.encode()
	}
	if m.Approval != nil && m.Approval.Annex != nil {
		all[extensionAnnex] = m.Approval.Annex.encode()
	}
	if m.LastWithdrawal != 0 {
		all[extensionLastWithdrawal] = binary.BigEndian.AppendUint64(nil, m.LastWithdrawal)
	}
	for _, t := range slices.Sorted(maps.Keys(all)) {
		b.AddUint8(uint8(t))
		codec.AddBytes(b, all[t])
	}
}

func (m *Manifest) readExtensions(s *cryptobyte.String) bool {
	var all cryptobyte.String
	if !s.ReadUint16LengthPrefixed(&all) {
		return false
	}
	for previous := -1; !all.Empty(); {
		var t uint8
		var value []byte
		if !all.ReadUint8(&t) || int(t) <= previous || !codec.ReadBytes(&all, &value) || !m.readExtension(ExtensionType(t), value) {
			return false
		}
		previous = int(t)
	}
	return true
}

func (m *Manifest) readExtension(t ExtensionType, value cryptobyte.String) bool {
	switch t {
	case extensionApproval:
		m.Approval = new(Approval)
		return m.Approval.decode(value)
	case extensionAnnex:
		if m.Approval == nil {
			return false
		}
		m.Approval.Annex = new(Annex)
		return m.Approval.Annex.decode(value)
	case extensionLastWithdrawal:
		return value.ReadUint64(&m.LastWithdrawal) && m.LastWithdrawal != 0 && value.Empty()
	}
	m.SetExtension(t, append([]byte{}, value...))
	return true
}

// Extension returns the value of an extension that has no field of its own, or nil.
func (m *Manifest) Extension(t ExtensionType) []byte { return m.Extensions[t] }

// SetExtension sets what Extension returns. A nil value removes the extension. Each listed epoch's KeyCheck and Members follow theirs.
func (m *Manifest) SetExtension(t ExtensionType, value []byte) {
	if t == ExtensionDigestChecks || t == ExtensionMembers {
		defer m.bindEpochs()
	}
	if value == nil {
		delete(m.Extensions, t)
		return
	}
	if m.Extensions == nil {
		m.Extensions = Extensions{}
	}
	m.Extensions[t] = value
}
