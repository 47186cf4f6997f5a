package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// One number of 2080 bits, its limbs running across five vectors.
const (
	wideVectors = 5
	wideLimbs   = 8 * wideVectors
)

// wideMul leaves its result's limbs uncarried.
func wideMul() {
	function("wideMul", "func(z, x, y, m *[40]uint64, k0 uint64)")
	x, m, y := loadAll(pointer("x"), wideVectors), loadAll(pointer("m"), wideVectors), pointer("y")
	k0, lowest := broadcastParam("k0"), laneMask(1)
	acc := zeros(k0, wideVectors+1)
	repeat("limb", wideLimbs, func() {
		limb, low, q, carry, high := ZMM(), ZMM(), zero(k0), ZMM(), zeros(k0, wideVectors)
		VPBROADCASTQ(y, limb)
		for j := range x {
			multiplyAdd(x[j], limb, acc[j], high[j])
		}
		VPBROADCASTQ(acc[0].AsX(), low)
		VPMADD52LUQ(k0, low, q)
		for j := range m {
			multiplyAdd(m[j], q, acc[j], high[j])
		}
		VPSRLQ_Z(U8(52), acc[0], lowest, carry)
		VPADDQ(carry, high[0], high[0])
		for j := range high {
			VALIGNQ(U8(1), acc[j], acc[j+1], acc[j])
			VPADDQ(high[j], acc[j], acc[j])
		}
		ADDQ(U8(8), y.Base)
	})
	z := pointer("z")
	for j := range wideVectors {
		VMOVDQU64(acc[j], at(z, j))
	}
	finish()
}
