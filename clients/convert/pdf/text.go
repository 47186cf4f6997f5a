package pdf

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"larchmere.example/blindlot/clients/convert/refusal"
)

const (
	maxText      = 200_000 // bytes in all of a file's fields, marks and notes that are drawn here
	smallestType = 5       // points
	leading      = 1.17
)

var (
	errScript = refusal.Rejected("has a field, typed mark or note with characters that cannot be drawn: %s", advice)
	errText   = refusal.TooLarge("has too much text in its fields and notes")

	lineBreaks = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u2028", "\n", "\u2029", "\n", "\t", " ")
	// docEncoding is where PDFDocEncoding differs from Latin-1, from code 128 on.
	docEncoding = []rune("•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž\ufffd€")
)

// textOf decodes a text string or a text stream (ISO 32000-1, 7.9.2).
func (d *document) textOf(o object) (string, error) {
	text := as[string](o) + string(as[name](o))
	if as[*stream](o) != nil || lost(o) {
		data, err := d.unpack(o)
		if err != nil {
			return "", err
		}
		text = string(data)
	}
	switch {
	case strings.HasPrefix(text, "\xfe\xff") || strings.HasPrefix(text, "\xff\xfe"):
		text, _ = utf.UTF16(utf.BigEndian, utf.UseBOM).NewDecoder().String(text) // What is malformed becomes U+FFFD.
	case !strings.HasPrefix(text, "\ufeff"):
		text, _ = charmap.ISO8859_1.NewDecoder().String(text)
		text = strings.Map(func(r rune) rune {
			if r >= 128 && int(r-128) < len(docEncoding) {
				return docEncoding[r-128]
			}
			return r
		}, text)
	}
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if r != '\n' && r != '\u00ad' && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector) {
			return -1
		}
		return r
	}, lineBreaks.Replace(text))), nil
}

// admit checks that text can be drawn, and counts it.
func (d *document) admit(text string) error {
	if d.textBytes += len(text); d.textBytes > maxText {
		return errText
	}
	if !fallback().canSet(text) {
		return errScript
	}
	return nil
}

// spellEmoji writes the number of each emoji that cannot be drawn, so that one does not cost the user a whole report.
func spellEmoji(comment string) string {
	var spelled strings.Builder
	for _, r := range comment {
		if unicode.In(r, unicode.So, unicode.Sk) && !fallback().has(r) {
			fmt.Fprintf(&spelled, "[%U]", r)
		} else {
			spelled.WriteRune(r)
		}
	}
	return spelled.String()
}

// A label is text that is to fill a box.
type label struct {
	text      string
	size      float64 // or 0, for as large as fits
	colour    []float64
	alignment float64 // 0 is left, 1 the middle and 2 right
	turn      int     // degrees, against the clock
	font      name    // of the form's, in which a reader sets it
	multiline bool    // It wraps and starts at the top, or else is centred between top and bottom.
	cells     int     // of a field with one box for each character
}

// styled takes a label's font, size and colour from a default appearance string, such as "/Helv 12 Tf 0 g".
func (l label) styled(appearance object) label {
	var numbers []float64
	for words := (&lexer{rest: []byte(as[string](appearance))}); words.more(); {
		switch word := words.next().(type) {
		case name:
			l.font = word
		case float64:
			numbers = append(numbers, word)
		case keyword:
			if word == "Tf" && len(numbers) > 0 {
				l.size = numbers[len(numbers)-1]
			} else if word == "g" || word == "rg" || word == "k" {
				l.colour = numbers
			}
			numbers = nil
		}
	}
	return l
}

// inSymbols reports whether a reader would draw a label's letters as other signs.
func (d *document) inSymbols(l label) bool {
	defined := as[dict](as[dict](as[dict](d.form["DR"])["Font"])[l.font])
	return (&font{family: familyOf(cmp.Or(as[name](defined["BaseFont"]), formFonts[l.font], l.font))}).hasPictures()
}

// linesIn returns a label's lines within a width, in type of size 1, and whether they fit. No word or number is broken.
func (l label) linesIn(width float64) (lines []string, fits bool) {
	lines = strings.Split(l.text, "\n")
	unbroken := lines
	switch {
	case l.cells > 0:
		const widestDigit = 0.64
		return lines, len(lines) == 1 && utf8.RuneCountInString(l.text) <= l.cells && widestDigit*float64(l.cells) <= width
	case l.multiline:
		lines, unbroken = fallback().wrap(l.text, width), strings.FieldsFunc(l.text, func(r rune) bool { return r == ' ' || r == '\n' })
	}
	return lines, !slices.ContainsFunc(unbroken, func(part string) bool { return fallback().width(part) > width })
}

// set appends a label to a drawing. Its type shrinks until all of it fits, and text that would be too small to read goes to the notes.
func (d *document) set(drawing []byte, l label, within box) ([]byte, error) {
	if d.inSymbols(l) {
		return nil, errScript
	}
	width, height := within.width(), within.height()
	if l.turn%180 != 0 {
		width, height = height, width
	}
	const margin, usual = 2, 12
	size := min(height/leading, usual)
	if l.size > 0 {
		size = min(height/leading, l.size)
	}
	if err := d.admit(l.text); err != nil {
		return nil, err
	}
	var lines []string
	for size = max(size, smallestType); ; size *= 0.9 {
		if size < smallestType {
			l.cells, size, lines = 0, smallestType, []string{d.note(l.text)}
			break
		}
		var fits bool
		if lines, fits = l.linesIn((width - margin) / size); fits && float64(len(lines))*size*leading <= height+0.01 {
			break
		}
	}
	d.page.noteType(size)
	// The origin goes to the box's middle, and turns with the text.
	cos, sin := [4]int{1, 0, -1, 0}[l.turn/90&3], [4]int{0, 1, 0, -1}[l.turn/90&3]
	drawing = fmt.Appendf(drawing, "q 0 g %s%d %d %d %d %.3f %.3f cm\n", paint(l.colour, false), cos, sin, -sin, cos, (within.left+within.right)/2, (within.bottom+within.top)/2)
	y := float64(len(lines)) * size * leading / 2
	if l.multiline {
		y = height / 2
	}
	const ascent = 0.93
	y -= ascent * size
	alignment := min(max(l.alignment, 0), 2)
	if characters := []rune(l.text); l.cells > 0 {
		first := (l.cells - len(characters)) * int(alignment) / 2
		for i, r := range characters {
			x := width*((float64(first+i)+0.5)/float64(l.cells)-0.5) - size*fallback().width(string(r))/2
			drawing = fallback().draw(drawing, string(r), x, y, size)
		}
		lines = nil
	}
	for _, line := range lines {
		spare := width - margin - size*fallback().width(line)
		drawing = fallback().draw(drawing, line, (margin-width)/2+spare*alignment/2, y, size)
		y -= size * leading
	}
	return append(drawing, "Q\n"...), nil
}

// paint returns the operator that chooses a grey, RGB or CMYK colour, and nothing for no colour.
func paint(colour []float64, stroke bool) string {
	operator := map[int]string{1: "g ", 3: "rg ", 4: "k "}[len(colour)]
	if operator == "" {
		return ""
	}
	if stroke {
		operator = strings.ToUpper(operator)
	}
	return strings.Trim(fmt.Sprintf("%.3f", colour), "[]") + " " + operator
}

// note keeps text for the pages of notes, and returns the mark that refers to it.
func (d *document) note(text string) string {
	mark := fmt.Sprintf("[%c]", 'a'+len(d.notes)%26)
	if round := len(d.notes) / 26; round > 0 {
		mark = fmt.Sprintf("[%c%d]", 'a'+len(d.notes)%26, round+1)
	}
	d.notes = append(d.notes, fmt.Sprintf("Note %s on page %d: %s", mark, d.page.number, text))
	return mark
}

// notePages returns pages of A4 with what a reader shows only when it is clicked.
func (d *document) notePages() (pages []dict) {
	const width, height, margin, size, linesOnPage = 595, 842, 50, 12, 52
	if len(d.notes) == 0 {
		return nil
	}
	lines := fallback().wrap(strings.Join(d.notes, "\n\n"), (width-2*margin)/float64(size))
	for ; len(lines) > 0; lines = lines[min(linesOnPage, len(lines)):] {
		var drawing []byte
		for i, line := range lines[:min(linesOnPage, len(lines))] {
			drawing = fallback().draw(drawing, line, margin, height-margin-float64(i+1)*size*leading, size)
		}
		pages = append(pages, dict{"MediaBox": arrayOf(0, 0, width, height), "Contents": newStream(dict{}, drawing)})
	}
	return pages
}
