// Package notesign holds the private keys with which a log and its witnesses sign checkpoints.
package notesign

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/sign"
)

// A LogSigner is a log's private key.
type LogSigner struct {
	key     checkpoint.LogKey
	private ed25519.PrivateKey
}

// NewLogSigner derives a log's key from a secret seed. The name is the log's origin.
func NewLogSigner(name string, seed [32]byte) LogSigner {
	private := ed25519.NewKeyFromSeed(seed[:])
	return LogSigner{checkpoint.NewLogKey(name, private.Public().(ed25519.PublicKey)), private}
}

// ParseLogSigner parses a note signing key: PRIVATE+KEY+name+hash+base64(algorithm, seed).
func ParseLogSigner(text string) (LogSigner, error) {
	fields := strings.SplitN(strings.TrimSpace(text), "+", 5)
	raw, _ := base64.StdEncoding.DecodeString(fields[len(fields)-1])
	if len(fields) != 5 || len(raw) != 1+ed25519.SeedSize {
		return LogSigner{}, errors.New("not a note signing key")
	}
	return NewLogSigner(fields[2], [32]byte(raw[1:])), nil
}

// Key returns the public half of s.
func (s LogSigner) Key() checkpoint.LogKey { return s.key }

// Sign signs a checkpoint's text.
func (s LogSigner) Sign(text []byte) checkpoint.Signature {
	return checkpoint.Signature{KeyID: s.key.KeyHash(), Signature: sign.Signature(ed25519.Sign(s.private, text))}
}

// A WitnessSigner is a witness's private key.
type WitnessSigner struct {
	key     checkpoint.WitnessKey
	private ed25519.PrivateKey
}

// NewWitnessSigner derives a witness's key from a secret seed.
func NewWitnessSigner(name string, seed [32]byte) WitnessSigner {
	private := ed25519.NewKeyFromSeed(seed[:])
	return WitnessSigner{checkpoint.NewWitnessKey(name, private.Public().(ed25519.PublicKey)), private}
}

// Key returns the public half of s.
func (s WitnessSigner) Key() checkpoint.WitnessKey { return s.key }

// Cosign states that text is the largest checkpoint that the witness has seen by now.
func (s WitnessSigner) Cosign(text []byte, now time.Time) checkpoint.Cosignature {
	signature := ed25519.Sign(s.private, checkpoint.CosignedMessage(text, now.Unix()))
	return checkpoint.Cosignature{KeyID: s.key.KeyHash(), Time: now.Unix(), Signature: sign.Signature(signature)}
}
