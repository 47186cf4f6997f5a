package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Eight numbers of 728 bits side by side: vector i holds limb i of each.
const laneLimbs = 14

// addRow adds x·y to acc, which has one limb more than x.
func addRow(acc []VecVirtual, x Mem, y VecVirtual) {
	for j := range laneLimbs {
		multiplyAdd(load(at(x, j)), y, acc[j], acc[j+1])
	}
}

// reduceLimb adds the multiple of the modulus that clears acc's lowest limb, and shifts
// that limb out.
func reduceLimb(acc []VecVirtual, modulus Mem, k0 VecVirtual) {
	q := zero(k0)
	VPMADD52LUQ(k0, acc[0], q)
	addRow(acc, modulus, q)
	VPSRLQ(U8(52), acc[0], acc[0])
	VPADDQ(acc[1], acc[0], acc[0])
	for j := 1; j < laneLimbs; j++ {
		VMOVDQA64(acc[j+1], acc[j])
	}
}

func carryAndStore(acc []VecVirtual, z Mem) {
	mask := broadcast(1<<52 - 1)
	for j := range laneLimbs {
		if j+1 < laneLimbs {
			carry := ZMM()
			VPSRLQ(U8(52), acc[j], carry)
			VPADDQ(carry, acc[j+1], acc[j+1])
			VPANDQ(mask, acc[j], acc[j])
		}
		VMOVDQU64(acc[j], at(z, j))
	}
}

func lanesMul() {
	function("lanesMul", "func(z, x, y, m *[14][8]uint64, k0 uint64)")
	x, y, m, k0 := pointer("x"), pointer("y"), pointer("m"), broadcastParam("k0")
	acc := zeros(k0, laneLimbs)
	repeat("limb", laneLimbs, func() {
		acc := append(acc, zero(k0))
		addRow(acc, x, load(y))
		reduceLimb(acc, m, k0)
		ADDQ(U8(vectorSize), y.Base)
	})
	carryAndStore(acc, pointer("z"))
	finish()
}

func lanesSquare() {
	function("lanesSquare", "func(z, m *[14][8]uint64, k0 uint64, scratch *[28][8]uint64)")
	z, scratch := pointer("z"), pointer("scratch")
	x := loadAll(z, laneLimbs)
	// A column's terms wait for each other, so half of the columns are summed together.
	const group = laneLimbs
	for first := 0; first < 2*laneLimbs; first += group {
		column := zeros(x[0], group)
		for i := range laneLimbs {
			for high, multiply := range []func(...Op){VPMADD52LUQ, VPMADD52HUQ} {
				for c := range column {
					if j := first + c - i - high; i < j && j < laneLimbs {
						multiply(x[i], x[j], column[c])
					}
				}
			}
		}
		for c, sum := range column {
			k := first + c
			VPADDQ(sum, sum, sum)
			[]func(...Op){VPMADD52LUQ, VPMADD52HUQ}[k%2](x[k/2], x[k/2], sum)
			VMOVDQU64(sum, at(scratch, k))
		}
	}
	m, k0, acc := pointer("m"), broadcastParam("k0"), loadAll(scratch, laneLimbs)
	repeat("limb", laneLimbs, func() {
		reduceLimb(append(acc, load(at(scratch, laneLimbs))), m, k0)
		ADDQ(U8(vectorSize), scratch.Base)
	})
	carryAndStore(acc, z)
	finish()
}

// lanesSelect reads every entry in full, whichever one is wanted.
func lanesSelect() {
	function("lanesSelect", "func(z *[14][8]uint64, table *[16][14][8]uint64, index uint64)")
	table, index, one := pointer("table"), broadcastParam("index"), broadcast(1)
	acc := zeros(one, laneLimbs)
	repeat("entry", 16, func() {
		wanted, mask := K(), ZMM()
		VPTESTNMQ(index, index, wanted)
		VPMOVM2Q(wanted, mask)
		for j := range acc {
			const aOrBAndC = 0xf8
			VPTERNLOGQ(U8(aOrBAndC), at(table, j), mask, acc[j])
		}
		VPSUBQ(one, index, index)
		ADDQ(U32(laneLimbs*vectorSize), table.Base)
	})
	z := pointer("z")
	for j := range acc {
		VMOVDQU64(acc[j], at(z, j))
	}
	finish()
}
