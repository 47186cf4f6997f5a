// Package attest defines what hardware says about a node: the certificate that
// ties a root key to a seat, and the quote that ties a node's encryption key to
// the software that was measured. In a fleet with confidential hardware the certificate
// also names a chip, whose report covers the quote. It is pure. Whether to believe a bundle is
// decided in package view.
//
// This package signs bundles. What reads them is in package attested, which a phone links alone.
package attest

import (
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/verify/sign/signing"
	"larchmere.example/blindlot/internal/wire/codec"
)

// The types of package attested.
//
//nolint:revive // each has its comment there
type (
	Seat         = attested.Seat
	Measurement  = attested.Measurement
	KeyID        = attested.KeyID
	Certifying   = attested.Certifying
	Enrolling    = attested.Enrolling
	AuthorityKey = attested.AuthorityKey
	RootKey      = attested.RootKey
	GPUDigest    = attested.GPUDigest
	Quote        = attested.Quote
	Bundle       = attested.Bundle
	Evidence     = attested.Evidence
)

// The constants of package attested.
const (
	MaxFleetName     = attested.MaxFleetName
	MaxBundleSize    = nodeid.MaxBundleSize
	MaxHPKEKeySize   = attested.MaxHPKEKeySize
	MaxCheckpointAge = attested.MaxCheckpointAge
)

// The functions of package attested.
var (
	KeyIDOf     = nodeid.KeyIDOf
	ParseBundle = attested.ParseBundle
)

// ParseMeasurement parses the form that String returns.
func ParseMeasurement(s string) (m Measurement, err error) {
	err = m.UnmarshalText([]byte(s))
	return m, err
}

// A RootSigner is one seat's sealed private key.
type RootSigner struct {
	signer signing.Signer[attested.Quoting]
}

// NewRootSigner derives a seat's root key from a secret seed.
func NewRootSigner(seed [32]byte) RootSigner {
	return RootSigner{signing.NewSigner[attested.Quoting](seed)}
}

// Key returns the public half of s.
func (s RootSigner) Key() RootKey { return s.signer.Key() }

// Bundle signs q and joins it to the seat's certificate, for a fleet that demands no hardware.
// It panics if the fleet's name or the HPKE key is over its bound.
func (s RootSigner) Bundle(cert attested.Certificate, q Quote) []byte {
	cert.Chip, q.GPUs, q.ChipProof = evidence.Chip{}, GPUDigest{}, nil
	b, _ := s.BeginBundle(Certificate{cert}, q)
	return b.BytesOrPanic()
}

// BeginBundle writes a bundle as far as the root key's signature, and also returns what that covers.
func (s RootSigner) BeginBundle(cert Certificate, q Quote) (_ *cryptobyte.Builder, quote []byte) {
	// besideQuote is all else in a bundle of version 1, but for the fleet's name.
	const besideQuote = 2 + 4 + len(RootKey{}) + 2*len(sign.Signature{})
	b := cryptobyte.NewBuilder(within(q, MaxBundleSize-besideQuote-len(cert.Fleet)-2))
	var extensions []byte
	if q.GPUs != (GPUDigest{}) {
		extensions = append([]byte(attested.GPUsExtension), q.GPUs[:]...)
	}
	if len(q.ChipProof) > 0 {
		chip := cryptobyte.NewBuilder(append(extensions, attested.ChipExtension...))
		codec.AddBytes(chip, q.ChipProof)
		extensions = chip.BytesOrPanic()
	}
	codec.AddBytes(b, extensions)
	quote = b.BytesOrPanic()
	signature := s.signer.Sign(cert.Fleet, quote)
	b = new(cryptobyte.Builder)
	b.AddValue(cert)
	b.AddBytes(quote)
	b.AddBytes(signature[:])
	return b, quote
}

// within encodes q up to its extensions. To fit the size, it drops the log's spare signatures and then the last cosignatures.
func within(q Quote, size int) []byte {
	for {
		var b cryptobyte.Builder
		b.AddUint32(uint32(q.Seat))
		b.AddBytes(q.Measurement[:])
		codec.AddBytes(&b, q.HPKEKey)
		b.AddValue(q.Checkpoint)
		codec.AddTime(&b, q.Expiry)
		if data := b.BytesOrPanic(); len(data) <= size {
			return data
		}
		if c := &q.Checkpoint; len(c.Signatures) > 1 {
			c.Signatures = c.Signatures[:1]
		} else {
			c.Cosignatures = c.Cosignatures[:len(c.Cosignatures)-1]
		}
	}
}
