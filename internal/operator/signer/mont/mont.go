// Package mont raises numbers to a secret exponent modulo one prime of a three-prime
// RSA-2048 key, in constant time, on any processor.
//
// filippo.io/bigmod has fast paths only for 1,024 bits and more. Here a number has a
// fixed size and limbs of 60 bits, so a whole column of products is added up with no
// carry out, and nothing is reduced further than below twice the modulus. No branch or
// address depends on the exponent, the modulus or the base.
package mont

import (
	"crypto/subtle"
	"math/big"
	"math/bits"
)

//go:generate go run ./_gen

const (
	// MaxBits bounds a modulus, which leaves room for unreduced values.
	MaxBits = limbs*limbBits - 8

	limbs    = 12
	limbBits = 60
	mask     = 1<<limbBits - 1
	// pieces is how many numbers it takes to hold a Block.
	pieces = 3
	window = 4
)

// A Block is a big-endian number of 2048 bits.
type Block = [256]byte

// A number has its lowest limb first. R, the Montgomery factor, is 2^720.
type number [limbs]uint64

type modulus struct {
	limbs number
	k0    uint64 // -1/m modulo 2^limbBits
}

// A sum holds a column: at most 24 products of 120 bits.
type sum struct{ lo, hi uint64 }

func (s sum) add(x, y uint64) sum {
	hi, lo := bits.Mul64(x, y)
	lo, c := bits.Add64(lo, s.lo, 0)
	hi, _ = bits.Add64(hi, s.hi, c)
	return sum{lo, hi}
}

func (s sum) carry() sum { return sum{s.lo>>limbBits | s.hi<<(64-limbBits), s.hi >> limbBits} }

// mulPortable sets z to a number below 2m that is x·y/R mod m, if x·y is below m·R.
//
// It adds up x·y and the multiple q of m that clears its low half, one column at a time.
// A limb of z is written after the last use of that limb of x and y, so z may be either.
func mulPortable(m *modulus, z, x, y *number) {
	var s sum
	var q number
	for k := range limbs {
		for i := range k {
			s = s.add(x[i], y[k-i]).add(q[i], m.limbs[k-i])
		}
		s = s.add(x[k], y[0])
		q[k] = s.lo * m.k0 & mask
		s = s.add(q[k], m.limbs[0]).carry()
	}
	for k := 1; k < limbs; k++ {
		for i := k; i < limbs; i++ {
			s = s.add(x[i], y[k+limbs-1-i]).add(q[i], m.limbs[k+limbs-1-i])
		}
		z[k-1], s = s.lo&mask, s.carry()
	}
	z[limbs-1] = s.lo
}

// A Power is a modulus and an exponent. It is safe for concurrent use.
type Power struct {
	m      modulus
	scale  [pieces]number // scale[i] is R^(i+2) mod m
	digits []byte         // of the exponent, the highest first
}

// NewPower prepares an odd modulus of at most MaxBits, and a big-endian exponent, whose
// length is not secret and is not zero. Unlike Exp it does not take constant time.
func NewPower(m *big.Int, exponent []byte) *Power {
	numberOf := func(x *big.Int) number { return split((*Block)(x.FillBytes(make([]byte, len(Block{})))))[0] }
	twoTo := func(n int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(n)) }
	p := &Power{m: modulus{numberOf(m), -new(big.Int).ModInverse(m, twoTo(limbBits)).Uint64()}}
	for i := range p.scale {
		p.scale[i] = numberOf(new(big.Int).Mod(twoTo((i+2)*limbs*limbBits), m))
	}
	for _, b := range exponent {
		p.digits = append(p.digits, b>>window, b&(1<<window-1))
	}
	return p
}

// Exp returns x to the power of the exponent. Where that is zero it may give the modulus.
func (p *Power) Exp(x *Block) Block {
	one := number{1}
	var table [1 << window]number
	mul(&p.m, &table[0], &one, &p.scale[0])
	// x is the sum of piece i times R^i, so its Montgomery form is the sum of piece i times R^(i+1).
	for i, piece := range split(x) {
		mul(&p.m, &piece, &piece, &p.scale[i])
		var carry uint64
		for j := range piece {
			carry += table[1][j] + piece[j]
			table[1][j], carry = carry&mask, carry>>limbBits
		}
	}
	for i := 2; i < len(table); i++ {
		mul(&p.m, &table[i], &table[i-1], &table[1])
	}

	z := choose(&table, p.digits[0])
	for _, digit := range p.digits[1:] {
		for range window {
			square(&p.m, &z)
		}
		t := choose(&table, digit)
		mul(&p.m, &z, &z, &t)
	}
	mul(&p.m, &z, &z, &one)
	return join(&z)
}

// choose reads every entry, whichever it returns.
func choose(table *[1 << window]number, index byte) (z number) {
	for i := range table {
		chosen := -uint64(subtle.ConstantTimeByteEq(byte(i), index))
		for j := range z {
			z[j] |= table[i][j] & chosen
		}
	}
	return z
}

// A limb is a whole number of half bytes.
const nibbles = limbBits / 4

func split(b *Block) (x [pieces]number) {
	for i := range 2 * len(b) {
		nibble := b[len(b)-1-i/2] >> (i % 2 * 4) & 0xf
		x[i/nibbles/limbs][i/nibbles%limbs] |= uint64(nibble) << (i % nibbles * 4)
	}
	return x
}

func join(x *number) (b Block) {
	for i := range limbs * nibbles {
		b[len(b)-1-i/2] |= byte(x[i/nibbles]>>(i%nibbles*4)&0xf) << (i % 2 * 4)
	}
	return b
}
