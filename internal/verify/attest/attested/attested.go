// Package attested reads what hardware says about a node: the certificate that ties a root key to a seat, and the quote that ties
// a node's encryption key to the software that was measured. Package attest signs those, and package view decides whether to believe them.
package attested

import (
	"crypto/sha256"
	"encoding/hex"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

// MaxFleetName bounds a fleet's name, in bytes.
const MaxFleetName = 64

// A Seat is one physical machine's number, from 0. Numbers are never reused.
type Seat = nodeid.Seat

// A Measurement identifies a node binary together with its configuration.
type Measurement [sha256.Size]byte

func (m Measurement) String() string { return hex.EncodeToString(m[:]) }

// MarshalText implements encoding.TextMarshaler.
func (m Measurement) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Measurement) UnmarshalText(text []byte) error {
	return codec.ParseHex(m[:], text, "a measurement is 64 hex digits")
}

// A KeyID tells a node which of its keys a request is sealed to.
type KeyID = nodeid.KeyID

type (
	// Certifying is the purpose for which an authority signs a certificate.
	Certifying struct{}
	// Enrolling is that for which it signs the certificate's chip.
	Enrolling struct{}
	// Quoting is that for which a seat's root key signs.
	Quoting struct{}
)

// Purpose implements sign.Kind.
func (Certifying) Purpose() string { return "blindlot certificate v1\n" }

// Purpose implements sign.Kind.
func (Enrolling) Purpose() string { return "blindlot certificate v2\n" }

// Purpose implements sign.Kind.
func (Quoting) Purpose() string { return "blindlot quote v1\n" }

type (
	// An AuthorityKey verifies the hardware authority's certificates.
	AuthorityKey = sign.Key[Certifying]
	// A RootKey verifies one seat's quotes.
	RootKey = sign.Key[Quoting]
)
