// Package ifma is big-number arithmetic on AVX-512 IFMA, the 52-bit vector multiplier of
// x86 servers since Ice Lake and Zen 4. It runs in constant time: no branch or address
// depends on a secret. Only gateways and issuers link it.
//
// Call nothing here but KeyExchanger and TokenKey unless Supported. Each caller has a portable twin, and tests that
// the two agree. The build tag purego leaves the assembly out.
package ifma

//go:generate go -C _gen run . -out ../kernels_amd64.s -stubs ../kernels_amd64.go -pkg ifma

import (
	"encoding/binary"

	"filippo.io/bigmod"
)

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

// A block is a big-endian number of 2048 bits.
type block = [256]byte

// A wide is a number of up to 2080 bits, in limbs of 52, the lowest first.
type wide = [40]uint64

// padded has room for a whole wide, and for reading any limb of it as 8 bytes.
type padded [264]byte

// limbBytes returns the 8 bytes that hold limb i, and the limb's shift within them.
func (p *padded) limbBytes(i int) ([]byte, int) {
	return p[len(p)-8-i*limbBits/8:], i * limbBits % 8
}

// split takes a big-endian number of at most 2048 bits.
func split(b []byte) (z wide) {
	var p padded
	copy(p[len(p)-len(b):], b)
	for i := range z {
		word, shift := p.limbBytes(i)
		z[i] = binary.BigEndian.Uint64(word) >> shift & limbMask
	}
	return z
}

// join takes a carried number below 2^2048.
func join(x *wide) block {
	var p padded
	for i := range x {
		word, shift := p.limbBytes(i)
		value := x[i] << shift
		if shift > 0 {
			value |= x[i-1] >> (limbBits - shift)
		}
		binary.BigEndian.PutUint64(word, value)
	}
	return block(p[len(p)-len(block{}):])
}

// carry brings every limb below 2^52.
func carry(x []uint64) {
	var c uint64
	for i, limb := range x {
		c += limb
		x[i] = c & limbMask
		c >>= limbBits
	}
}

// reduceOnce takes x below 2m to x mod m.
func reduceOnce(x, m []uint64) {
	var difference wide
	var borrow uint64
	for i := range x {
		d := x[i] - m[i] - borrow
		difference[i], borrow = d&limbMask, d>>63
	}
	for i := range x {
		x[i] ^= (x[i] ^ difference[i]) & (borrow - 1)
	}
}

// negatedInverse returns -1/m mod 2^52 for an odd m, by Newton's method.
func negatedInverse(m uint64) uint64 {
	inverse := m // right in 3 bits, and twice as many after each round
	for range 5 {
		inverse *= 2 - m*inverse
	}
	return -inverse & limbMask
}

// powerOfTwo returns 2^e mod m.
func powerOfTwo(e uint, m *bigmod.Modulus) wide {
	two := bigmod.NewNat().SetUint(2).ExpandFor(m)
	return split(bigmod.NewNat().ExpShortVarTime(two, e, m).Bytes(m))
}
