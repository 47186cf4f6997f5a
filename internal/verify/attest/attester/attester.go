// Package attester issues the hardware authority's certificates, and adds a chip's report to a bundle.
package attester

import (
	"crypto/sha512"
	"errors"
	"fmt"

	"crypto/sha256"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/verify/sign/signing"
	"larchmere.example/blindlot/internal/wire/codec"
)

// MaxEvidenceSize bounds a chip's report and certificate together. The largest real ones have about 2,840 bytes,
// which fit beside the longest proof of a chip and CosignaturesBesideProof.
const MaxEvidenceSize = 3030

// CosignaturesBesideProof is how many a quote keeps if it has a proof of its chip, unless the quorum is larger.
const CosignaturesBesideProof = 7

// A Reporter has a chip report on some data.
type Reporter func(data [64]byte) (attest.Evidence, error)

// HardwareBundle is s.Bundle, with the report of the certificate's chip on the quote.
func HardwareBundle(s attest.RootSigner, cert attest.Certificate, q attest.Quote, report Reporter) ([]byte, error) {
	if !cert.Chip.Valid() {
		return nil, errors.New("the seat's certificate names no chip")
	}
	b, quote := s.BeginBundle(cert, q)
	e, err := report(sha512.Sum512(quote))
	if err != nil {
		return nil, err
	}
	if size := len(e.Report) + len(e.Certificate); size > MaxEvidenceSize {
		return nil, fmt.Errorf("the chip's report and certificate have %d bytes, and a bundle holds %d", size, MaxEvidenceSize)
	}
	codec.AddBytes(b, e.Report)
	codec.AddBytes(b, e.Certificate)
	bundle, err := b.Bytes()
	if over := len(bundle) - nodeid.MaxHardwareBundleSize; over > 0 {
		return nil, fmt.Errorf("the bundle is %d bytes too large for the chip's proof: lower the quorum of witnesses to %d", over, CosignaturesBesideProof)
	}
	return bundle, err
}

// An AuthoritySigner is the hardware authority's private key.
type AuthoritySigner struct {
	signer signing.Signer[attest.Certifying]
}

// NewAuthoritySigner derives the hardware authority's key from a secret seed.
func NewAuthoritySigner(seed [32]byte) AuthoritySigner {
	return AuthoritySigner{signing.NewSigner[attest.Certifying](seed)}
}

// Key returns the public half of s.
func (s AuthoritySigner) Key() attest.AuthorityKey { return s.signer.Key() }

// Certify issues a certificate. An authority certifies each seat number once.
func (s AuthoritySigner) Certify(fleet string, seat attest.Seat, key attest.RootKey) attest.Certificate {
	c := attest.Certificate{Certificate: attested.Certificate{Fleet: fleet, Seat: seat, RootKey: key}}
	c.Signature = s.signer.Sign(fleet, c.Body())
	return c
}

// Enrol adds a chip to a certificate that s has issued. An authority gives each seat one chip, for good.
func (s AuthoritySigner) Enrol(c attest.Certificate, chip evidence.Chip) attest.Certificate {
	c.Chip = chip
	c.ChipSignature = signing.Repurpose[attest.Enrolling](s.signer).Sign(c.Fleet, c.ChipBody())
	return c
}

// Measure returns the measurement of a binary, given by its SHA-256, and its configuration.
func Measure(binarySHA256 [sha256.Size]byte, config []byte) attest.Measurement {
	m := append([]byte("blindlot measurement v1\n"), binarySHA256[:]...)
	return sha256.Sum256(append(m, config...))
}
