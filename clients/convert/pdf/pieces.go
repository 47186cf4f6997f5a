package pdf

import (
	"math"
	"slices"
)

// A box is a rectangle in points.
type box struct{ left, bottom, right, top float64 }

func boxOf(o object) box {
	n := numbersOf(o)
	if len(n) < 4 {
		return box{}
	}
	return box{min(n[0], n[2]), min(n[1], n[3]), max(n[0], n[2]), max(n[1], n[3])}
}

func (b box) width() float64  { return b.right - b.left }
func (b box) height() float64 { return b.top - b.bottom }
func (b box) empty() bool     { return b.width() <= 0 || b.height() <= 0 }
func (b box) array() array    { return arrayOf(b.left, b.bottom, b.right, b.top) }

// shownBox returns the part of a page that a reader shows.
func shownBox(page dict) box {
	media, crop := boxOf(page.inherited("MediaBox")), boxOf(page.inherited("CropBox"))
	if media.empty() {
		media = box{0, 0, 612, 792}
	}
	if both := (box{max(media.left, crop.left), max(media.bottom, crop.bottom), min(media.right, crop.right), min(media.top, crop.top)}); !both.empty() {
		return both
	}
	return media
}

// A typeSize holds the factors of the size at which a drawing sets type.
type typeSize struct{ font, text, drawing float64 }

func (t typeSize) points() float64 { return t.font * t.text * t.drawing }

func (t *typeSize) follow(operator keyword, operands array) {
	scale := func() float64 {
		if m := numbersOf(operands); len(m) == 6 {
			return min(math.Hypot(m[0], m[1]), math.Hypot(m[2], m[3]))
		}
		return 0
	}
	switch {
	case operator == "cm":
		t.drawing *= scale()
	case operator == "Tm":
		t.text = scale()
	case operator == "BT":
		t.text = 1
	case operator == "Tf" && len(operands) > 0:
		t.font = math.Abs(as[float64](operands[len(operands)-1]))
	}
}

func (p *page) noteType(size float64) {
	if math.IsNaN(size) {
		size = 0
	}
	if !p.hasText || size < p.smallest {
		p.hasText, p.smallest = true, size
	}
}

// pieces cuts a page into overlapping parts, in the order of reading. Each is drawn with 2,000 pixels on its longer side,
// so a page that is very long, or large with small type on it, would be unreadable in one.
func (p page) pieces() (pieces []box) {
	// A scan's size in points often is its size in pixels, so a page without type is cut only for its shape.
	length := max(1200, 1.5*min(p.box.width(), p.box.height()))
	if p.hasText {
		length = min(length, max(2000, 200*p.smallest)) // so that type is 10 pixels high
	}
	xs, ys := spans(p.box.left, p.box.right, length), spans(p.box.bottom, p.box.top, length)
	if p.turn == 0 || p.turn == 270 {
		slices.Reverse(ys)
	}
	if p.turn >= 180 {
		slices.Reverse(xs)
	}
	for i := range len(xs) * len(ys) {
		x, y := xs[i%len(xs)], ys[i/len(xs)]
		if p.turn%180 != 0 {
			x, y = xs[i/len(ys)], ys[i%len(ys)]
		}
		pieces = append(pieces, box{x[0], y[0], x[1], y[1]})
	}
	return pieces
}

// spans covers a range with spans of at most a length, or with one that is up to a quarter longer.
func spans(from, to, length float64) (spans [][2]float64) {
	if to-from <= 1.25*length {
		return [][2]float64{{from, to}}
	}
	overlap := length / 15 // so that each line is whole in one of them
	count := min(math.Ceil((to-from-overlap)/(length-overlap)), MaxPictures+1)
	step := (to - from - overlap) / count
	for i := range int(count) {
		start := from + float64(i)*step
		spans = append(spans, [2]float64{start, start + step + overlap})
	}
	return spans
}
