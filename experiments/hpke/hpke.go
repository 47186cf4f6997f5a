// Package hpke is the base mode of HPKE (RFC 9180) with HKDF-SHA256, for the two KEMs
// that every question pays for: X25519, and MLKEM768-X25519 (draft-ietf-hpke-pq).
//
// The product uses crypto/hpke instead (journal/small-enough-to-audit.md). This is tested
// against that, and costs about half as much: it
// can use the fastest X25519 and ML-KEM at hand, its key schedule allocates nothing, and
// it hands out the AEAD's key, so that callers can seal into their own buffers.
package hpke

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
)

// Algorithm identifiers.
const (
	KEMX25519 = 0x0020
	KEMHybrid = 0x647a
	KDFSHA256 = 0x0001

	AES128GCM        = 0x0001
	ChaCha20Poly1305 = 0x0003
	ExportOnly       = 0xffff
)

// A PRK is an HKDF-SHA256 pseudorandom key.
type PRK [sha256.Size]byte

// Extract is HKDF-Extract, and so HMAC, over the concatenation of secret. The salt has at
// most 64 bytes.
func Extract(salt []byte, secret ...[]byte) PRK {
	var stack [256]byte
	buf := append(stack[:0], innerPad[:]...)
	subtle.XORBytes(buf[:len(salt):len(innerPad)], buf, salt)
	for _, part := range secret {
		buf = append(buf, part...)
	}
	inner := sha256.Sum256(buf)
	buf = append(buf[:0], outerPad[:]...)
	subtle.XORBytes(buf, buf, salt)
	return sha256.Sum256(append(buf, inner[:]...))
}

var innerPad, outerPad = pad(0x36), pad(0x5c)

func pad(b byte) (p [sha256.BlockSize]byte) {
	for i := range p {
		p[i] = b
	}
	return p
}

// Expand is HKDF-Expand. It fills out.
func (k *PRK) Expand(out, info []byte) {
	var block PRK
	for counter, previous := byte(1), 0; len(out) > 0; counter, previous = counter+1, len(block) {
		block = Extract(k[:], block[:previous], info, []byte{counter})
		out = out[copy(out, block[:]):]
	}
}

const versionLabel = "HPKE-v1"

func labeledExtract(suite, salt []byte, label string, secret []byte) PRK {
	return Extract(salt, []byte(versionLabel), suite, []byte(label), secret)
}

func (k *PRK) labeledExpand(out, suite []byte, label string, info []byte) {
	var stack [128]byte
	labeled := append(binary.BigEndian.AppendUint16(stack[:0], uint16(len(out))), versionLabel...)
	k.Expand(out, append(append(append(labeled, suite...), label...), info...))
}

// A Context is the outcome of the key schedule, the same on both sides. It does not
// change, so it is safe for concurrent use.
type Context struct {
	suite            [10]byte
	schedule         [1 + 2*sha256.Size]byte
	secret, exporter PRK
}

func newContext(kem, aead uint16, shared [32]byte, info []byte) (c Context) {
	suite := append(c.suite[:0], "HPKE"...)
	for _, id := range [...]uint16{kem, KDFSHA256, aead} {
		suite = binary.BigEndian.AppendUint16(suite, id)
	}
	*(*PRK)(c.schedule[1:]) = labeledExtract(suite, nil, "psk_id_hash", nil)
	*(*PRK)(c.schedule[1+sha256.Size:]) = labeledExtract(suite, nil, "info_hash", info)
	c.secret = labeledExtract(suite, shared[:], "secret", nil)
	c.secret.labeledExpand(c.exporter[:], suite, "exp", c.schedule[:])
	return c
}

// Keys fills in the AEAD's key and base nonce.
func (c *Context) Keys(key, nonce []byte) {
	c.secret.labeledExpand(key, c.suite[:], "key", c.schedule[:])
	c.secret.labeledExpand(nonce, c.suite[:], "base_nonce", c.schedule[:])
}

// Export fills out with the secret for an exporter context.
func (c *Context) Export(out, context []byte) {
	c.exporter.labeledExpand(out, c.suite[:], "sec", context)
}
