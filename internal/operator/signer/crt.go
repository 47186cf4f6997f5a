package signer

import (
	"errors"
	"math/big"

	"filippo.io/bigmod"

	"larchmere.example/blindlot/internal/operator/signer/mont"
	"larchmere.example/blindlot/internal/wire/token"
)

// A share is one prime's part of the private operation. A signature is the sum of each
// share's power times its unit (the Chinese remainder theorem).
type share struct {
	prime    *bigmod.Modulus
	exponent []byte
	unit     token.Block // 1 modulo this prime, and 0 modulo the others, as its joiner scales it
	power    *mont.Power // nil for the larger primes of a two-prime key
}

// newShare runs once for a key, and is the only step that is not constant-time.
func newShare(n, p *big.Int, kernel *mont.Kernel, j *joiner) (s share, err error) {
	others := new(big.Int).Div(n, p)
	unit := new(big.Int).ModInverse(others, p)
	exponent := new(big.Int).ModInverse(big.NewInt(token.Exponent), new(big.Int).Sub(p, big.NewInt(1)))
	if unit == nil || exponent == nil {
		return s, errors.New("the primes do not make an RSA key")
	}
	if s.prime, err = bigmod.NewModulus(p.Bytes()); err != nil {
		return s, err
	}
	s.unit = j.scale(unit.Mul(unit, others), n)
	s.exponent = exponent.FillBytes(make([]byte, s.prime.Size()))
	if p.BitLen() <= mont.MaxBits {
		s.power = mont.NewPower(kernel, p, s.exponent)
	}
	return s, nil
}

// powers takes numbers below n, and returns such numbers that are congruent to their powers.
func (s *share) powers(in []token.Block, n *bigmod.Modulus) []token.Block {
	if s.power != nil {
		return s.power.Exp(in)
	}
	out := make([]token.Block, len(in))
	for i := range in {
		x, _ := bigmod.NewNat().SetOverflowingBytes(in[i][:], n) // no Block has more bits than n
		power := bigmod.NewNat().Exp(bigmod.NewNat().Mod(x, s.prime), s.exponent, s.prime)
		copy(out[i][token.ModulusSize-s.prime.Size():], power.Bytes(s.prime))
	}
	return out
}
