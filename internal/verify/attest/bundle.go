package attest

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	bundleVersion = 1
	// MaxBundleSize bounds a bundle, so that all can be padded to one size.
	MaxBundleSize = nodeid.MaxBundleSize
	// MaxHPKEKeySize is the size of an MLKEM768-X25519 public key.
	MaxHPKEKeySize = 1216
	// MaxCheckpointAge is how old the checkpoint in a quote may be. It bounds a
	// quote's life whatever its expiry says.
	MaxCheckpointAge = time.Hour
)

// A Quote is a platform's statement about the node that it launched.
type Quote struct {
	Seat        Seat
	Measurement Measurement
	HPKEKey     []byte
	// Checkpoint was cosigned before the quote was made, so that no quote can
	// be made for the future.
	Checkpoint checkpoint.Cosigned
	Expiry     time.Time // whole seconds
}

// A Bundle is a seat's certificate and quote, parsed but not verified.
type Bundle struct {
	Certificate Certificate
	Quote       Quote

	encoded   []byte
	signed    []byte
	signature sign.Signature
}

// Bundle signs q and joins it to the seat's certificate. To fit
// MaxBundleSize, it drops the log's spare signatures and then the last cosignatures.
// It panics if the fleet's name or the HPKE key is over its bound.
func (s RootSigner) Bundle(cert Certificate, q Quote) []byte {
	for {
		b := cryptobyte.NewBuilder([]byte{bundleVersion})
		cert.build(b)
		start := len(b.BytesOrPanic())
		b.AddUint32(uint32(q.Seat))
		b.AddBytes(q.Measurement[:])
		codec.AddBytes(b, q.HPKEKey)
		b.AddValue(q.Checkpoint)
		codec.AddTime(b, q.Expiry)
		codec.AddBytes(b, nil) // extensions
		data := b.BytesOrPanic()
		if len(data)+len(sign.Signature{}) <= MaxBundleSize {
			signature := s.signer.Sign(cert.Fleet, data[start:])
			return append(data, signature[:]...)
		}
		if c := &q.Checkpoint; len(c.Signatures) > 1 {
			c.Signatures = c.Signatures[:1]
		} else {
			c.Cosignatures = c.Cosignatures[:len(c.Cosignatures)-1]
		}
	}
}

// ParseBundle parses a bundle. The result shares no memory with data.
func ParseBundle(data []byte) (*Bundle, error) {
	s, err := codec.Open("bundle", data, bundleVersion, MaxBundleSize)
	if err != nil {
		return nil, err
	}
	b := &Bundle{encoded: bytes.Clone(data)}
	s = b.encoded[len(data)-len(s):]
	ok := b.Certificate.read(&s)
	quote, q := s, &b.Quote
	var extensions []byte
	ok = ok && s.ReadUint32((*uint32)(&q.Seat)) && s.CopyBytes(q.Measurement[:]) &&
		codec.ReadBytes(&s, &q.HPKEKey) && len(q.HPKEKey) <= MaxHPKEKeySize &&
		q.Checkpoint.Read(&s) && codec.ReadTime(&s, &q.Expiry) && codec.ReadBytes(&s, &extensions)
	b.signed = quote[:len(quote)-len(s)]
	if !ok || !s.CopyBytes(b.signature[:]) || !s.Empty() {
		return nil, errors.New("malformed bundle")
	}
	return b, nil
}

// Bytes returns the bundle as it was parsed. Callers must not change it.
func (b *Bundle) Bytes() []byte { return b.encoded }

// QuoteSigned reports whether the key in the certificate signed the quote as
// it was parsed.
func (b *Bundle) QuoteSigned() bool {
	return b.Certificate.RootKey.Verify(b.Certificate.Fleet, b.signed, b.signature)
}
