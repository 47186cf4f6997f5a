// Package modn is constant-time arithmetic modulo a token key's modulus. It uses
// filippo.io/bigmod, unless a server supplies a faster Multiplier.
package modn

import (
	"bytes"
	"errors"

	"filippo.io/bigmod"
)

// A Block is a big-endian number of 2048 bits.
type Block = [256]byte

// A Modulus is prepared once, and is safe for concurrent use. Operands may be any
// Block, and results are reduced. The time shows whether an operand was reduced, so a secret one must be.
type Modulus struct {
	n        Block
	portable *bigmod.Modulus
	fast     Multiplier // may be nil
}

// A Multiplier does a Modulus's multiplications, with the same results and in constant time.
type Multiplier interface {
	Mul(x, y *Block) Block
	Pow65537(x *Block) Block
}

// New prepares n.
func New(n Block) (*Modulus, error) {
	if n[0]&0x80 == 0 || n[len(n)-1]&1 == 0 {
		return nil, errors.New("the modulus must be odd and have 2048 bits")
	}
	portable, err := bigmod.NewModulus(n[:])
	if err != nil {
		return nil, err
	}
	return &Modulus{n: n, portable: portable}, nil
}

// WithMultiplier returns the same modulus, with the Multiplier that prepare makes for it.
func (m *Modulus) WithMultiplier(prepare func(*bigmod.Modulus) Multiplier) *Modulus {
	return &Modulus{m.n, m.portable, prepare(m.portable)}
}

// Block returns the modulus itself.
func (m *Modulus) Block() Block { return m.n }

// Above reports whether the modulus is above x. Its time depends on x.
func (m *Modulus) Above(x *Block) bool { return bytes.Compare(m.n[:], x[:]) > 0 }

func (m *Modulus) set(z *bigmod.Nat, x *Block) *bigmod.Nat {
	if _, err := z.SetBytes(x[:], m.portable); err != nil {
		// This counts x's leading zeros in variable time, so it is only for what SetBytes refuses.
		_, _ = z.SetOverflowingBytes(x[:], m.portable) // no Block has more bits than the modulus
	}
	return z
}

// Mul returns x·y.
func (m *Modulus) Mul(x, y Block) Block {
	if m.fast != nil {
		return m.fast.Mul(&x, &y)
	}
	return Block(m.set(bigmod.NewNat(), &x).Mul(m.set(bigmod.NewNat(), &y), m.portable).Bytes(m.portable))
}

// Pow65537 returns x^65537: the RSA public operation.
func (m *Modulus) Pow65537(x Block) Block {
	if m.fast != nil {
		return m.fast.Pow65537(&x)
	}
	return Block(bigmod.NewNat().ExpShortVarTime(m.set(bigmod.NewNat(), &x), 65537, m.portable).Bytes(m.portable))
}
