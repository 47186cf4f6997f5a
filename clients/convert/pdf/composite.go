package pdf

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"unicode"

	"github.com/go-fonts/dejavu/dejavusans"
)

// A composite font's codes are places in a font file. If that is not embedded, only its table ToUnicode says what they stand for.
// Report generators write such fonts for Arial and the like, and PDFium draws their Western characters by that table.
type composite struct {
	descendant dict
	characters map[uint16]rune
	pictures   bool // PDFium would draw all of its characters wrongly
	used       map[uint16]rune
}

const maxMapped = 1 << 18

// readToUnicode returns the codes of two bytes that stand for one character each (ISO 32000-1, 9.10.3).
func readToUnicode(table []byte) map[uint16]rune {
	characters, budget := map[uint16]rune{}, maxMapped
	number := func(o object) (int, bool) {
		if digits := as[string](o); len(digits) == 2 {
			return int(digits[0])<<8 | int(digits[1]), true
		}
		return 0, false
	}
	add := func(first, last, to object) {
		from, ok := number(first)
		until, _ := number(last)
		for code := from; ok && code <= until && budget > 0; code, budget = code+1, budget-1 {
			target, offset := to, code-from
			if list := as[array](to); offset < len(list) {
				target, offset = list[offset], 0
			}
			if r, ok := number(target); ok {
				characters[uint16(code)] = rune(r + offset)
			}
		}
	}
	var operands array
	for l := (&lexer{rest: table}); l.more(); {
		o := l.next()
		word, ok := o.(keyword)
		if !ok {
			operands = append(operands, o)
			continue
		}
		for ; word == "endbfchar" && len(operands) >= 2; operands = operands[2:] {
			add(operands[0], operands[0], operands[1])
		}
		for ; word == "endbfrange" && len(operands) >= 3; operands = operands[3:] {
			add(operands[0], operands[1], operands[2])
		}
		operands = nil
	}
	return characters
}

func (c *composite) show(text string) error {
	for pair := range slices.Chunk([]byte(text[:len(text)&^1]), 2) {
		code := binary.BigEndian.Uint16(pair)
		r := c.characters[code]
		if _, known := c.used[code]; !known && (!fallback().canSet(string(r)) || c.pictures && ambiguous(r)) {
			return errFont
		}
		c.used[code] = r
	}
	return nil
}

// ambiguous reports whether a font of symbols may mean a letter, or the symbol in that letter's place.
func ambiguous(r rune) bool { return r < unicode.MaxASCII && unicode.IsLetter(r) }

// complete embeds the fallback, unless PDFium can draw all that was used.
func (c *composite) complete(program *indirect) {
	foreign := func(r rune) bool { return c.pictures || !western(r) }
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.used)), foreign) {
		return
	}
	glyphs := make([]byte, 2+2*int(slices.Max(slices.Collect(maps.Keys(c.used)))))
	for code, r := range c.used {
		binary.BigEndian.PutUint16(glyphs[2*int(code):], uint16(fallback().index(r)))
	}
	program.value = &stream{dict{}, smallerFallback()}
	const fallbackName = name("DejaVuSans")
	maps.Copy(c.descendant, dict{
		"Subtype": name("CIDFontType2"), "BaseFont": fallbackName, "CIDToGIDMap": newStream(dict{}, glyphs),
		"FontDescriptor": dict{"FontName": fallbackName, "Flags": 4.0, "FontFile2": program},
	})
}

// smallerFallback is the fallback's file with more units to its em, so that its glyphs fit the places of the usual fonts' narrower ones.
var smallerFallback = sync.OnceValue(func() []byte {
	const offsetInEntry, unitsInHead = 8, 18
	file := bytes.Clone(dejavusans.TTF)
	units := file[binary.BigEndian.Uint32(file[bytes.Index(file, []byte("head"))+offsetInEntry:])+unitsInHead:]
	binary.BigEndian.PutUint16(units, uint16(float64(binary.BigEndian.Uint16(units))/narrower))
	return file
})
