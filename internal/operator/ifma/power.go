package ifma

import (
	"sync"

	"filippo.io/bigmod"
)

const (
	// Lanes is how many numbers a Power raises for the cost of one.
	Lanes = len(vector{})
	// MaxPowerBits bounds a Power's modulus, which leaves it room for unreduced values.
	MaxPowerBits = laneLimbs*limbBits - 8

	laneLimbs = 14
	// pieces is how many numbers of laneLimbs it takes to hold a block.
	pieces = (len(wide{}) + laneLimbs - 1) / laneLimbs
	window = 4
)

type (
	vector = [8]uint64
	// lanes is eight numbers of 728 bits side by side: element i holds limb i of each.
	lanes = [laneLimbs]vector
)

// setLane takes as many of x's limbs as fit, and zeros if they run out.
func setLane(z *lanes, lane int, x []uint64) {
	for i := range z {
		if z[i][lane] = 0; i < len(x) {
			z[i][lane] = x[i]
		}
	}
}

func getLane(x *lanes, lane int) (z wide) {
	for i := range x {
		z[i] = x[i][lane]
	}
	return z
}

func everyLane(x wide) (z lanes) {
	for lane := range Lanes {
		setLane(&z, lane, x[:])
	}
	return z
}

// A Power raises numbers to a secret exponent modulo a secret odd number: one prime's
// share of an RSA private operation. It is safe for concurrent use.
type Power struct {
	m, one lanes
	k0     uint64
	// scale[i] is R^(i+2) mod m, for the Montgomery factor R = 2^728.
	scale  [pieces]lanes
	digits []uint64 // of the exponent, the highest first
}

// NewPower prepares a modulus of at most MaxPowerBits, and a big-endian exponent, whose
// length is not secret and is not zero.
func NewPower(m *bigmod.Modulus, exponent []byte) *Power {
	limbs := split(m.Nat().Bytes(m))
	p := &Power{m: everyLane(limbs), one: everyLane(wide{1}), k0: negatedInverse(limbs[0])}
	for i := range p.scale {
		p.scale[i] = everyLane(powerOfTwo(uint(i+2)*laneLimbs*limbBits, m))
	}
	for _, b := range exponent {
		p.digits = append(p.digits, uint64(b>>window), uint64(b&0xf))
	}
	return p
}

// A workspace lives on the heap, whose size classes align it to cache lines.
type workspace struct {
	table   [1 << window]lanes
	z, t, m lanes
	scratch [2 * laneLimbs]vector
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Exp raises each of in, at most Lanes numbers, and puts the results in out.
func (p *Power) Exp(out, in [][256]byte) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.m = p.m
	// mul sets z to a number below 2m that is x·y/R mod m, if x·y is below m·R.
	mul := func(z, x, y *lanes) { lanesMul(z, x, y, &w.m, p.k0) }

	// An input is the sum of piece i times R^i, so its Montgomery form is the sum of
	// piece i times R^(i+1).
	piece := w.table[2:][:pieces]
	for lane := range Lanes {
		x := split(in[lane%len(in)][:])
		for i := range piece {
			setLane(&piece[i], lane, x[i*laneLimbs:])
		}
	}
	for i := range piece {
		mul(&piece[i], &piece[i], &p.scale[i])
	}
	for lane := range Lanes {
		var sum [laneLimbs]uint64
		for i := range piece {
			for j := range sum {
				sum[j] += piece[i][j][lane]
			}
		}
		carry(sum[:])
		setLane(&w.table[1], lane, sum[:])
	}
	mul(&w.table[0], &p.one, &p.scale[0])
	for i := 2; i < len(w.table); i++ {
		mul(&w.table[i], &w.table[i-1], &w.table[1])
	}

	lanesSelect(&w.z, &w.table, p.digits[0])
	for _, digit := range p.digits[1:] {
		for range window {
			lanesSquare(&w.z, &w.m, p.k0, &w.scratch)
		}
		lanesSelect(&w.t, &w.table, digit)
		mul(&w.z, &w.z, &w.t)
	}
	mul(&w.z, &w.z, &p.one)

	m := getLane(&p.m, 0)
	for lane := range in {
		z := getLane(&w.z, lane)
		reduceOnce(z[:laneLimbs], m[:laneLimbs])
		out[lane] = join(&z)
	}
}
