package token

import (
	"crypto/sha512"
	"crypto/subtle"
)

// EMSA-PSS (RFC 8017, section 9.1) with SHA-384 and a 2048-bit modulus. An encoded message
// is a masked part, which hides zeros, a one and the salt; then a hash; then a trailer.
const (
	hashSize   = sha512.Size384
	saltSize   = hashSize
	maskedSize = ModulusSize - hashSize - 1
	saltStart  = maskedSize - saltSize
	trailer    = 0xbc
)

// unmaskedPSS returns t's encoded message, before masking.
func (t *Token) unmaskedPSS(salt []byte) (em Block) {
	input := t.input()
	var salted [8 + hashSize + saltSize]byte
	*(*[hashSize]byte)(salted[8:]) = sha512.Sum384(input[:])
	copy(salted[8+hashSize:], salt)
	em[saltStart-1] = 1
	copy(em[saltStart:], salt)
	*(*[hashSize]byte)(em[maskedSize:]) = sha512.Sum384(salted[:])
	em[ModulusSize-1] = trailer
	return em
}

// flipMask masks an encoded message with MGF1, or unmasks it.
func flipMask(em *Block) {
	var seed [hashSize + 4]byte
	copy(seed[:hashSize], em[maskedSize:])
	top := em[0] & 0x80
	for part := em[:maskedSize]; len(part) > 0; seed[len(seed)-1]++ {
		mask := sha512.Sum384(seed[:])
		part = part[subtle.XORBytes(part, part, mask[:]):]
	}
	em[0] = em[0]&0x7f | top // the mask leaves the top bit alone
}

func (t *Token) encodePSS(salt []byte) Block {
	em := t.unmaskedPSS(salt)
	flipMask(&em)
	return em
}

// EncodedIn reports whether em encodes t. It parses nothing but the salt: it builds the one right message and compares.
func (t *Token) EncodedIn(em Block) bool {
	flipMask(&em)
	return em == t.unmaskedPSS(em[saltStart:maskedSize])
}
