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
	// constants, if set, returns the limbs that the kernel takes in place of the modulus's own.
	constants func(m *big.Int, k0 uint64) []uint64

	// mul sets z to a number below 3m that is x·y/R mod m, if x·y is below m·R. z may be x or y.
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
	scratch []uint64 // three times numbers
}

func (k *Kernel) mask() uint64 { return 1<<k.limbBits - 1 }

// prepare returns a modulus without its scratch. It does not take constant time.
func (k *Kernel) prepare(m *big.Int) modulus {
	base := twoTo(k.limbBits)
	k0 := new(big.Int).Sub(base, new(big.Int).ModInverse(m, base)).Uint64()
	if k.constants != nil {
		return modulus{m: k.spread(k.constants(m, k0)), k0: k0}
	}
	return modulus{m: k.inEveryLane(m), k0: k0}
}

// allocate returns room for n times numbers. It begins on a cache line, so that no vector lies across two.
func (k *Kernel) allocate(n int) []uint64 {
	const lineSize, wordSize = 64, 8
	size := n * k.lanes * k.limbs
	room := make([]uint64, size+lineSize/wordSize)
	skip := -uintptr(unsafe.Pointer(&room[0])) % lineSize / wordSize
	return room[skip:][:size]
}

func (k *Kernel) inEveryLane(x *big.Int) numbers { return k.spread(limbsOf(x, k.limbs, k.limbBits)) }

// spread puts each limb in every lane.
func (k *Kernel) spread(limbs []uint64) numbers {
	z := k.allocate((len(limbs) + k.limbs - 1) / k.limbs)
	for i := range len(limbs) * k.lanes {
		z[i] = limbs[i/k.lanes]
	}
	return z
}

// limbsOf returns the n lowest limbs of x, the lowest first.
func limbsOf(x *big.Int, n, bits int) []uint64 {
	limbs, mask := make([]uint64, n), new(big.Int).SetUint64(1<<bits-1)
	for i := range limbs {
		limb := new(big.Int).Rsh(x, uint(i*bits))
		limbs[i] = limb.And(limb, mask).Uint64()
	}
	return limbs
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
