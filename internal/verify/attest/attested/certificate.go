package attested

import (
	"encoding/binary"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A bundle has the version of its certificate. The second adds a chip.
const firstVersion, hardwareVersion = 1, 2

// A Certificate says that a root key is one seat of one fleet.
// Package attest writes one, and gives it a text form.
type Certificate struct {
	Fleet     string
	Seat      Seat
	RootKey   RootKey
	Signature sign.Signature
	// Chip, unless it is zero, is the one processor that may hold the seat. It has a signature of its own,
	// so that the rest is still a certificate while the trust root demands no hardware.
	Chip          evidence.Chip
	ChipSignature sign.Signature
}

// IssuedBy reports whether the authority signed c.
func (c Certificate) IssuedBy(authority AuthorityKey) bool {
	return authority.Verify(c.Fleet, c.Body(), c.Signature) &&
		(c.Version() == firstVersion || sign.Key[Enrolling](authority).Verify(c.Fleet, c.ChipBody(), c.ChipSignature))
}

// ChipBody returns what ChipSignature covers.
func (c Certificate) ChipBody() []byte {
	return append(append(c.Body(), byte(c.Chip.Kind)), c.Chip.ID...)
}

// Body returns what Signature covers.
func (c Certificate) Body() []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(c.Seat)), c.RootKey[:]...)
}

// Version returns the first byte of c and of its bundle.
func (c Certificate) Version() uint8 {
	if c.Chip == (evidence.Chip{}) {
		return firstVersion
	}
	return hardwareVersion
}

// Read reads a certificate, which starts with its version.
func (c *Certificate) Read(s *cryptobyte.String) bool {
	var version uint8
	*c = Certificate{}
	ok := s.ReadUint8(&version) && codec.ReadText(s, &c.Fleet) && len(c.Fleet) <= MaxFleetName && !strings.Contains(c.Fleet, "\n") &&
		s.ReadUint32((*uint32)(&c.Seat)) && s.CopyBytes(c.RootKey[:]) && s.CopyBytes(c.Signature[:])
	if version != hardwareVersion {
		return ok && version == firstVersion
	}
	return ok && s.ReadUint8((*uint8)(&c.Chip.Kind)) && codec.ReadText(s, &c.Chip.ID) && c.Chip.Valid() && s.CopyBytes(c.ChipSignature[:])
}
