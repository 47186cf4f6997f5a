package sign

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"larchmere.example/blindlot/internal/operator/ifma"
)

const (
	keyWindow  = 6
	baseWindow = 8
	maxTerms   = 80 // of two tables, and up to a multiple of the lanes
)

// useIFMA is a variable so that tests can run both implementations.
var useIFMA = ifma.Supported()

// A table turns multiplication of one point into one addition for each window of the scalar's
// bits, with no doubling. Entry j of row i is the point times (j+1) << (window*i).
type table struct {
	window int
	// One of these holds the rows, end to end.
	portable []term
	lanes    []ifma.Term
}

// A term is an affine point, in the form that is cheapest to add.
type term struct{ yPlusX, yMinusX, xy2d field.Element }

// A projective point is (x/z, y/z).
type projective struct{ x, y, z field.Element }

// twoD is twice the curve's constant, -121665/121666.
var twoD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

// rows allows for a scalar's 253 bits, and for a carry out of its signed digits.
func (t *table) rows() int { return (254 + t.window - 1) / t.window }

func newTable(p *edwards25519.Point, window int) *table {
	t := &table{window: window}
	points := make([]projective, 0, t.rows()<<(window-1))
	step := new(edwards25519.Point).Set(p)
	for range t.rows() {
		multiple := edwards25519.NewIdentityPoint()
		for range 1 << (window - 1) {
			x, y, z, _ := multiple.Add(multiple, step).ExtendedCoordinates()
			points = append(points, projective{*x, *y, *z})
		}
		step.Double(multiple)
	}
	makeAffine(points, make([]field.Element, len(points)))
	if useIFMA {
		t.lanes = make([]ifma.Term, len(points))
	} else {
		t.portable = make([]term, len(points))
	}
	for i := range points {
		var e term
		x, y := &points[i].x, &points[i].y
		e.yPlusX.Add(y, x)
		e.yMinusX.Subtract(y, x)
		if e.xy2d.Multiply(e.xy2d.Multiply(x, y), twoD); useIFMA {
			t.lanes[i] = ifma.NewTerm(&e.yPlusX, &e.yMinusX, &e.xy2d)
		} else {
			t.portable[i] = e
		}
	}
	return t
}

// makeAffine divides each point's x and y by its z, with one inversion for them all. The curve's
// addition is complete, so no z is zero. scratch is at least as long as points.
func makeAffine(points []projective, scratch []field.Element) {
	product := new(field.Element).One()
	for i := range points {
		scratch[i] = *product
		product.Multiply(product, &points[i].z)
	}
	product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		p, inverse := &points[i], scratch[i].Multiply(&scratch[i], product)
		product.Multiply(product, &p.z)
		p.x.Multiply(&p.x, inverse)
		p.y.Multiply(&p.y, inverse)
	}
}

// choose appends the entries to add and to subtract for s times a table's point. It takes variable time.
func choose[T any](plus, minus []*T, t *table, entries []T, s *edwards25519.Scalar) (_, _ []*T) {
	var raw [33]byte
	copy(raw[:], s.Bytes())
	size, carry := 1<<t.window, 0
	for i := range t.rows() {
		bit, row := i*t.window, entries[i*size/2:]
		digit := (int(raw[bit/8])|int(raw[bit/8+1])<<8)>>(bit%8)&(size-1) + carry
		if carry = 0; digit > size/2 {
			digit, carry = digit-size, 1
		}
		if digit > 0 {
			plus = append(plus, &row[digit-1])
		} else if digit < 0 {
			minus = append(minus, &row[-digit-1])
		}
	}
	return plus, minus
}

// combine returns a times the first table's point, plus b times the second's, in variable time.
func (w *workspace) combine(first *table, a *edwards25519.Scalar, second *table, b *edwards25519.Scalar) (p projective) {
	if first.lanes == nil {
		return combinePortably(first, a, second, b)
	}
	plus, minus := choose(w.plus[:0], w.minus[:0], first, first.lanes, a)
	p.x, p.y, p.z = ifma.Sum(choose(plus, minus, second, second.lanes, b))
	return p
}

func combinePortably(first *table, a *edwards25519.Scalar, second *table, b *edwards25519.Scalar) (p projective) {
	plus, minus := choose(make([]*term, 0, maxTerms), make([]*term, 0, maxTerms), first, first.portable, a)
	plus, minus = choose(plus, minus, second, second.portable, b)
	var t field.Element
	p.y.One()
	p.z.One()
	p.add(&t, minus)
	p.x.Negate(&p.x)
	p.add(t.Negate(&t), plus)
	return p
}

// add is the complete addition of Hisil, Wong, Carter and Dawson. t is p's fourth coordinate, xy/z.
func (p *projective) add(t *field.Element, terms []*term) {
	var a, b, c, d, e, f, g, h field.Element
	var near [8]term
	for len(terms) > 0 {
		// Terms are copied out several at a time, so that their cache misses overlap.
		n := min(len(terms), len(near))
		for i, q := range terms[:n] {
			near[i] = *q
		}
		for i := range near[:n] {
			q := &near[i]
			a.Multiply(a.Subtract(&p.y, &p.x), &q.yMinusX)
			b.Multiply(b.Add(&p.y, &p.x), &q.yPlusX)
			c.Multiply(t, &q.xy2d)
			d.Add(&p.z, &p.z)
			e.Subtract(&b, &a)
			f.Subtract(&d, &c)
			g.Add(&d, &c)
			h.Add(&b, &a)
			p.x.Multiply(&e, &f)
			p.y.Multiply(&g, &h)
			p.z.Multiply(&f, &g)
			t.Multiply(&e, &h)
		}
		terms = terms[n:]
	}
}

// encode returns the encoding of a point that makeAffine has been through.
func (p *projective) encode() [32]byte {
	b := [32]byte(p.y.Bytes())
	b[31] |= byte(p.x.IsNegative() << 7)
	return b
}
