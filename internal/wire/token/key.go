package token

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"filippo.io/bigmod"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token/modn"
)

// Exponent is the only public exponent in use.
const Exponent = 65537

// With the modulus's size and the exponent fixed, the DER of RFC 9578's
// SubjectPublicKeyInfo is a constant on each side of the modulus.
const (
	spkiPrefix = "\x30\x82\x01\x52\x30\x3d" +
		"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0a\x30\x30" + // RSASSA-PSS
		"\xa0\x0d\x30\x0b" + oidSHA384 +
		"\xa1\x1a\x30\x18\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x08\x30\x0b" + oidSHA384 + // MGF1
		"\xa2\x03\x02\x01\x30" + // salt length
		"\x03\x82\x01\x0f\x00\x30\x82\x01\x0a\x02\x82\x01\x01\x00"
	spkiSuffix = "\x02\x03\x01\x00\x01"
	oidSHA384  = "\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02"
)

// A KeyID is the SHA-256 of a public key's encoding.
type KeyID [32]byte

// Truncated returns the byte that names the key in a token request.
func (id KeyID) Truncated() uint8 { return id[len(id)-1] }

// A PublicKey is an issuer's key. It is safe for concurrent use.
type PublicKey struct {
	encoded []byte
	id      KeyID
	n       *modn.Modulus
}

// NewPublicKey returns the key with the modulus n and the fixed Exponent.
func NewPublicKey(n Block) (*PublicKey, error) {
	modulus, err := modn.New(n)
	if err != nil {
		return nil, problem.New(problem.Malformed, "token key: %v", err)
	}
	encoded := []byte(spkiPrefix + string(n[:]) + spkiSuffix)
	return &PublicKey{encoded, sha256.Sum256(encoded), modulus}, nil
}

// ParsePublicKey decodes a SubjectPublicKeyInfo (RFC 9578, section 6.5).
func ParsePublicKey(spki []byte) (*PublicKey, error) {
	n, hasPrefix := bytes.CutPrefix(spki, []byte(spkiPrefix))
	n, hasSuffix := bytes.CutSuffix(n, []byte(spkiSuffix))
	if !hasPrefix || !hasSuffix || len(n) != ModulusSize {
		return nil, problem.New(problem.UpdateApp, "the token key is not RSA-2048 with PSS, SHA-384 and exponent %d", Exponent)
	}
	return NewPublicKey(Block(n))
}

// Bytes returns the key's encoding, which the caller must not change.
func (k *PublicKey) Bytes() []byte { return k.encoded }

// ID returns the key's identifier.
func (k *PublicKey) ID() KeyID { return k.id }

// Modulus returns the key's modulus.
func (k *PublicKey) Modulus() *modn.Modulus { return k.n }

// WithMultiplier returns the same key, whose arithmetic uses the Multiplier that prepare makes.
func (k *PublicKey) WithMultiplier(prepare func(*bigmod.Modulus) modn.Multiplier) *PublicKey {
	fast := *k
	fast.n = k.n.WithMultiplier(prepare)
	return &fast
}

// Where an issuer gives the public keys of coming epochs, to a GET with no account.
// A phone uses only those that its manifest names. Issuers older than this path answer 404.
const (
	KeyListPath = "/v1/token-keys"
	// MaxKeyListSize bounds the reply.
	MaxKeyListSize = 32 * ModulusSize
)

// ParseKeyList decodes keys that are given as their moduli, one after another.
func ParseKeyList(list []byte) ([]*PublicKey, error) {
	if len(list) > MaxKeyListSize || len(list)%ModulusSize != 0 {
		return nil, problem.New(problem.Malformed, "not a list of token keys")
	}
	var keys []*PublicKey
	for n := range slices.Chunk(list, ModulusSize) {
		key, err := NewPublicKey(Block(n))
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
