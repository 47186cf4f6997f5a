package lean

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

// This file holds the key schedule of RFC 8446, section 7, for TLS_AES_128_GCM_SHA256 alone.

// A secret is one of the schedule's, or a hash.
type secret [sha256.Size]byte

var emptyHash = secret(sha256.Sum256(nil))

// MAC is HMAC-SHA-256 for a key of up to 64 bytes. Package hmac allocates six times for each, and a handshake needs twenty.
func MAC(key, message []byte) [sha256.Size]byte {
	const inner, outer = 0x36, 0x5c
	var block [sha256.BlockSize + 128]byte
	copy(block[:], key)
	for i := range sha256.BlockSize {
		block[i] ^= inner
	}
	sum := sha256.Sum256(append(block[:sha256.BlockSize], message...))
	for i := range sha256.BlockSize {
		block[i] ^= inner ^ outer
	}
	return sha256.Sum256(append(block[:sha256.BlockSize], sum[:]...))
}

// expand is HKDF-Expand-Label. Only the first size bytes of its result count.
func (s *secret) expand(label string, context []byte, size int) secret {
	const prefix = "tls13 "
	info := append(make([]byte, 0, 128), 0, byte(size), byte(len(prefix)+len(label)))
	info = append(append(info, prefix...), label...)
	info = append(append(info, byte(len(context))), context...)
	return MAC(s[:], append(info, 1))
}

func (s *secret) derive(label string, transcript secret) secret {
	return s.expand(label, transcript[:], len(secret{}))
}

// next is the schedule's following stage.
func (s *secret) next(input []byte) secret {
	salt := s.derive("derived", emptyHash)
	return MAC(salt[:], input)
}

// finished is the content of a Finished message, or a binder.
func (s *secret) finished(transcript secret) secret {
	key := s.expand("finished", nil, len(secret{}))
	return MAC(key[:], transcript[:])
}

const keySize, nonceSize, tagSize = 16, 12, 16

// A trafficKey protects the records or packets of one direction.
type trafficKey struct {
	aead      cipher.AEAD
	iv, nonce [nonceSize]byte
}

func newTrafficKey(s *secret, keyLabel, ivLabel string) trafficKey {
	key, iv := s.expand(keyLabel, nil, keySize), s.expand(ivLabel, nil, nonceSize)
	block, _ := aes.NewCipher(key[:keySize]) // its size is right
	aead, _ := cipher.NewGCM(block)          // AES has the right block size
	return trafficKey{aead: aead, iv: [nonceSize]byte(iv[:])}
}

func (k *trafficKey) nonceOf(number uint64) []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^number)
	return k.nonce[:]
}
