// Package signing has the private halves of package sign's keys. A phone signs nothing, and does not link this.
package signing

import (
	"crypto/ed25519"

	"larchmere.example/blindlot/internal/verify/sign"
)

// A Signer is a private key of kind K.
type Signer[K sign.Kind] struct{ private ed25519.PrivateKey }

// NewSigner derives a private key from a secret seed.
func NewSigner[K sign.Kind](seed [32]byte) Signer[K] {
	return Signer[K]{ed25519.NewKeyFromSeed(seed[:])}
}

// Key returns the public half of s.
func (s Signer[K]) Key() sign.Key[K] { return sign.Key[K](s.private.Public().(ed25519.PublicKey)) }

// Sign signs body for one fleet, whose name must hold no newline.
func (s Signer[K]) Sign(fleet string, body []byte) sign.Signature {
	return sign.Signature(ed25519.Sign(s.private, sign.Message[K](fleet, body)))
}

// Repurpose returns s's key as a key of another kind. What it signs as the one
// never verifies as the other.
func Repurpose[To, From sign.Kind](s Signer[From]) Signer[To] { return Signer[To](s) }
