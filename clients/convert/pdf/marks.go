package pdf

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"larchmere.example/blindlot/clients/convert/refusal"
)

var (
	errRedaction = refusal.Rejected("has a redaction that was marked but not applied, so its words would show: apply it, or remove it")
	errMark      = refusal.Rejected("has a mark or an attachment that cannot be drawn: %s", advice)

	// drawnByPDFium are the annotations for which PDFium makes a picture if the file has none.
	drawnByPDFium = []name{"Circle", "Square", "Highlight", "Underline", "StrikeOut", "Squiggly", "Ink", "Text"}
	// commented are those whose Contents is a comment that a reader shows on a click.
	commented = append([]name{"Line", "Polygon", "PolyLine", "Stamp", "Caret"}, drawnByPDFium...)
)

// annotations returns the annotations to draw in place of one: itself with a picture, and the mark of its comment.
func (d *document) annotations(o object) (drawn array, err error) {
	const hidden, noView = 2, 32
	a := as[dict](o)
	kind, rect := as[name](a["Subtype"]), boxOf(a["Rect"])
	switch {
	case lost(o) && !d.deleted()[o] || lost(a["AP"]):
		return nil, errDamaged
	case a == nil || int(as[float64](a["F"]))&(hidden|noView) != 0 || kind == "Popup":
		return nil, nil
	case kind == "Redact":
		return nil, errRedaction
	}
	picture := storedPicture(a, as[name](a["AS"]))
	if kind == "Widget" {
		picture, err = d.fieldPicture(a, rect)
	} else if picture == nil {
		picture, rect, err = d.markPicture(a, kind, rect)
	} else {
		_, err = d.useStored(picture)
	}
	if err != nil {
		return nil, err
	}
	if picture != nil {
		drawn = append(drawn, stamp(picture, rect, a))
	} else if slices.Contains(drawnByPDFium, kind) {
		own := dict{}
		for _, key := range []name{"Subtype", "Rect", "F", "OC", "C", "IC", "CA", "BS", "Border", "RD", "QuadPoints", "InkList"} {
			own[key] = a[key]
		}
		drawn = append(drawn, &indirect{own})
	}

	comment := ""
	if kind == "FileAttachment" || kind == "Sound" {
		comment = "A file is attached here. It is not included."
	} else if slices.Contains(commented, kind) && a["OC"] == nil { // A layer may be hidden, and its comments with it.
		comment, err = d.contents(a)
	}
	if comment == "" || err != nil {
		return drawn, err
	}
	const size = 8
	comment = spellEmoji(comment)
	mark := d.note(comment)
	width := size * fallback().width(mark)
	x, y := min(rect.right, d.page.box.right-width), min(rect.top-size/2, d.page.box.top-size)
	place := box{x, y - size/2, x + width, y + size}
	return append(drawn, stamp(newForm(fallback().draw([]byte("0 0 1 rg\n"), mark, x, y, size), place, nil), place, nil)), d.admit(comment)
}

// stamp returns an annotation that only shows a picture. PDFium draws those whether or not the file has a form.
func stamp(picture object, rect box, like dict) object {
	return &indirect{dict{"Subtype": name("Stamp"), "Rect": rect.array(), "AP": dict{"N": picture}, "F": like["F"], "OC": like["OC"]}}
}

// storedPicture returns an annotation's normal appearance in a state, or nil.
func storedPicture(a dict, state name) object {
	normal := as[dict](a["AP"])["N"]
	if states := as[dict](normal); states != nil {
		normal = states[state]
	}
	if as[*stream](normal) == nil && !lost(normal) {
		return nil
	}
	return normal
}

// useStored checks an appearance that the file holds, and returns its characters as far as they are known.
func (d *document) useStored(picture object) (shown string, err error) {
	if s := as[*stream](picture); s != nil && s.dict["Resources"] == nil {
		s.dict["Resources"] = dict{} // for the fonts that it takes from the form
	}
	s := scanner{document: d, resources: d.page.resources, shown: new(strings.Builder)}
	err = s.use(picture)
	return s.shown.String(), err
}

// newForm returns a picture whose coordinates are the page's.
func newForm(drawing []byte, bounds box, opacity object) object {
	state := dict{"ExtGState": dict{"Opacity": dict{"CA": opacity, "ca": opacity}}}
	return newStream(dict{"Subtype": name("Form"), "BBox": bounds.array(), "Resources": state}, append([]byte("/Opacity gs\n"), drawing...))
}

// contents returns an annotation's words.
func (d *document) contents(a dict) (string, error) {
	text, err := d.textOf(a["Contents"])
	if err != nil {
		return "", err
	}
	return d.withRichText(strings.TrimSpace(text), a["RC"])
}

// markPicture draws an annotation that has no stored picture, and returns its bounds. It returns nil if PDFium draws it, or if no reader does.
func (d *document) markPicture(a dict, kind name, rect box) (picture object, bounds box, err error) {
	colour, thickness := numbersOf(a["C"]), borderWidth(a)
	var drawing []byte
	switch kind {
	case "FreeText":
		words := label{multiline: true, alignment: as[float64](a["Q"]), turn: int(as[float64](a["Rotate"]))}.styled(a["DA"])
		if words.text, err = d.contents(a); err != nil {
			return nil, rect, err
		}
		if otherMeaning.MatchString(strings.ToLower(as[string](a["DS"]))) {
			return nil, rect, errRichText
		}
		inner := rect
		if by := numbersOf(a["RD"]); len(by) == 4 {
			inner = box{rect.left + by[0], rect.bottom + by[1], rect.right - by[2], rect.top - by[3]}
		}
		drawing = appendPath(frame(inner, colour, words.colour, thickness), numbersOf(a["CL"]), "S")
		drawing, err = d.set(drawing, words, inner)
	case "Stamp":
		red := []float64{0.8, 0, 0}
		words := label{size: rect.height(), colour: red, alignment: 1, turn: d.page.turn}
		if words.text, err = d.textOf(a["Name"]); err == nil {
			words.text = cmp.Or(words.text, "Draft")
			drawing, err = d.set(frame(rect, nil, red, 2), words, rect)
		}
	case "Line", "PolyLine", "Polygon":
		points, inside := append(numbersOf(a["L"]), numbersOf(a["Vertices"])...), paint(numbersOf(a["IC"]), false)
		if len(points) < 4 {
			return nil, rect, errMark
		}
		drawing = fmt.Appendf(nil, "%s%s%.3f w ", paint(colour, true), inside, thickness)
		switch {
		case kind != "Polygon":
			drawing = appendArrows(appendPath(drawing, points, "S"), points, as[array](a["LE"]), thickness)
		case inside == "":
			drawing = appendPath(drawing, points, "s")
		default:
			drawing = appendPath(drawing, points, "b")
		}
		reach := 8 * max(thickness, 1) // of an arrow's head
		for ; len(points) >= 2; points = points[2:] {
			rect = box{min(rect.left, points[0]-reach), min(rect.bottom, points[1]-reach), max(rect.right, points[0]+reach), max(rect.top, points[1]+reach)}
		}
	case "Caret":
		drawing = appendPath([]byte(paint(colour, false)), []float64{rect.left, rect.bottom, (rect.left + rect.right) / 2, rect.top, rect.right, rect.bottom}, "f")
	case "Movie", "3D", "RichMedia":
		return nil, rect, errMark
	default:
		return nil, rect, nil
	}
	return newForm(drawing, rect, a["CA"]), rect, err
}

func borderWidth(a dict) float64 {
	if width := as[dict](a["BS"])["W"]; width != nil {
		return as[float64](width)
	}
	if border := numbersOf(a["Border"]); len(border) >= 3 {
		return border[2]
	}
	return 1
}

// frame fills a box and draws its border, each only if it has a colour.
func frame(b box, inside, border []float64, thickness float64) (drawing []byte) {
	rectangle := fmt.Sprintf("%.3f %.3f %.3f %.3f re", b.left+thickness/2, b.bottom+thickness/2, b.width()-thickness, b.height()-thickness)
	if fill := paint(inside, false); fill != "" {
		drawing = fmt.Appendf(drawing, "%s%.3f %.3f %.3f %.3f re f\n", fill, b.left, b.bottom, b.width(), b.height())
	}
	if stroke := paint(border, true); stroke != "" && thickness > 0 {
		drawing = fmt.Appendf(drawing, "%s%.3f w %s S\n", stroke, thickness, rectangle)
	}
	return drawing
}

// appendPath joins points, which are given as x and y in turn, and paints the path with an operator.
func appendPath(drawing []byte, points []float64, operator string) []byte {
	for step := "m"; len(points) >= 2; points, step = points[2:], "l" {
		drawing = fmt.Appendf(drawing, "%.3f %.3f %s\n", points[0], points[1], step)
	}
	return append(drawing, operator+"\n"...)
}

// appendArrows draws the heads that a line's two endings ask for.
func appendArrows(drawing []byte, points []float64, endings array, thickness float64) []byte {
	last := len(points)&^1 - 2
	for i, ending := range endings[:min(2, len(endings))] {
		style := string(as[name](ending))
		if !strings.HasSuffix(style, "Arrow") {
			continue
		}
		tip, from := points[i*last:], points[2+i*(last-4):]
		angle, length := math.Atan2(from[1]-tip[1], from[0]-tip[0]), 7*max(thickness, 1)
		if strings.HasPrefix(style, "R") {
			length = -length
		}
		const spread = math.Pi / 6
		drawing = appendPath(drawing, []float64{
			tip[0] + length*math.Cos(angle-spread), tip[1] + length*math.Sin(angle-spread), tip[0], tip[1],
			tip[0] + length*math.Cos(angle+spread), tip[1] + length*math.Sin(angle+spread),
		}, "S")
	}
	return drawing
}
