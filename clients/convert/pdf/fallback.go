package pdf

import (
	"fmt"
	"strings"
	"sync"
	"unicode"

	"github.com/go-fonts/dejavu/dejavusans"
	imagefont "golang.org/x/image/font"
	"golang.org/x/image/font/sfnt"
	"golang.org/x/image/math/fixed"
)

// A typeface draws characters as outlines, so that no renderer has to choose a font for them.
type typeface struct {
	font  *sfnt.Font
	names map[string]rune
}

// em is the size at which outlines are read.
const em = 1000

// fallback is DejaVu Sans, which has Latin, Greek and Cyrillic, fractions, the signs of mathematics, arrows, boxes and ticks.
var fallback = sync.OnceValue(func() *typeface {
	font, err := sfnt.Parse(dejavusans.TTF)
	if err != nil {
		panic(err)
	}
	t := &typeface{font: font, names: map[string]rune{"nbspace": ' ', "sfthyphen": '-', "mu1": 'µ', "middot": '·'}}
	var buffer sfnt.Buffer
	// Glyphs outside these ranges are named by their numbers.
	for _, span := range [][2]rune{{' ', 0x17f}, {0x192, 0x192}, {0x218, 0x21b}, {0x2c6, 0x2dd}, {0x384, 0x3d6}, {0x2010, 0x22c5}, {0x25a0, 0x266b}, {0xfb00, 0xfb04}} {
		for r := span[0]; r <= span[1]; r++ {
			if glyph, _ := font.GlyphName(&buffer, t.index(r)); t.has(r) && !strings.HasPrefix(glyph, "uni") && t.names[glyph] == 0 {
				t.names[glyph] = r
			}
		}
	}
	return t
})

// index returns 0 for a character that the font lacks. The font is ours, so here and below it gives no errors.
func (t *typeface) index(r rune) sfnt.GlyphIndex {
	index, _ := t.font.GlyphIndex(nil, r)
	return index
}

func (t *typeface) has(r rune) bool { return t.index(r) != 0 && !unicode.Is(unicode.Co, r) }

// canSet reports whether text is right when its glyphs are set one by one from the left, which is not so in Arabic or Hebrew.
func (t *typeface) canSet(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool {
		return r != '\n' && (!t.has(r) || !unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Armenian, unicode.Georgian, unicode.Common, unicode.Inherited))
	})
}

// width is that of a line in type of size 1.
func (t *typeface) width(line string) (width float64) {
	for _, r := range line {
		advance, _ := t.font.GlyphAdvance(nil, t.index(r), fixed.I(em), imagefont.HintingNone)
		width += float64(advance) / 64 / em
	}
	return width
}

// draw appends the operators that fill a line, which starts at x on the baseline y.
func (t *typeface) draw(drawing []byte, line string, x, y, size float64) []byte {
	var buffer sfnt.Buffer
	for _, r := range line {
		outline, _ := t.font.LoadGlyph(&buffer, t.index(r), fixed.I(em), nil)
		drawing = fmt.Appendf(drawing, "q %.6f 0 0 %.6f %.3f %.3f cm\n", size/em, -size/em, x, y)
		var pen fixed.Point26_6
		for _, segment := range outline {
			points, operator := segment.Args[:1], "l"
			switch segment.Op {
			case sfnt.SegmentOpMoveTo:
				operator = "m"
			case sfnt.SegmentOpQuadTo: // PDF has only cubic curves.
				control, end := segment.Args[0].Add(segment.Args[0]), segment.Args[1]
				points, operator = []fixed.Point26_6{pen.Add(control).Div(fixed.I(3)), end.Add(control).Div(fixed.I(3)), end}, "c"
			}
			for _, pen = range points {
				drawing = fmt.Appendf(drawing, "%d %d ", pen.X.Round(), pen.Y.Round())
			}
			drawing = append(drawing, operator+"\n"...)
		}
		drawing = append(drawing, "f Q\n"...)
		x += size * t.width(string(r))
	}
	return drawing
}

// wrap breaks text into lines of at most a width, in type of size 1. It breaks at spaces where it can.
func (t *typeface) wrap(text string, width float64) (lines []string) {
	for paragraph := range strings.SplitSeq(text, "\n") {
		start, space, taken := 0, -1, 0.0
		for at, r := range paragraph {
			if taken += t.width(string(r)); r == ' ' {
				space = at
			} else if taken > width && at > start {
				end := at
				if space > start {
					end = space + 1
				}
				lines = append(lines, paragraph[start:end])
				start, taken = end, t.width(paragraph[end:at]+string(r))
			}
		}
		lines = append(lines, paragraph[start:])
	}
	return lines
}
