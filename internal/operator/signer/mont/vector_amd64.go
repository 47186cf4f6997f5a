//go:build !purego

package mont

import (
	"math/big"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"

	"larchmere.example/blindlot/internal/operator/ifma"
)

//go:generate go run ./_gen

func vectorKernels() (kernels []*Kernel) {
	if ifma.Supported() {
		kernels = append(kernels, withIFMA)
	}
	if cpu.X86.HasAVX2 {
		kernels = append(kernels, withAVX2)
	}
	return kernels
}

// as gives words the type that a kernel takes. It panics if they are too few.
func as[T any](words []uint64) *T {
	var array *T
	_ = words[unsafe.Sizeof(*array)/8-1]
	return (*T)(unsafe.Pointer(&words[0]))
}

var withIFMA = &Kernel{
	Name: "IFMA", lanes: ifma.LaneCount, limbs: ifma.LaneLimbs, limbBits: ifma.LimbBits,
	mul: func(m *modulus, z, x, y numbers) {
		ifma.MulLanes(as[ifma.Lanes](z), as[ifma.Lanes](x), as[ifma.Lanes](y), as[ifma.Lanes](m.m), m.k0)
	},
	square: func(m *modulus, z numbers) {
		ifma.SquareLanes(as[ifma.Lanes](z), as[ifma.Lanes](m.m), m.k0, as[[2 * ifma.LaneLimbs][ifma.LaneCount]uint64](m.scratch))
	},
	choose: func(z numbers, table []uint64, index uint64) {
		ifma.SelectLanes(as[ifma.Lanes](z), as[[tableSize]ifma.Lanes](table), index)
	},
}

// A quad is four numbers side by side. AVX2 multiplies 32 bits by 32, and with limbs of 29 a
// column's 48 products fit in 64.
type quad = [quadLimbs][4]uint64

const quadLimbs, quadLimbBits = 24, 29

// A quadModulus has the constants of the reduction that _gen describes, each in all four lanes: the modulus, k0, f,
// and then v[i]-v[j] for each j and each i below it.
type quadModulus = [quadLimbs + 1 + (quadLimbs + 1) + (quadLimbs-1)*(quadLimbs-2)/2][4]uint64

// quadConstants lists the limbs of a quadModulus.
func quadConstants(m *big.Int, k0 uint64) []uint64 {
	f := limbsOf(new(big.Int).Mul(m, new(big.Int).SetUint64(k0)), quadLimbs+1, quadLimbBits)
	all := slices.Concat(limbsOf(m, quadLimbs, quadLimbBits), []uint64{k0}, f)
	for j, high := range f[2:] {
		for _, low := range f[2:][:j] {
			all = append(all, low-high)
		}
	}
	return all
}

var withAVX2 = &Kernel{
	Name: "AVX2", lanes: len(quad{}[0]), limbs: quadLimbs, limbBits: quadLimbBits, constants: quadConstants,
	mul: func(m *modulus, z, x, y numbers) {
		mulAVX2(as[quad](z), as[quadModulus](m.m), as[[3]quad](m.scratch), as[quad](x), as[quad](y))
	},
	square: func(m *modulus, z numbers) { squareAVX2(as[quad](z), as[quadModulus](m.m), as[[3]quad](m.scratch)) },
	choose: func(z numbers, table []uint64, index uint64) {
		chooseAVX2(as[quad](z), as[[tableSize]quad](table), index)
	},
}

//go:noescape
func mulAVX2(z *quad, m *quadModulus, scratch *[3]quad, x, y *quad)

//go:noescape
func squareAVX2(z *quad, m *quadModulus, scratch *[3]quad)

//go:noescape
func chooseAVX2(z *quad, table *[tableSize]quad, index uint64)
