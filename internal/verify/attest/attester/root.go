package attester

import (
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A RootSigner is one seat's sealed private key.
type RootSigner struct{ signer sign.Signer[attest.Quoting] }

// NewRootSigner derives a seat's root key from a secret seed.
func NewRootSigner(seed [32]byte) RootSigner { return RootSigner{sign.NewSigner[attest.Quoting](seed)} }

// Key returns the public half of s.
func (s RootSigner) Key() attest.RootKey { return s.signer.Key() }

// Bundle signs q and joins it to the seat's certificate, for a fleet that demands no hardware.
// It panics if the fleet's name or the HPKE key is over its bound.
func (s RootSigner) Bundle(cert attest.Certificate, q attest.Quote) []byte {
	cert.Chip, q.GPUs = evidence.Chip{}, attest.GPUDigest{}
	b, _ := s.BeginBundle(cert, q)
	return b.BytesOrPanic()
}

// BeginBundle writes a bundle as far as the root key's signature, and also returns what that covers.
func (s RootSigner) BeginBundle(cert attest.Certificate, q attest.Quote) (_ *cryptobyte.Builder, quote []byte) {
	// besideQuote is all else in a bundle of version 1, but for the fleet's name.
	const besideQuote = 2 + 4 + len(attest.RootKey{}) + 2*len(sign.Signature{})
	b := cryptobyte.NewBuilder(within(q, attest.MaxBundleSize-besideQuote-len(cert.Fleet)-2))
	var extensions []byte
	if q.GPUs != (attest.GPUDigest{}) {
		extensions = append([]byte(attest.GPUsExtension), q.GPUs[:]...)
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
func within(q attest.Quote, size int) []byte {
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
