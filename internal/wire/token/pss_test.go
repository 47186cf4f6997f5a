package token

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha512"
	"math/big"
	"testing"

	"filippo.io/keygen"
)

// Whatever is done to an encoded message, crypto/rsa must give the same verdict on it.
func FuzzVerifyAgainstTheStandardLibrary(f *testing.F) {
	private, _ := keygen.RSA(2048, make([]byte, 32))
	key, _ := NewPublicKey(Block(private.N.Bytes()))
	for _, position := range []uint8{0, 1, saltStart - 1, saltStart, maskedSize, ModulusSize - 1} {
		for _, bits := range []uint8{0, 1, 0x80} {
			f.Add(position, bits, false)
		}
	}
	f.Add(uint8(0), uint8(0), true)
	f.Fuzz(func(t *testing.T, position, bits uint8, addModulus bool) {
		tok := Token{ChallengeDigest: challengeDigest, KeyID: key.ID()}
		em := tok.encodePSS([]byte(rand.Text() + rand.Text())[:saltSize])
		em[position] ^= bits
		signature := new(big.Int).Exp(new(big.Int).SetBytes(em[:]), private.D, private.N)
		if sum := new(big.Int).Add(signature, private.N); addModulus && sum.BitLen() == 2048 {
			signature = sum
		}
		signature.FillBytes(tok.Authenticator[:])
		input := tok.input()
		digest := sha512.Sum384(input[:])
		want := rsa.VerifyPSS(&private.PublicKey, crypto.SHA384, digest[:], tok.Authenticator[:], &rsa.PSSOptions{SaltLength: saltSize})
		if got := key.Verify(tok); (got == nil) != (want == nil) || (!addModulus && (got == nil) != (bits == 0)) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAModulusWithSmallFactorsIsRefused(t *testing.T) {
	var n Block
	for i := range n {
		n[i] = 0xff // divisible by 3, 5 and 17
	}
	key, _ := NewPublicKey(n)
	if _, err := NewRequest(key, 64); err == nil {
		t.Error("blinded under a modulus that would mark the tokens")
	}
}
