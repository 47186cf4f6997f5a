package attest

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/sign"
)

const certificateVersion = 1

// A Certificate says that a root key is one seat of one fleet.
// Its text form, for files and JSON, is one line of base64.
type Certificate struct {
	Fleet     string
	Seat      Seat
	RootKey   RootKey
	Signature sign.Signature
}

// Certify issues a certificate. An authority certifies each seat number once.
func (s AuthoritySigner) Certify(fleet string, seat Seat, key RootKey) Certificate {
	c := Certificate{Fleet: fleet, Seat: seat, RootKey: key}
	c.Signature = s.signer.Sign(fleet, c.body())
	return c
}

// IssuedBy reports whether the authority signed c.
func (c Certificate) IssuedBy(authority AuthorityKey) bool {
	return authority.Verify(c.Fleet, c.body(), c.Signature)
}

func (c Certificate) body() []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(c.Seat)), c.RootKey[:]...)
}

func (c Certificate) build(b *cryptobyte.Builder) {
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(c.Fleet)) })
	b.AddBytes(c.body())
	b.AddBytes(c.Signature[:])
}

func (c *Certificate) read(s *cryptobyte.String) bool {
	var fleet cryptobyte.String
	if !s.ReadUint8LengthPrefixed(&fleet) || len(fleet) > MaxFleetName {
		return false
	}
	c.Fleet = string(fleet)
	return !strings.Contains(c.Fleet, "\n") &&
		s.ReadUint32((*uint32)(&c.Seat)) && s.CopyBytes(c.RootKey[:]) && s.CopyBytes(c.Signature[:])
}

// MarshalText implements encoding.TextMarshaler.
func (c Certificate) MarshalText() ([]byte, error) {
	b := cryptobyte.NewBuilder([]byte{certificateVersion})
	c.build(b)
	raw, err := b.Bytes()
	return base64.StdEncoding.AppendEncode(nil, raw), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Certificate) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	s := cryptobyte.String(raw)
	var version uint8
	if err != nil || !s.ReadUint8(&version) || version != certificateVersion || !c.read(&s) || !s.Empty() {
		return errors.New("not a version 1 seat certificate")
	}
	return nil
}
