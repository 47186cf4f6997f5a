// Package mont raises numbers to a secret exponent modulo one prime of a three-prime
// RSA-2048 key, in constant time, on any processor.
//
// filippo.io/bigmod has fast paths only for 1,024 bits and more, and works on one number at
// a time. Here a number has a fixed size, and limbs so short that a whole column of products
// is added up with no carry out. Nothing is reduced further than below three times the modulus.
// A Kernel with vector instructions raises several numbers for the cost of one. No branch or
// address depends on the exponent, the modulus or the base.
package mont

import (
	"encoding/binary"
	"math/big"
	"slices"
	"sync"
)

const (
	// MaxBits bounds a modulus, which leaves every Kernel room for unreduced values.
	MaxBits = 688
	// PowerBits bounds what Exp returns.
	PowerBits = MaxBits + 2

	// pieces is how many numbers it takes to hold a Block.
	pieces = 3
	// window is how many bits of the exponent share a multiplication.
	window    = 4
	tableSize = 1 << window
)

// A Block is a big-endian number of 2048 bits.
type Block = [256]byte

// A Power is a modulus and an exponent. It is safe for concurrent use.
type Power struct {
	kernel     *Kernel
	one        numbers
	scale      [pieces]numbers // scale[i] is R^(i+2) mod m
	digits     []uint64        // of the exponent, the highest first
	workspaces sync.Pool
}

// A workspace is the memory of one call of Exp.
type workspace struct {
	modulus
	z, factor numbers
	table     []uint64 // tableSize times numbers
}

// NewPower prepares an odd modulus of at most MaxBits, and a big-endian exponent, whose
// length is not secret and is not zero. Unlike Exp it does not take constant time.
func NewPower(k *Kernel, m *big.Int, exponent []byte) *Power {
	p := &Power{kernel: k, one: k.inEveryLane(big.NewInt(1))}
	prepared := k.prepare(m)
	for i := range p.scale {
		power := twoTo((i + 2) * k.limbs * k.limbBits)
		p.scale[i] = k.inEveryLane(power.Mod(power, m))
	}
	for _, b := range exponent {
		p.digits = append(p.digits, uint64(b>>window), uint64(b%tableSize))
	}
	p.workspaces.New = func() any {
		return &workspace{modulus{prepared.m, prepared.k0, k.allocate(3)}, k.allocate(1), k.allocate(1), k.allocate(tableSize)}
	}
	return p
}

func twoTo(n int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(n)) }

// Exp returns, for each of bases, a number below 2^PowerBits that is congruent to its power.
func (p *Power) Exp(bases []Block) []Block {
	w := p.workspaces.Get().(*workspace)
	defer p.workspaces.Put(w)
	powers := make([]Block, 0, len(bases))
	for group := range slices.Chunk(bases, p.kernel.lanes) {
		p.tabulate(w, group)
		p.raise(w)
		for lane := range group {
			powers = append(powers, p.kernel.load(w.z, lane))
		}
	}
	return powers
}

// tabulate fills the table with the first powers of the bases, in Montgomery form.
func (p *Power) tabulate(w *workspace, bases []Block) {
	k := p.kernel
	entry := func(i int) numbers { return w.table[i*len(w.z):][:len(w.z)] }
	k.mul(&w.modulus, entry(0), p.one, p.scale[0])

	// A base is the sum of piece i times R^i, so its Montgomery form is the sum of piece i times R^(i+1).
	first := entry(1)
	clear(first)
	for piece := range pieces {
		for lane := range k.lanes {
			k.store(w.z, lane, &bases[lane%len(bases)], piece)
		}
		k.mul(&w.modulus, w.z, w.z, p.scale[piece])
		k.add(first, w.z)
	}
	for i := 2; i < tableSize; i++ {
		k.mul(&w.modulus, entry(i), entry(i-1), first)
	}
}

// raise leaves the powers in w.z.
func (p *Power) raise(w *workspace) {
	k := p.kernel
	k.choose(w.z, w.table, p.digits[0])
	for _, digit := range p.digits[1:] {
		for range window {
			k.square(&w.modulus, w.z)
		}
		k.choose(w.factor, w.table, digit)
		k.mul(&w.modulus, w.z, w.z, w.factor)
	}
	k.mul(&w.modulus, w.z, w.z, p.one)
}

// A padded is a Block with room for all its pieces, and for reading any limb of them as 8 bytes.
type padded [len(Block{}) + 32]byte

// word returns the 8 bytes whose lowest holds that bit.
func (p *padded) word(bit int) []byte { return p[len(p)-8-bit/8:] }

// store puts one piece of b into a lane of z.
func (k *Kernel) store(z numbers, lane int, b *Block, piece int) {
	var p padded
	copy(p[len(p)-len(b):], b[:])
	for i := range k.limbs {
		bit := (piece*k.limbs + i) * k.limbBits
		z[i*k.lanes+lane] = binary.BigEndian.Uint64(p.word(bit)) >> (bit % 8) & k.mask()
	}
}

// load returns one lane of x.
func (k *Kernel) load(x numbers, lane int) Block {
	var p padded
	for i := range k.limbs {
		bit := i * k.limbBits
		word := p.word(bit)
		binary.BigEndian.PutUint64(word, uint64(word[7])|x[i*k.lanes+lane]<<(bit%8))
	}
	return Block(p[len(p)-len(Block{}):])
}
