package attested

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A bundle has the version of its certificate. The second adds a chip.
const firstVersion, hardwareVersion = 1, 2

// A Certificate says that a root key is one seat of one fleet.
// Its text form, for files and JSON, is one line of base64.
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
		(c.version() == firstVersion || sign.Key[Enrolling](authority).Verify(c.Fleet, c.ChipBody(), c.ChipSignature))
}

// ChipBody returns what ChipSignature covers.
func (c Certificate) ChipBody() []byte {
	return append(append(c.Body(), byte(c.Chip.Kind)), c.Chip.ID...)
}

// Body returns what Signature covers.
func (c Certificate) Body() []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(c.Seat)), c.RootKey[:]...)
}

// Marshal implements cryptobyte.MarshalingValue. It writes the version first.
func (c Certificate) Marshal(b *cryptobyte.Builder) error {
	b.AddUint8(c.version())
	codec.AddText(b, c.Fleet)
	b.AddBytes(c.Body())
	b.AddBytes(c.Signature[:])
	if c.version() == hardwareVersion {
		b.AddUint8(uint8(c.Chip.Kind))
		codec.AddText(b, c.Chip.ID)
		b.AddBytes(c.ChipSignature[:])
	}
	return nil
}

func (c Certificate) version() uint8 {
	if c.Chip == (evidence.Chip{}) {
		return firstVersion
	}
	return hardwareVersion
}

// Read reads what Marshal wrote.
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

// MarshalText implements encoding.TextMarshaler.
func (c Certificate) MarshalText() ([]byte, error) {
	var b cryptobyte.Builder
	b.AddValue(c)
	raw, err := b.Bytes()
	return base64.StdEncoding.AppendEncode(nil, raw), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Certificate) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if s := cryptobyte.String(raw); err != nil || !c.Read(&s) || !s.Empty() {
		return errors.New("not a seat certificate of version 1 or 2")
	}
	return nil
}
