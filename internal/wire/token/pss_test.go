package token_test

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"math/big"
	"testing"

	"filippo.io/keygen"

	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// Whatever is done to an encoded message, crypto/rsa must give the same verdict on it.
func FuzzVerifyAgainstTheStandardLibrary(f *testing.F) {
	private, _ := keygen.RSA(2048, make([]byte, 32))
	key, _ := token.NewPublicKey(token.Block(private.N.Bytes()))
	for _, position := range []uint8{0, 1, token.SaltStart - 1, token.SaltStart, token.MaskedSize, token.ModulusSize - 1} {
		for _, bits := range []uint8{0, 1, 0x80} {
			f.Add(position, bits, false)
		}
	}
	f.Add(uint8(0), uint8(0), true)
	f.Fuzz(func(t *testing.T, position, bits uint8, addModulus bool) {
		tok := token.Token{ChallengeDigest: sha256.Sum256([]byte(token.Challenge)), KeyID: key.ID()}
		em := tok.EncodePSS([]byte(rand.Text() + rand.Text())[:token.SaltSize])
		em[position] ^= bits
		signature := new(big.Int).Exp(new(big.Int).SetBytes(em[:]), private.D, private.N)
		if sum := new(big.Int).Add(signature, private.N); addModulus && sum.BitLen() == 2048 {
			signature = sum
		}
		signature.FillBytes(tok.Authenticator[:])
		input := tok.Input()
		digest := sha512.Sum384(input[:])
		want := rsa.VerifyPSS(&private.PublicKey, crypto.SHA384, digest[:], tok.Authenticator[:], &rsa.PSSOptions{SaltLength: token.SaltSize})
		if got := redeem.Verify(key, tok); (got == nil) != (want == nil) || (!addModulus && (got == nil) != (bits == 0)) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAModulusWithSmallFactorsIsRefused(t *testing.T) {
	var n token.Block
	for i := range n {
		n[i] = 0xff // divisible by 3, 5 and 17
	}
	key, _ := token.NewPublicKey(n)
	if _, err := token.NewRequest(key, 64); err == nil {
		t.Error("blinded under a modulus that would mark the tokens")
	}
}
