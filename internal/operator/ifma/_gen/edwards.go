package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The kernels in this file add eight pairs of edwards25519 points side by side. A sum is in
// extended coordinates, X, Y, Z and T, whose limbs are not carried. There are too few registers
// for more than one multiplication, so elements wait in memory.

const limbs, laneCount = 5, 8

func elementAt(m Mem, i int) Mem { return at(m, i*limbs) }

func store(x element, m Mem) {
	for i := range x {
		VMOVDQU64(x[i], at(m, i))
	}
}

func (f field) carried(m Mem) element {
	x := element(loadAll(m, limbs))
	f.carry(x)
	return x
}

// plus returns a+b, carried.
func (f field) plus(a, b Mem) element {
	x := element(loadAll(a, limbs))
	for i := range x {
		VPADDQ(at(b, i), x[i], x[i])
	}
	f.carry(x)
	return x
}

// minus returns a-b, carried.
func (f field) minus(a, b Mem) element {
	x := element(loadAll(a, limbs))
	for i := range x {
		VPADDQ_BCST(f.bias.Offset(8*min(i, 1)), x[i], x[i])
		VPSUBQ(at(b, i), x[i], x[i])
	}
	f.carry(x)
	return x
}

// addPoints is the complete addition of Hisil, Wong, Carter and Dawson. The term holds y+x, y-x and
// 2dxy, carried. If it is not affine, sum's Z has been multiplied by the term's already.
func (f field) addPoints(sum, term, scratch Mem) {
	x, y, z, t := elementAt(sum, 0), elementAt(sum, 1), elementAt(sum, 2), elementAt(sum, 3)
	e, ff, g, h := elementAt(scratch, 0), elementAt(scratch, 1), elementAt(scratch, 2), elementAt(scratch, 3)
	b, a, c, d := ff, g, t, z
	store(f.multiply(f.plus(y, x), loadAll(elementAt(term, 0), limbs)), b)
	store(f.multiply(f.minus(y, x), loadAll(elementAt(term, 1), limbs)), a)
	store(f.multiply(f.carried(t), loadAll(elementAt(term, 2), limbs)), c)
	store(f.plus(z, z), d)
	store(f.minus(b, a), e)
	store(f.plus(b, a), h)
	store(f.minus(d, c), ff)
	store(f.plus(d, c), g)
	for _, p := range [][3]Mem{{e, ff, x}, {g, h, y}, {ff, g, z}, {e, h, t}} {
		store(f.multiply(loadAll(p[0], limbs), loadAll(p[1], limbs)), p[2])
	}
}

// eachTerm calls do with the address of each of the eight terms that a kernel is given.
func eachTerm(do func(lane int, term Mem)) {
	terms := pointer("terms")
	for lane := range laneCount {
		term := Mem{Base: GP64()}
		MOVQ(terms.Offset(8*lane), term.Base)
		do(lane, term)
	}
}

func prefetchTerms() {
	function("prefetchTerms", "func(terms *[8]*[16]uint64)")
	eachTerm(func(_ int, term Mem) {
		PREFETCHT0(term)
		PREFETCHT0(at(term, 1))
	})
	RET()
}

// transpose exchanges the rows and columns of eight vectors.
func transpose(v []VecVirtual) {
	for _, step := range []int{1, 2, 4} {
		for i := range v {
			if i&step != 0 {
				continue
			}
			a, b := v[i], v[i+step]
			if v[i], v[i+step] = ZMM(), ZMM(); step == 1 {
				VPUNPCKLQDQ(b, a, v[i])
				VPUNPCKHQDQ(b, a, v[i+step])
			} else {
				VSHUFI64X2(U8(0x88), b, a, v[i])
				VSHUFI64X2(U8(0xdd), b, a, v[i+step])
			}
		}
	}
}

// addTerms adds a term to each lane of a sum, or subtracts it if the lane's bit is set in negated.
func addTerms(bias Mem) {
	twoP := constants("twoP", (1<<51-19)<<1, (1<<51-1)<<1) // keeps a negated limb positive, and below 2^52
	function("addTerms", "func(sum *[4][5][8]uint64, terms *[8]*[16]uint64, negated uint32, scratch *[8][5][8]uint64)")
	v := make([]VecVirtual, 2*laneCount)
	eachTerm(func(lane int, term Mem) { v[lane], v[laneCount+lane] = load(term), load(at(term, 1)) })
	transpose(v[:laneCount])
	transpose(v[laneCount:])
	negated, scratch := K(), pointer("scratch")
	KMOVW(Load(Param("negated"), GP32()), negated)
	term := elementAt(scratch, 4)
	for i := range limbs {
		plus, minus, xy2d, out := v[i], v[limbs+i], v[2*limbs+i], ZMM()
		VPBLENDMQ(minus, plus, negated, out)
		VMOVDQU64(out, at(term, i))
		VPBLENDMQ(plus, minus, negated, out)
		VMOVDQU64(out, at(term, limbs+i))
		VPBROADCASTQ(twoP.Offset(8*min(i, 1)), out)
		VPSUBQ(xy2d, out, negated, xy2d)
		VMOVDQU64(xy2d, at(term, 2*limbs+i))
	}
	newField(bias).addPoints(pointer("sum"), term, scratch)
	finish()
}

// addLanes adds up the eight points of a sum, and leaves the total in every lane.
func addLanes(bias Mem) {
	var (
		partners = constants("partners", 4, 5, 6, 7, 0, 1, 2, 3, 2, 3, 0, 1, 6, 7, 4, 5, 1, 0, 3, 2, 5, 4, 7, 6)
		twoD     = constants("twoD", 1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903)
	)
	function("addLanes", "func(sum *[4][5][8]uint64, scratch *[8][5][8]uint64)")
	f, sum, scratch := newField(bias), pointer("sum"), pointer("scratch")
	x, y, z, t := elementAt(sum, 0), elementAt(sum, 1), elementAt(sum, 2), elementAt(sum, 3)
	term, partner := elementAt(scratch, 4), Mem{Base: GP64()}
	LEAQ(partners, partner.Base)
	repeat("round", 3, func() {
		store(permute(f.plus(y, x), load(partner)), elementAt(term, 0))
		store(permute(f.minus(y, x), load(partner)), elementAt(term, 1))
		theirs, d := permute(f.carried(t), load(partner)), make(element, limbs)
		for i := range d {
			d[i] = ZMM()
			VPBROADCASTQ(twoD.Offset(8*i), d[i])
		}
		product := f.multiply(theirs, d)
		f.carry(product)
		store(product, elementAt(term, 2))
		ours := f.carried(z)
		store(f.multiply(ours, permute(ours, load(partner))), z)
		f.addPoints(sum, term, scratch)
		ADDQ(U8(vectorSize), partner.Base)
	})
	for i := range 3 {
		store(f.carried(elementAt(sum, i)), elementAt(sum, i))
	}
	finish()
}

// doubleAndAdd works through a scalar from its lowest bit. The lanes are Y, X, Z and T of a point, which
// is doubled, and then those of a sum, to which the point is added if the step's mask says so.
//
// Both are the same complete addition, so no point is an exception. Its products are scaled by 121666,
// which turns the curve's constant into -121665:
//
//	sums      Y+X  Y-X  Z    T
//	round 1   B    A    D    -C
//	sums      H    E    F    G
//	round 2   G·H  E·F  F·G  E·H
func doubleAndAdd(bias Mem) {
	var (
		point  = constants("point", 0, 1, 2, 3, 0, 1, 2, 3)
		scales = constants("scales", 121666, 121666, 2*121666, 2*121665, 121666, 121666, 2*121666, 2*121665)
		left   = constants("left", 3, 1, 2, 1, 7, 5, 6, 5)
		right  = constants("right", 0, 2, 3, 0, 4, 6, 7, 4)
	)
	function("doubleAndAdd", "func(state *[5][8]uint64, masks *[253]uint16)")
	state, masks := pointer("state"), pointer("masks")
	f := newField(bias)
	all, odd, firstPairs, firstOdd := laneMask(0xff), laneMask(0xaa), laneMask(0x33), laneMask(0x22)
	repeat("step", 253, func() {
		x := element(loadAll(state, limbs))
		f.sumAndDifference(x, firstPairs, firstOdd)
		scaled := element(zeros(f.mask, limbs))
		f.addScaled(scaled, permute(x, load(point)), load(scales))
		h := f.multiply(x, scaled)

		f.sumAndDifference(h, all, odd)
		changed := K()
		KMOVW(masks, changed)
		for i, limb := range f.multiply(permute(h, load(left)), permute(h, load(right))) {
			next := load(at(state, i))
			VMOVDQA64(limb, changed, next)
			VMOVDQU64(next, at(state, i))
		}
		ADDQ(U8(2), masks.Base)
	})
	store(f.carried(state), state)
	finish()
}
