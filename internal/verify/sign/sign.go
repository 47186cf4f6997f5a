// Package sign gives each kind of Ed25519 key a Go type of its own and a
// single purpose, so that no key or signature can stand in for another.
package sign

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"

	"larchmere.example/blindlot/internal/wire/codec"
)

// A Kind of key signs for one purpose.
type Kind interface {
	// Purpose is a line, such as "blindlot quote v1\n", that starts every signed message.
	Purpose() string
}

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// A Key is a public key of kind K. Its text form is hex.
type Key[K Kind] [ed25519.PublicKeySize]byte

// Verify reports whether sig is k's signature over body for that fleet.
func (k Key[K]) Verify(fleet string, body []byte, sig Signature) bool {
	return ed25519.Verify(k[:], Message[K](fleet, body), sig[:])
}

// Message returns what a key of kind K signs for a body.
func Message[K Kind](fleet string, body []byte) []byte {
	var kind K
	return slices.Concat([]byte(kind.Purpose()+fleet+"\n"), body)
}

func (k Key[K]) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key[K]) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key[K]) UnmarshalText(text []byte) error {
	return codec.ParseHex(k[:], text, "a public key is 64 hex digits")
}
