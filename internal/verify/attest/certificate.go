package attest

import (
	"encoding/base64"
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A Certificate says that a root key is one seat of one fleet.
// Its text form, for files and JSON, is one line of base64.
type Certificate struct{ attested.Certificate }

// CertificateOf returns the certificate in a bundle.
func CertificateOf(b *Bundle) Certificate { return Certificate{b.Certificate} }

// Marshal implements cryptobyte.MarshalingValue. It writes the version first.
func (c Certificate) Marshal(b *cryptobyte.Builder) error {
	b.AddUint8(c.Version())
	codec.AddText(b, c.Fleet)
	b.AddBytes(c.Body())
	b.AddBytes(c.Signature[:])
	if c.Chip != (evidence.Chip{}) {
		b.AddUint8(uint8(c.Chip.Kind))
		codec.AddText(b, c.Chip.ID)
		b.AddBytes(c.ChipSignature[:])
	}
	return nil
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
