package mont

import (
	"math/big"
	"unsafe"
)

// A Kernel is Montgomery multiplication for one kind of processor. R, the Montgomery factor,
// is 2^(limbs·limbBits).
type Kernel struct {
	// Name says which instructions it uses.
	Name string

	lanes, limbs, limbBits int
	// friendly says that the kernel works modulo a multiple of the modulus that is -1 modulo
	// 2^limbBits. Each step of a reduction then waits for one multiplication, and not for three.
	friendly bool

	// mul sets z to a number below 2m that is x·y/R mod m, if x·y is below m·R. z may be x or y.
	mul func(m *modulus, z, x, y numbers)
	// square is mul(m, z, z, z).
	square func(m *modulus, z numbers)
	// choose sets z to an entry of the table, and reads every entry.
	choose func(z numbers, table []uint64, index uint64)
}

// Kernels lists those that this processor can run, the fastest first.
func Kernels() []*Kernel { return append(vectorKernels(), portable) }

// numbers holds one number for each lane: first the lowest limb of each, then the next.
type numbers []uint64

// A modulus is what a Kernel needs beside its operands.
type modulus struct {
	m       numbers
	k0      uint64   // -1/m modulo 2^limbBits
	scratch []uint64 // twice the size of m
}

func (k *Kernel) mask() uint64 { return 1<<k.limbBits - 1 }

// prepare returns the modulus that the kernel works with in place of m, and its k0.
func (k *Kernel) prepare(m *big.Int) (working *big.Int, k0 uint64) {
	base := twoTo(k.limbBits)
	inverse := new(big.Int).ModInverse(m, base)
	inverse.Sub(base, inverse)
	if k.friendly {
		return inverse.Mul(inverse, m), 1
	}
	return m, inverse.Uint64()
}

// allocate returns room for n times numbers. It begins on a cache line, so that no vector lies across two.
func (k *Kernel) allocate(n int) []uint64 {
	const lineSize, wordSize = 64, 8
	size := n * k.lanes * k.limbs
	room := make([]uint64, size+lineSize/wordSize)
	skip := -uintptr(unsafe.Pointer(&room[0])) % lineSize / wordSize
	return room[skip:][:size]
}

func (k *Kernel) inEveryLane(x *big.Int) numbers {
	var b Block
	x.FillBytes(b[:])
	z := k.allocate(1)
	for lane := range k.lanes {
		k.store(z, lane, &b, 0)
	}
	return z
}

// add adds x to z. The sums must be below R.
func (k *Kernel) add(z, x numbers) {
	for lane := range k.lanes {
		var carry uint64
		for i := lane; i < len(z); i += k.lanes {
			sum := z[i] + x[i] + carry
			z[i], carry = sum&k.mask(), sum>>k.limbBits
		}
	}
}
