package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// An element is eight members of GF(2^255 - 19) side by side, in five limbs of 51 bits.
// A product's limbs are below 2^60. After carry they are below 2^52, as a multiplier
// needs.
type element []VecVirtual

type field struct {
	mask, nineteen VecVirtual
	bias           Mem // 2^10·p: limb 0, then every other limb
}

func newField(bias Mem) field { return field{broadcast(1<<51 - 1), broadcast(19), bias} }

func store(x element, m Mem) {
	for i := range x {
		VMOVDQU64(x[i], at(m, i))
	}
}

func constants(name string, values ...uint64) Mem {
	m := GLOBL(name, RODATA|NOPTR)
	for i, v := range values {
		DATA(8*i, U64(v))
	}
	return m
}

func (f field) multiply(x, y element) element {
	const columns = 9
	lo, hi := zeros(f.mask, columns), zeros(f.mask, columns)
	for i := range x {
		for j := range y {
			multiplyAdd(x[i], y[j], lo[i+j], hi[i+j])
		}
	}
	// A high half weighs 2^52, which is two of the next limb.
	for k := range hi {
		VPADDQ(hi[k], hi[k], hi[k])
		if k+1 < columns {
			VPADDQ(hi[k], lo[k+1], lo[k+1])
		}
	}
	z := append(lo, hi[columns-1])
	for k, top := range z[5:] { // 2^255 = 19 = 1 + 2 + 16
		twice, sixteen := ZMM(), ZMM()
		VPADDQ(top, top, twice)
		VPSLLQ(U8(4), top, sixteen)
		VPADDQ(top, z[k], z[k])
		VPADDQ(twice, sixteen, sixteen)
		VPADDQ(sixteen, z[k], z[k])
	}
	return z[:5]
}

func (f field) carry(x element) {
	carries := make(element, len(x))
	for i := range x {
		carries[i] = ZMM()
		VPSRLQ(U8(51), x[i], carries[i])
		VPANDQ(f.mask, x[i], x[i])
	}
	VPMADD52LUQ(carries[4], f.nineteen, x[0])
	for i := 1; i < len(x); i++ {
		VPADDQ(carries[i-1], x[i], x[i])
	}
}

// sumAndDifference turns each pair of lanes (a, b) in pairs into (a+b, a-b), carried.
func (f field) sumAndDifference(x element, pairs, odd Register) {
	for i := range x {
		swapped, bias := ZMM(), ZMM()
		VPSHUFD(U8(0x4e), x[i], swapped)
		VPBROADCASTQ(f.bias.Offset(8*min(i, 1)), bias)
		VPSUBQ(x[i], bias, odd, x[i])
		VPADDQ(swapped, x[i], pairs, x[i])
	}
	f.carry(x)
}

func permute(x element, index VecVirtual) element {
	out := make(element, len(x))
	for i := range x {
		out[i] = ZMM()
		VPERMQ(x[i], index, out[i])
	}
	return out
}

// ladder runs the Montgomery ladder of RFC 7748 in two rounds of multiplication a step.
//
// The usual step needs a third, for z3 = u·(DA-CB)². Here the state also carries u·x3 and
// u·z3, written with a prime, so that u·(DA-CB) is ready after the first round:
//
//	state        x2   z2   x3   z3   x3'  z3'
//	sums         A    B    C    D    C'   D'         S, T = A, B or, swapped, C, D
//	round 1      SS   TT   DA   CB   DA'  CB'  SS  TT
//	sums         SS   TT   P    M    P'   M'   .   E
//	round 2      SS·TT, E·(SS + a24·E), P·P, M·M', P·P', M'·M'
//
// Addition is symmetric in its two points, so a swap changes only which one is doubled.
func ladder(bias Mem) {
	var (
		left1  = constants("left1", 0, 1, 3, 2, 5, 4, 0, 1)
		right1 = constants("right1", 0, 1, 0, 1, 0, 1, 0, 1)
		moved  = constants("moved", 2, 2, 0, 0, 0, 0, 2, 2) // what a swap adds to those two
		left2  = constants("left2", 0, 7, 2, 3, 2, 5, 0, 0)
		right2 = constants("right2", 1, 0, 2, 5, 4, 5, 0, 0)
		a24    = constants("a24", 0, 121665, 0, 0, 0, 0, 0, 0)
	)
	function("ladder", "func(state *[5][8]uint64, swaps *[255]int8)")
	state, swaps := pointer("state"), pointer("swaps")
	f := newField(bias)
	all, odd, upper, upperOdd := laneMask(0xff), laneMask(0xaa), laneMask(0xfc), laneMask(0xa8)
	x := element(loadAll(state, 5))
	repeat("step", 255, func() {
		swap, left, right := ZMM(), ZMM(), ZMM()
		VPBROADCASTB(swaps, swap)
		VPANDQ(moved, swap, swap)
		VPADDQ(left1, swap, left)
		VPADDQ(right1, swap, right)
		f.sumAndDifference(x, all, odd)
		h := f.multiply(permute(x, left), permute(x, right))

		f.sumAndDifference(h, upper, upperOdd)
		l, r := permute(h, load(left2)), permute(h, load(right2))
		f.addScaled(r, l, load(a24))
		for i, limb := range f.multiply(l, r) {
			VMOVDQA64(limb, x[i])
		}
		INCQ(swaps.Base)
	})
	f.carry(x)
	store(x, state)
	finish()
}

// addScaled adds c·y to x, for a small c, and carries.
func (f field) addScaled(x, y element, c VecVirtual) {
	high := zeros(f.mask, len(y))
	for i := range y {
		multiplyAdd(y[i], c, x[i], high[i])
		VPADDQ(high[i], high[i], high[i])
	}
	VPMADD52LUQ(high[4], f.nineteen, x[0])
	for i := 1; i < len(x); i++ {
		VPADDQ(high[i-1], x[i], x[i])
	}
	f.carry(x)
}
