package encap

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The sizes of a public key, and of the largest key of any Suite.
const (
	PublicKeySize = 32
	MaxKeySize    = 32
)

// The algorithms of every Suite.
var (
	KEM = hpke.DHKEM(ecdh.X25519())
	KDF = hpke.HKDFSHA256()
)

// A Suite is a supported AEAD.
type Suite struct {
	AEAD    hpke.AEAD
	KeySize int // also the size of the response nonce and of the exported secret
	NewAEAD func(key []byte) (cipher.AEAD, error)
}

// Suites are those that we support, best first.
var Suites = []*Suite{
	{hpke.AES128GCM(), 16, chunk.NewGCM},
	{hpke.ChaCha20Poly1305(), 32, chacha20poly1305.New},
}

// AppendHeader appends what a request to that key starts with.
func (s *Suite) AppendHeader(dst []byte, keyID uint8) []byte {
	dst = append(dst, keyID)
	for _, id := range [...]uint16{KEM.ID(), KDF.ID(), s.AEAD.ID()} {
		dst = binary.BigEndian.AppendUint16(dst, id)
	}
	return dst
}

// FindSuite returns the one with those algorithms, or nil.
func FindSuite(kdfID, aeadID uint16) *Suite {
	for _, s := range Suites {
		if kdfID == KDF.ID() && aeadID == s.AEAD.ID() {
			return s
		}
	}
	return nil
}

// A KeyConfig is a gateway's public key configuration (RFC 9458, section 3.1).
type KeyConfig struct {
	encoded []byte
	key     hpke.PublicKey
	suite   *Suite // the first that we support
}

// ParseKeyConfig decodes one key configuration, with no length in front.
func ParseKeyConfig(data []byte) (*KeyConfig, error) {
	var (
		s         = cryptobyte.String(data)
		kemID     uint16
		key       []byte
		symmetric cryptobyte.String
		errFormat = problem.New(problem.Malformed, "the gateway's key configuration is malformed")
	)
	if !s.Skip(1) || !s.ReadUint16(&kemID) {
		return nil, errFormat
	}
	if kemID != KEM.ID() {
		return nil, problem.New(problem.UpdateApp, "the gateway's key is of an unknown kind, %#04x", kemID)
	}
	if !s.ReadBytes(&key, PublicKeySize) || !s.ReadUint16LengthPrefixed(&symmetric) || !s.Empty() ||
		symmetric.Empty() || len(symmetric)%4 != 0 {
		return nil, errFormat
	}
	public, err := KEM.NewPublicKey(key)
	if err != nil {
		return nil, errFormat
	}
	c := &KeyConfig{encoded: slices.Clone(data), key: public}
	for ; c.suite == nil && !symmetric.Empty(); symmetric = symmetric[4:] {
		c.suite = FindSuite(binary.BigEndian.Uint16(symmetric), binary.BigEndian.Uint16(symmetric[2:]))
	}
	if c.suite == nil {
		return nil, problem.New(problem.UpdateApp, "the gateway's key lists no cipher that this version knows")
	}
	return c, nil
}

// ID returns the key identifier.
func (c *KeyConfig) ID() uint8 { return c.encoded[0] }

// Bytes returns the encoding, which the caller must not change.
func (c *KeyConfig) Bytes() []byte { return c.encoded }
