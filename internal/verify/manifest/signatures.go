package manifest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

const maxApprovalSignatures = 16

// An ApprovalSignature is the first two bytes of an offline key, which spare a
// verifier from trying every key, followed by that key's signature.
// Its text form is hex.
type ApprovalSignature [2 + len(sign.Signature{})]byte

// MarshalText implements encoding.TextMarshaler.
func (s ApprovalSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ApprovalSignature) UnmarshalText(text []byte) error {
	return codec.ParseHex(s[:], text, "a signature is damaged")
}

// CompareSignatures gives the order of an approval's signatures.
func CompareSignatures(a, b ApprovalSignature) int { return bytes.Compare(a[:], b[:]) }

func readSignature(s *cryptobyte.String, signature *ApprovalSignature) bool {
	return s.CopyBytes(signature[:])
}

// ValidateSignatures reports why a list of signatures cannot be encoded.
func ValidateSignatures(signatures []ApprovalSignature) error {
	if len(signatures) > maxApprovalSignatures {
		return fmt.Errorf("an approval has at most %d signatures", maxApprovalSignatures)
	}
	for i := 1; i < len(signatures); i++ {
		if CompareSignatures(signatures[i-1], signatures[i]) >= 0 {
			return errors.New("the approval's signatures are repeated or out of order")
		}
	}
	return nil
}

// CountSigners returns how many of keys have signed body.
func CountSigners[K sign.Kind](signatures []ApprovalSignature, fleet string, body []byte, keys []OfflineKey) int {
	n := 0
	for _, key := range keys {
		signed := slices.ContainsFunc(signatures, func(s ApprovalSignature) bool {
			return bytes.HasPrefix(s[:], key[:2]) && sign.Key[K](key).Verify(fleet, body, sign.Signature(s[2:]))
		})
		if signed {
			n++
		}
	}
	return n
}
