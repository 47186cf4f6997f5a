// Command _gen writes vector_amd64.s, the kernel for AVX2. It is mulPortable on four lanes, with
// every loop unrolled.
//
// The columns are summed a block at a time, each in a register of its own. One factor of each
// product is then loaded once for the whole block, and the other comes straight from memory.
//
// The reduction adds q times the modulus, in a way that takes fewer instructions:
//
//   - All limbs of q but the last multiply f, a multiple of the modulus that is -1 modulo 2^29. Each is then
//     simply its column's low bits. The last multiplies the modulus itself, which keeps the result as short as that.
//   - With v for the limbs of f from the third on, q[i]·v[j] + q[j]·v[i] is (q[j]-q[i])·(v[i]-v[j]) + q[i]·v[i] + q[j]·v[j].
//     The second factor is a constant, and a column gets the other terms from two running sums. So one product does for two.
//     Sums wrap around meanwhile, and end as they would have.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
)

const (
	limbs      = 24
	limbBits   = 29
	vectorSize = 32
	tableSize  = 16
	columns    = 2*limbs - 1
	blockSize  = 10
	// paired is how many limbs of q multiply f.
	paired = limbs - 1
)

// An array is a register that points at limbs, and where they begin.
type array struct {
	base  string
	first int
}

func (a array) at(i int) string { return fmt.Sprintf("%d(%s)", vectorSize*(a.first+i), a.base) }

var (
	z, x, y = array{"DI", 0}, array{"SI", 0}, array{"BX", 0}
	// These are the parts of a quadModulus.
	m, k0, f, differences = array{"AX", 0}, array{"AX", limbs}, array{"AX", limbs + 1}, array{"AX", 2*limbs + 2}
	// running[j] is the sum of q[i]·v[i] up to j.
	q, twice, running = array{"CX", 0}, array{"CX", limbs}, array{"CX", 2 * limbs}
)

// The registers below these hold a block's columns.
const factor, product, carry, mask = "Y12", "Y13", "Y14", "Y15"

var out bytes.Buffer

func line(format string, args ...any) { fmt.Fprintf(&out, format+"\n", args...) }

// A block is the columns from first up to end.
type block struct {
	first, end int
	begun      map[int]bool
}

func (b *block) register(column int) string { return fmt.Sprint("Y", column-b.first) }

// addRow adds limb i of one number, times the limbs of by from low to high, to those of the
// block's columns that they fall in. The limb is loaded from limb, unless that is the factor's register.
func (b *block) addRow(i int, limb string, by array, low, high int) {
	low, high = max(low, b.first-i), min(high, b.end-1-i)
	if low <= high && limb != factor {
		line("\tVMOVDQU %s, %s", limb, factor)
	}
	for j := low; j <= high; j++ {
		if b.begun[i+j] {
			line("\tADDPRODUCT(%s, %s)", by.at(j), b.register(i+j))
		} else {
			line("\tVPMULUDQ %s, %s, %s", by.at(j), factor, b.register(i+j))
		}
		b.begun[i+j] = true
	}
}

// addMultiple adds what limb j of q brings to the block's columns. The limb is loaded, unless it is in the factor's register.
func (b *block) addMultiple(j int, limb string) {
	if j == paired {
		b.addRow(j, limb, m, 0, limbs-1)
		return
	}
	// Its columns are those from j+1 to 2j+1.
	if 2*j+1 < b.first {
		return
	}
	if limb != factor {
		line("\tVMOVDQU %s, %s", limb, factor)
	}
	b.addRow(j, factor, f, 1, 1)
	for i := max(b.first-j-2, 0); i < min(j, b.end-j-2); i++ {
		line("\tADDPAIR(%s, %s, %s)", q.at(i), differences.at(j*(j-1)/2+i), b.register(i+j+2))
	}
}

// finish takes a column's carry out. A low column gives a limb of q, and a high one a limb of z.
func (b *block) finish(column int) {
	sum := b.register(column)
	if column >= 2 {
		line("\tVPADDQ %s, %s, %[2]s", running.at(min(column-2, paired-1)), sum)
	}
	if column-2 >= paired {
		line("\tVPSUBQ %s, %s, %[2]s", running.at(column-2-paired), sum)
	}
	if column > 0 {
		line("\tVPADDQ %s, %s, %[2]s", carry, sum)
	}
	if column == paired {
		line("\tVPMULUDQ %s, %s, %s", k0.at(0), sum, factor)
		line("\tVPAND %s, %s, %[2]s", mask, factor)
		line("\tVMOVDQU %s, %s", factor, q.at(column))
		b.addMultiple(column, factor)
		line("\tVPSRLQ $%d, %s, %s", limbBits, sum, carry)
		return
	}
	line("\tVPAND %s, %s, %s", mask, sum, factor)
	line("\tVPSRLQ $%d, %s, %s", limbBits, sum, carry)
	if column >= limbs {
		line("\tVMOVDQU %s, %s", factor, z.at(column-limbs))
		return
	}
	// The lowest limb of f is all ones, so its product with q's limb clears the column and carries that limb.
	line("\tVMOVDQU %s, %s", factor, q.at(column))
	line("\tVPADDQ %s, %s, %s", factor, carry, carry)
	b.addMultiple(column, factor)
	line("\tVPMULUDQ %s, %s, %s", f.at(column+2), factor, product)
	if column > 0 {
		line("\tVPADDQ %s, %s, %[2]s", running.at(column-1), product)
	}
	line("\tVMOVDQU %s, %s", product, running.at(column))
}

// montgomery takes a function that adds row i of the product to a block.
func montgomery(addRow func(b *block, i int)) {
	line("\tMOVQ m+8(FP), %s", m.base)
	line("\tVMOVDQU %s, %s", f.at(0), mask)
	for first := 0; first < columns; first += blockSize {
		b := &block{first, min(first+blockSize, columns), map[int]bool{}}
		line("\n\t// Columns %d to %d", b.first, b.end-1)
		for i := range limbs {
			addRow(b, i)
		}
		for i := range min(first, limbs) {
			b.addMultiple(i, q.at(i))
		}
		for column := b.first; column < b.end; column++ {
			b.finish(column)
		}
	}
	line("\tVMOVDQU %s, %s", carry, z.at(limbs-1))
	line("\tVZEROUPPER\n\tRET")
}

func mul() {
	line("\n// func mulAVX2(z *quad, m *quadModulus, scratch *[3]quad, x, y *quad)\nTEXT ·mulAVX2(SB), NOSPLIT, $0-40")
	line("\tMOVQ z+0(FP), %s\n\tMOVQ scratch+16(FP), %s", z.base, q.base)
	line("\tMOVQ x+24(FP), %s\n\tMOVQ y+32(FP), %s", x.base, y.base)
	montgomery(func(b *block, i int) { b.addRow(i, x.at(i), y, 0, limbs-1) })
}

func square() {
	line("\n// func squareAVX2(z *quad, m *quadModulus, scratch *[3]quad)\nTEXT ·squareAVX2(SB), NOSPLIT, $0-24")
	line("\tMOVQ z+0(FP), %s\n\tMOVQ scratch+16(FP), %s", z.base, q.base)
	for i := 1; i < limbs; i++ {
		line("\tVMOVDQU %s, %s", z.at(i), factor)
		line("\tVPADDQ %s, %[1]s, %[1]s", factor)
		line("\tVMOVDQU %s, %s", factor, twice.at(i))
	}
	montgomery(func(b *block, i int) {
		limb := z.at(i)
		if b.first <= 2*i && 2*i < b.end {
			b.addRow(i, limb, z, i, i)
			limb = factor
		}
		b.addRow(i, limb, twice, i+1, limbs-1)
	})
}

// choose makes one pass over the whole table for each block of limbs.
func choose() {
	const index, entry, chosen, minusOne = "Y12", "Y11", "Y14", "Y15"
	line("\n// func chooseAVX2(z *quad, table *[16]quad, index uint64)\nTEXT ·chooseAVX2(SB), NOSPLIT, $0-24")
	line("\tMOVQ z+0(FP), %s\n\tMOVQ index+16(FP), AX\n\tVMOVQ AX, X12\n\tVPBROADCASTQ X12, %s", z.base, index)
	line("\tVPCMPEQQ %s, %[1]s, %[1]s", minusOne)
	for first := 0; first < limbs; first += blockSize {
		b := &block{first: first, end: min(first+blockSize, limbs)}
		line("\n\tMOVQ table+8(FP), %s\n\tMOVQ $%d, CX", x.base, tableSize)
		line("\tVPXOR %s, %[1]s, %[1]s", entry)
		for i := b.first; i < b.end; i++ {
			line("\tVPXOR %s, %[1]s, %[1]s", b.register(i))
		}
		line("\nfrom%d:\n\tVPCMPEQQ %s, %s, %s", first, index, entry, chosen)
		for i := b.first; i < b.end; i++ {
			line("\tVBLENDVPD %s, %s, %s, %[3]s", chosen, x.at(i), b.register(i))
		}
		line("\tVPSUBQ %s, %s, %[2]s", minusOne, entry)
		line("\tADDQ $%d, %s\n\tDECQ CX\n\tJNZ from%d", limbs*vectorSize, x.base, first)
		for i := b.first; i < b.end; i++ {
			line("\tVMOVDQU %s, %s", b.register(i), z.at(i))
		}
	}
	line("\tVZEROUPPER\n\tRET")
}

func main() {
	line("// Code generated by _gen. DO NOT EDIT.\n\n//go:build !purego\n\n#include \"textflag.h\"\n")
	line("#define ADDPRODUCT(limb, sum) VPMULUDQ limb, %s, %s; VPADDQ %[2]s, sum, sum", factor, product)
	line("#define ADDPAIR(limb, difference, sum) VPSUBQ limb, %s, %s; VPMULDQ difference, %[2]s, %[2]s; VPADDQ %[2]s, sum, sum", factor, product)
	mul()
	square()
	choose()
	if err := os.WriteFile("vector_amd64.s", out.Bytes(), 0o644); err != nil {
		log.Fatal(err)
	}
}
