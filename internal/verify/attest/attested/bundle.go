package attested

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// MaxHPKEKeySize is the size of an MLKEM768-X25519 public key.
	MaxHPKEKeySize = 1216
	// MaxCheckpointAge is how old the checkpoint in a quote may be. It bounds a
	// quote's life whatever its expiry says.
	MaxCheckpointAge = time.Hour

	// GPUsExtension is the type and the length of a quote's first extension. Readers skip any that they do not know.
	GPUsExtension = "\x01\x00\x20"
	// ChipExtension is the type of its second.
	ChipExtension = "\x02"
)

// A GPUDigest is the SHA-256 of the evidence of a platform's GPUs.
type GPUDigest [sha256.Size]byte

// A Quote is a platform's statement about the node that it launched.
type Quote struct {
	Seat        Seat
	Measurement Measurement
	HPKEKey     []byte
	// Checkpoint was cosigned before the quote was made, so that no quote can
	// be made for the future.
	Checkpoint treehead.Cosigned
	Expiry     time.Time // whole seconds
	// GPUs is zero unless the platform has verified any.
	GPUs GPUDigest
	// ChipProof shows that the seat's chip is logged, in the form that package view reads. It may be empty.
	ChipProof []byte
}

// A Bundle is a seat's certificate and quote, parsed but not verified.
type Bundle struct {
	Certificate Certificate
	Quote       Quote
	// Evidence is empty in a bundle of version 1.
	Evidence Evidence

	encoded   []byte
	signed    []byte
	signature sign.Signature
}

// Evidence is a chip's report and its certificate, as evidence.Verify takes them.
type Evidence struct{ Report, Certificate []byte }

// ParseBundle parses a bundle. The result shares no memory with data.
func ParseBundle(data []byte) (*Bundle, error) {
	version, maxSize := byte(firstVersion), nodeid.MaxBundleSize
	if len(data) > 0 && data[0] >= hardwareVersion {
		version, maxSize = hardwareVersion, nodeid.MaxHardwareBundleSize
	}
	if _, err := codec.Open("bundle", data, version, maxSize); err != nil {
		return nil, err
	}
	b := &Bundle{encoded: bytes.Clone(data)}
	s := cryptobyte.String(b.encoded)
	ok := b.Certificate.Read(&s)
	quote, q := s, &b.Quote
	var extensions []byte
	ok = ok && s.ReadUint32((*uint32)(&q.Seat)) && s.CopyBytes(q.Measurement[:]) &&
		codec.ReadBytes(&s, &q.HPKEKey) && len(q.HPKEKey) <= MaxHPKEKeySize &&
		q.Checkpoint.Read(&s) && codec.ReadTime(&s, &q.Expiry) && codec.ReadBytes(&s, &extensions)
	if digest, has := bytes.CutPrefix(extensions, []byte(GPUsExtension)); has {
		ok = ok && (*cryptobyte.String)(&digest).CopyBytes(q.GPUs[:])
		extensions = digest
	}
	if proof, has := bytes.CutPrefix(extensions, []byte(ChipExtension)); has {
		ok = ok && codec.ReadBytes((*cryptobyte.String)(&proof), &q.ChipProof)
	}
	b.signed = quote[:len(quote)-len(s)]
	ok = ok && s.CopyBytes(b.signature[:])
	ok = ok && (version == firstVersion || codec.ReadBytes(&s, &b.Evidence.Report) && codec.ReadBytes(&s, &b.Evidence.Certificate))
	if !ok || !s.Empty() {
		return nil, errors.New("malformed bundle")
	}
	return b, nil
}

// ReportData returns what the chip must have reported on: the SHA-512 of the quote as it was parsed.
func (b *Bundle) ReportData() [64]byte { return sha512.Sum512(b.signed) }

// Bytes returns the bundle as it was parsed. Callers must not change it.
func (b *Bundle) Bytes() []byte { return b.encoded }

// QuoteSigned reports whether the key in the certificate signed the quote as
// it was parsed.
func (b *Bundle) QuoteSigned() bool {
	return b.Certificate.RootKey.Verify(b.Certificate.Fleet, b.signed, b.signature)
}
