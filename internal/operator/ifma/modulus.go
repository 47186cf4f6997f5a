package ifma

import (
	"filippo.io/bigmod"

	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/modn"
)

// TokenKey returns the same key with a Modulus to multiply for it, or key itself without IFMA.
func TokenKey(key *token.PublicKey) *token.PublicKey {
	if !Supported() {
		return key
	}
	return key.WithMultiplier(func(n *bigmod.Modulus) modn.Multiplier { return NewModulus(n) })
}

// A Modulus is an odd number of 2048 bits, prepared for one operation at a time with
// the shortest wait. Operands may be any 2048-bit numbers, and results are reduced. It is
// safe for concurrent use.
type Modulus struct {
	n, rr wide // rr is R² mod n, for the Montgomery factor R = 2^2080
	k0    uint64
}

// NewModulus prepares m.
func NewModulus(m *bigmod.Modulus) *Modulus {
	n := split(m.Nat().Bytes(m))
	return &Modulus{n, powerOfTwo(2*limbBits*uint(len(n)), m), negatedInverse(n[0])}
}

// mul sets z to a number below 2n that is x·y/R mod n, for x and y below 2^2063.
func (m *Modulus) mul(z, x, y *wide) {
	wideMul(z, x, y, &m.n, m.k0)
	carry(z[:])
}

func (m *Modulus) result(z *wide) block {
	reduceOnce(z[:], m.n[:])
	return join(z)
}

// Mul returns x·y.
func (m *Modulus) Mul(x, y *[256]byte) [256]byte {
	z, factor := split(x[:]), split(y[:])
	m.mul(&z, &z, &m.rr)
	m.mul(&z, &z, &factor)
	return m.result(&z)
}

// Pow65537 returns x^65537.
func (m *Modulus) Pow65537(x *[256]byte) [256]byte {
	var z wide
	base := split(x[:])
	m.mul(&z, &base, &m.rr)
	for range 16 {
		m.mul(&z, &z, &z)
	}
	m.mul(&z, &z, &base)
	return m.result(&z)
}
