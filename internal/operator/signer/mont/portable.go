package mont

import (
	"crypto/subtle"
	"math/bits"
)

// The portable kernel has one lane.
const (
	limbs    = 12
	limbBits = 60
	mask     = 1<<limbBits - 1
)

type number = [limbs]uint64

var portable = &Kernel{
	Name: "portable", lanes: 1, limbs: limbs, limbBits: limbBits,
	mul:    mulPortable,
	square: func(m *modulus, z numbers) { mulPortable(m, z, z, z) },
	choose: choosePortable,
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

// mulPortable adds up x·y and the multiple q of m that clears its low half, one column at a time.
// A limb of z is written after the last use of that limb of x and y.
func mulPortable(mod *modulus, product, left, right numbers) {
	m, z, x, y := (*number)(mod.m), (*number)(product), (*number)(left), (*number)(right)
	var s sum
	var q number
	for k := range limbs {
		for i := range k {
			s = s.add(x[i], y[k-i]).add(q[i], m[k-i])
		}
		s = s.add(x[k], y[0])
		q[k] = s.lo * mod.k0 & mask
		s = s.add(q[k], m[0]).carry()
	}
	for k := 1; k < limbs; k++ {
		for i := k; i < limbs; i++ {
			s = s.add(x[i], y[k+limbs-1-i]).add(q[i], m[k+limbs-1-i])
		}
		z[k-1], s = s.lo&mask, s.carry()
	}
	z[limbs-1] = s.lo
}

func choosePortable(z numbers, table []uint64, index uint64) {
	clear(z)
	for i := range tableSize {
		chosen := -uint64(subtle.ConstantTimeByteEq(byte(i), byte(index)))
		for j, limb := range table[i*limbs:][:limbs] {
			z[j] |= limb & chosen
		}
	}
}
