package manifest

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// An ExtensionType names a field that was added after version 1 was released.
// Phones of that release skip all extensions, and later ones those that they do not know.
type ExtensionType uint8

// The extensions that have a field of their own in Manifest.
const (
	ExtensionApproval ExtensionType = 1 + iota
	ExtensionLastWithdrawal
	ExtensionStandIn ExtensionType = 41
)

// These hold the check values of the ledger's digest keys, and the members of its shards.
const (
	ExtensionDigestChecks ExtensionType = 17
	ExtensionMembers      ExtensionType = 19
)

// ExtensionChips holds the Merkle root of each enrolment in force. Package enrolments writes it.
const ExtensionChips ExtensionType = 37

// Extensions holds the extensions that have no field of their own.
type Extensions map[ExtensionType][]byte

func (m *Manifest) validateExtensions() error {
	for _, t := range []ExtensionType{ExtensionApproval, ExtensionLastWithdrawal, ExtensionAnnex, ExtensionStandIn} {
		if _, set := m.Extensions[t]; set {
			return fmt.Errorf("manifest extension %d has a field of its own", t)
		}
	}
	if m.StandIn && (len(m.TokenAccepted) == 0 || m.PromisedToken().Epoch >= m.Token.Epoch || len(m.Token.Key) == 0) {
		return fmt.Errorf("manifest's stand-in for token epoch %d follows no earlier key, or is empty", m.Token.Epoch)
	}
	if m.Approval == nil {
		return nil
	}
	return m.Approval.Validate()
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
	case ExtensionApproval:
		m.Approval = new(Approval)
		return m.Approval.decode(value)
	case ExtensionAnnex:
		if m.Approval == nil {
			return false
		}
		m.Approval.Annex = new(Annex)
		return m.Approval.Annex.decode(value)
	case ExtensionStandIn:
		m.StandIn, m.TokenAccepted = true, append(m.TokenAccepted, m.Token)
		return readTokenKey(&value, &m.Token) && value.Empty()
	case ExtensionLastWithdrawal:
		return value.ReadUint64(&m.LastWithdrawal) && m.LastWithdrawal != 0 && value.Empty()
	}
	m.SetExtension(t, append([]byte{}, value...))
	return true
}

// Extension returns the value of an extension that has no field of its own, or nil.
func (m *Manifest) Extension(t ExtensionType) []byte { return m.Extensions[t] }

// SetExtension sets what Extension returns. A nil value removes the extension. Each listed epoch's RawChecks and RawMembers follow theirs.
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
