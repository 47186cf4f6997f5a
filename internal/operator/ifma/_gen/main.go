// Command gen writes package ifma's assembly. It is a module of its own, so that the
// product does not depend on avo. Run it with go generate.
//
// No kernel branches on, or forms an address from, the numbers that it is given.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const vectorSize = 64

func main() {
	ConstraintExpr("!purego")
	lanesMul()
	lanesSquare()
	lanesSelect()
	wideMul()
	bias := constants("bias", (1<<51-19)<<10, (1<<51-1)<<10)
	ladder(bias)
	Generate()
}

func function(name, signature string) {
	TEXT(name, NOSPLIT, signature)
	Pragma("noescape")
}

func finish() {
	VZEROUPPER()
	RET()
}

func pointer(param string) Mem { return Mem{Base: Load(Param(param), GP64())} }

// at returns the i-th vector from m.
func at(m Mem, i int) Mem { return m.Offset(i * vectorSize) }

func load(m Mem) VecVirtual {
	v := ZMM()
	VMOVDQU64(m, v)
	return v
}

func loadAll(m Mem, n int) []VecVirtual {
	v := make([]VecVirtual, n)
	for i := range v {
		v[i] = load(at(m, i))
	}
	return v
}

// zero returns a cleared register. It names a register that is live as the source, or
// avo would take the new one as live from the start.
func zero(live VecVirtual) VecVirtual {
	v := ZMM()
	VPXORQ(live, live, v)
	return v
}

func zeros(live VecVirtual, n int) []VecVirtual {
	v := make([]VecVirtual, n)
	for i := range v {
		v[i] = zero(live)
	}
	return v
}

func broadcast(c uint64) VecVirtual {
	r, v := GP64(), ZMM()
	MOVQ(U64(c), r)
	VPBROADCASTQ(r, v)
	return v
}

func broadcastParam(param string) VecVirtual {
	v := ZMM()
	VPBROADCASTQ(Load(Param(param), GP64()), v)
	return v
}

func laneMask(bits uint32) Register {
	r, k := GP32(), K()
	MOVL(U32(bits), r)
	KMOVW(r, k)
	return k
}

// multiplyAdd adds the low 52 bits of x·y to lo, and the high 52 to hi.
func multiplyAdd(x, y, lo, hi VecVirtual) {
	VPMADD52LUQ(x, y, lo)
	VPMADD52HUQ(x, y, hi)
}

func repeat(label string, n uint32, body func()) {
	count := GP32()
	MOVL(U32(n), count)
	Label(label)
	body()
	DECL(count)
	JNZ(LabelRef(label))
}
