package quic

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

// This file is packet protection (RFC 9001, section 5). The constructors of ciphers fail only for a key of the wrong
// size, so their errors are dropped.

const (
	tagSize = 16
	// Header protection samples sampleSize bytes, sampleAt bytes after the start of the packet's number.
	sampleAt, sampleSize = 4, 16
	minProtected         = sampleAt + sampleSize

	initialSalt = "\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a"
	retryKey    = "\xbe\x0c\x69\x0b\x9f\x66\x57\x5a\x1d\x76\x6b\x54\xe3\x68\xc8\x4e"
	retryNonce  = "\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb"
)

// keys protect one direction at one level, in one key phase.
type keys struct {
	aead   cipher.AEAD
	header masker
	iv     [12]byte
	phase  byte // 0 or phaseBit

	suite  uint16
	secret secret
}

// A masker makes a header's mask from a sample of its packet.
type masker interface{ Encrypt(mask, sample []byte) }

type chachaMasker [chacha20.KeySize]byte

func (key *chachaMasker) Encrypt(mask, sample []byte) {
	c, _ := chacha20.NewUnauthenticatedCipher(key[:], sample[4:sampleSize])
	c.SetCounter(binary.LittleEndian.Uint32(sample))
	clear(mask)
	c.XORKeyStream(mask, mask)
}

// A secret is a key of HKDF. Its size says which hash it is for.
type secret struct {
	size uint8
	room [sha512.Size384]byte
}

func newSecret(p []byte) (s secret) {
	s.size = uint8(copy(s.room[:], p))
	return s
}

func (s *secret) bytes() []byte { return s.room[:s.size] }

// These are HMAC's masks, for the largest block.
var innerMask, outerMask = bytes.Repeat([]byte{0x36}, sha512.BlockSize), bytes.Repeat([]byte{0x5c}, sha512.BlockSize)

// mac is HMAC. Package hmac would allocate 6 KB for the keys of one handshake, and take three times as long.
func (s *secret) mac(message []byte) (out secret) {
	s.hash(&out, innerMask, message)
	s.hash(&out, outerMask, out.bytes())
	return out
}

// hash sets out to the digest of one block that holds s under a mask, and a message.
func (s *secret) hash(out *secret, mask, message []byte) {
	var b [sha512.BlockSize + sha512.Size384]byte
	copy(b[:], mask)
	subtle.XORBytes(b[:], mask, s.bytes())
	if s.size == sha512.Size384 {
		out.room, out.size = sha512.Sum384(append(b[:sha512.BlockSize], message...)), sha512.Size384
		return
	}
	sum := sha256.Sum256(append(b[:sha256.BlockSize], message...))
	out.size = uint8(copy(out.room[:], sum[:]))
}

// expand is HKDF-Expand-Label for at most one block.
func (s *secret) expand(label string, size uint8) secret {
	const prefix = "tls13 "
	info := append(make([]byte, 0, 32), 0, size, byte(len(prefix)+len(label)))
	out := s.mac(append(append(append(info, prefix...), label...), 0, 1))
	out.size = size
	return out
}

func newGCM(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}

// newKeys takes one of the three suites of TLS 1.3.
func newKeys(suite uint16, s secret) *keys {
	k, size := &keys{suite: suite, secret: s}, uint8(32)
	if suite == tls.TLS_AES_128_GCM_SHA256 {
		size = 16
	}
	iv, key, headerKey := s.expand("quic iv", uint8(len(k.iv))), s.expand("quic key", size), s.expand("quic hp", size)
	copy(k.iv[:], iv.bytes())
	if suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		k.aead, _ = chacha20poly1305.New(key.bytes())
		k.header = new(chachaMasker(headerKey.bytes()))
	} else {
		k.aead = newGCM(key.bytes())
		k.header, _ = aes.NewCipher(headerKey.bytes())
	}
	return k
}

// updated returns the keys of the next phase.
func (k *keys) updated() *keys {
	next := newKeys(k.suite, k.secret.expand("quic ku", k.secret.size))
	next.header, next.phase = k.header, k.phase^phaseBit
	return next
}

// An initialSecret gives the keys of Initial packets.
type initialSecret struct{ secret }

func newInitialSecret(id []byte) initialSecret {
	salt := newSecret([]byte(initialSalt))
	return initialSecret{salt.mac(id)}
}

func (s initialSecret) client() *keys { return s.keys("client in") }
func (s initialSecret) server() *keys { return s.keys("server in") }

func (s initialSecret) keys(label string) *keys {
	return newKeys(tls.TLS_AES_128_GCM_SHA256, s.expand(label, sha256.Size))
}

var retryAEAD = newGCM([]byte(retryKey))

// retryTag returns the tag that ends a Retry packet, which answers an Initial packet to the given ID.
func retryTag(firstID, packet []byte) []byte {
	pseudo := append(append([]byte{byte(len(firstID))}, firstID...), packet...)
	return retryAEAD.Seal(nil, []byte(retryNonce), nil, pseudo)
}

// scratch holds what would otherwise escape to the heap for each packet.
type scratch struct {
	nonce [12]byte
	mask  [sampleSize]byte
}

func (k *keys) nonce(s *scratch, number uint64) []byte {
	s.nonce = k.iv
	binary.BigEndian.PutUint64(s.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^number)
	return s.nonce[:]
}

// firstByteBits returns which bits of a packet's first byte are masked, and which of those are reserved.
func firstByteBits(first byte) (masked, reserved byte) {
	if first&longBit != 0 {
		return 0x0f, 0x0c
	}
	return 0x1f, 0x18
}

// toggleFirst makes the packet's mask, and applies it to the first byte.
func (k *keys) toggleFirst(s *scratch, p []byte, numberAt int) {
	k.header.Encrypt(s.mask[:], p[numberAt+sampleAt:][:sampleSize])
	masked, _ := firstByteBits(p[0])
	p[0] ^= s.mask[0] & masked
}

// seal protects p in place. It ends with room for the tag.
func (k *keys) seal(s *scratch, p []byte, numberAt, numberSize int, number uint64) {
	body := p[numberAt+numberSize : len(p)-tagSize]
	k.aead.Seal(body[:0], k.nonce(s, number), body, p[:numberAt+numberSize])
	k.toggleFirst(s, p, numberAt)
	for i := range numberSize {
		p[numberAt+i] ^= s.mask[1+i]
	}
}

// unmask removes header protection. It returns the number nearest to the expected one, and where the payload starts.
func (k *keys) unmask(s *scratch, h *header, expected uint64) (number uint64, payloadAt int) {
	p := h.packet
	k.toggleFirst(s, p, h.numberAt)
	size := int(p[0]&3) + 1
	for i := range size {
		p[h.numberAt+i] ^= s.mask[1+i]
		number = number<<8 | uint64(p[h.numberAt+i])
	}
	window := uint64(1) << (8 * size)
	switch number |= expected &^ (window - 1); {
	case number+window/2 <= expected && number+window <= maxVarint:
		number += window
	case number > expected+window/2 && number >= window:
		number -= window
	}
	return number, h.numberAt + size
}

// open decrypts an unmasked packet in place. If it fails, only the header and the tag are as they were.
func (k *keys) open(s *scratch, p []byte, payloadAt int, number uint64) (payload []byte, ok bool) {
	payload, err := k.aead.Open(p[payloadAt:payloadAt], k.nonce(s, number), p[payloadAt:], p[:payloadAt])
	return payload, err == nil && number <= maxVarint
}
