package ifma

import (
	"sync"

	"filippo.io/edwards25519/field"
)

// A Term is an affine point of edwards25519 as y+x, y-x and 2dxy, in two cache lines.
type Term = [16]uint64

// NewTerm returns the Term with those three values.
func NewTerm(yPlusX, yMinusX, xy2d *field.Element) (t Term) {
	*(*[5]uint64)(t[0:]), *(*[5]uint64)(t[5:]), *(*[5]uint64)(t[10:]) = limbsOf(yPlusX), limbsOf(yMinusX), limbsOf(xy2d)
	return t
}

var identity = Term{0: 1, 5: 1}

// A sumSpace lives on the heap, which aligns it to cache lines, and keeps its caller's stack small.
type sumSpace struct {
	sum     [4][5]vector
	scratch [8][5]vector
}

var sumSpaces = sync.Pool{New: func() any { return new(sumSpace) }}

// Sum returns, in projective coordinates, the sum of the first list less that of the second.
// Each lane adds an eighth of the terms. Its time depends on the lists, so they must be public.
// It appends to plus.
func Sum(plus, minus []*Term) (x, y, z field.Element) {
	const lanes = len(vector{})
	w := sumSpaces.Get().(*sumSpace)
	defer sumSpaces.Put(w)
	sum, scratch := &w.sum, &w.scratch
	clear(sum[:])
	sum[1][0] = vector{1, 1, 1, 1, 1, 1, 1, 1}
	sum[2][0] = sum[1][0]
	terms := append(plus, minus...) //nolint:gocritic // the caller has left room
	for len(terms)%lanes != 0 {
		terms = append(terms, &identity)
	}
	for i := 0; i < len(terms); i += lanes {
		prefetchTerms((*[lanes]*Term)(terms[i:]))
	}
	for i := 0; i < len(terms); i += lanes {
		addTerms(sum, (*[lanes]*Term)(terms[i:]), 0xff<<max(len(plus)-i, 0), scratch)
	}
	addLanes(sum, scratch)
	return fromLane(&sum[0], 0), fromLane(&sum[1], 0), fromLane(&sum[2], 0)
}

// An Extended point of edwards25519 is (X/Z, Y/Z), with T = XY/Z.
type Extended struct{ X, Y, Z, T field.Element }

// MultiplyAdd returns, in projective coordinates, k·p + q. k is little-endian, and below 2^253.
func MultiplyAdd(k *[32]byte, p, q *Extended) (x, y, z field.Element) {
	var masks [253]uint16
	for i := range masks {
		masks[i] = 0x0f | 0xf0*uint16(k[i/8]>>(i%8)&1)
	}
	var state [5]vector
	for lane, e := range [...]*field.Element{&p.Y, &p.X, &p.Z, &p.T, &q.Y, &q.X, &q.Z, &q.T} {
		for i, limb := range limbsOf(e) {
			state[i][lane] = limb
		}
	}
	doubleAndAdd(&state, &masks)
	return fromLane(&state, 5), fromLane(&state, 4), fromLane(&state, 6)
}
