package pdf

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"larchmere.example/blindlot/clients/convert/refusal"
)

// A font is one that a page draws with. If the file does not embed it, PDFium takes one of its own fonts, which have only Western letters,
// Symbol and ZapfDingbats. It leaves out any other character, and draws a symbol as the letter that has its code.
type font struct {
	dict      dict
	embedded  bool
	family    string        // its name in lower case, with only letters and digits
	foreign   map[byte]rune // the codes that PDFium cannot draw, with their characters, or unknown
	used      [256]bool
	outlined  bool            // Some of its text is not simply filled, which is all that a font of type 3 can be.
	redrawn   bool            // A foreign code was used.
	composite *composite      // in place of foreign and used, if its codes have two bytes
	unicode   map[uint16]rune // of a composite font
	err       error           // why it cannot be drawn at all
}

const (
	unknown = unicode.ReplacementChar
	// narrower is the width of the usual fonts' letters, as a share of the fallback's.
	narrower = 0.87
)

var (
	errFont = refusal.Rejected("has characters in a font that the file does not embed, and that cannot be drawn: %s", advice)

	notInFamily = regexp.MustCompile(`^[a-z]{6}\+|[^a-z0-9]`)
	symbolFont  = regexp.MustCompile(`^symbol(mt|ps|std)?(regular|medium|bold|italic|oblique)*$`)
	pictureFont = regexp.MustCompile(`dings|dingbat|symbol|sorts|marlett|mtextra|math|awesome|icons|^cm(sy|mi|ex)\d|^ms[ab]m\d`)
	usualFont   = regexp.MustCompile(`^(arial|helvetica|times|courier|calibri|cambria|verdana|tahoma|georgia|segoeui|trebuchet)`)
	fontProgram = regexp.MustCompile(`^(\x00[\x01\x02]\x00\x00|true|OTTO|ttcf|\x01|\s*%)`)
)

// wingdings holds the boxes, ticks, bullets and arrows of the two fonts that forms and lists take them from.
var wingdings = map[string]map[byte]rune{
	"wingdings": {
		0x28: '☎', 0x2a: '✉', 0x6c: '●', 0x6d: '❍', 0x6e: '■', 0x6f: '☐', 0x70: '☐', 0x71: '❑', 0x72: '❒', 0x75: '◆', 0x76: '❖', 0x78: '☒',
		0x9f: '•', 0xa1: '○', 0xa4: '◉', 0xa7: '▪', 0xa8: '☐', 0xd8: '➢', 0xdf: '←', 0xe0: '→', 0xe1: '↑', 0xe2: '↓',
		0xe7: '←', 0xe8: '→', 0xe9: '↑', 0xea: '↓', 0xfb: '✗', 0xfc: '✓', 0xfd: '☒', 0xfe: '☑',
	},
	"wingdings2": {0x4f: '✗', 0x50: '✓', 0x52: '☑', 0x53: '☒', 0x54: '☒', 0xa3: '☐'},
}

func (f *font) load(d *document) error {
	glyphs := f.dict
	isComposite := as[name](f.dict["Subtype"]) == "Type0"
	if descendants := listOf(f.dict["DescendantFonts"]); isComposite && len(descendants) > 0 {
		glyphs = maps.Clone(as[dict](descendants[0])) // Fonts may share one, and each completes its own copy.
		f.dict["DescendantFonts"] = array{glyphs}
	}
	descriptor := as[dict](glyphs["FontDescriptor"])
	if glyphs == nil || slices.ContainsFunc([]object{glyphs["FontDescriptor"], f.dict["Encoding"], glyphs["CIDToGIDMap"]}, lost) {
		return errDamaged
	}
	for _, table := range []object{f.dict["Encoding"], glyphs["CIDToGIDMap"]} {
		if as[*stream](table) != nil {
			if _, err := d.unpack(table); err != nil {
				return err
			}
		}
	}
	for _, key := range []name{"FontFile", "FontFile2", "FontFile3"} {
		if descriptor[key] != nil {
			program, err := d.unpack(descriptor[key])
			if err != nil {
				return err
			}
			const type1Segment = "\x80\x01"
			f.embedded = fontProgram.Match(program) || bytes.HasPrefix(program, []byte(type1Segment))
		}
	}
	f.family = familyOf(as[name](f.dict["BaseFont"]))
	switch {
	case f.embedded && isComposite:
		table, _ := d.unpack(f.dict["ToUnicode"]) // It draws the same without.
		f.unicode = readToUnicode(table)
	case f.embedded:
	case isComposite:
		if as[name](f.dict["Encoding"]) != "Identity-H" || as[*stream](f.dict["ToUnicode"]) == nil {
			return errFont
		}
		table, err := d.unpack(f.dict["ToUnicode"])
		// Through a map of glyphs or of a known collection, PDFium would not look at that table.
		glyphs["CIDToGIDMap"], glyphs["CIDSystemInfo"] = nil, dict{"Registry": "Adobe", "Ordering": "Identity", "Supplement": 0.0}
		f.unicode = readToUnicode(table)
		f.composite = &composite{descendant: glyphs, characters: f.unicode, pictures: f.hasPictures(), used: map[uint16]rune{}}
		return err
	default:
		const symbolic, nonsymbolic = 4, 32
		f.decode(int(as[float64](descriptor["Flags"]))&(symbolic|nonsymbolic) == symbolic)
	}
	return nil
}

func familyOf(base name) string {
	return notInFamily.ReplaceAllString(strings.ToLower(string(base)), "")
}

// characters returns what a string's codes stand for, if the font has a table or the usual encoding.
func (f *font) characters(text string) string {
	var characters []rune
	for ; f.unicode != nil && len(text) >= 2; text = text[2:] {
		characters = append(characters, f.unicode[uint16(text[0])<<8|uint16(text[1])])
	}
	for _, code := range []byte(text) {
		characters = append(characters, cmp.Or(f.foreign[code], charmap.Windows1252.DecodeByte(code)))
	}
	return string(characters)
}

// decode finds the foreign codes of a simple font that is not embedded.
func (f *font) decode(symbolic bool) {
	f.foreign = map[byte]rune{}
	encoding := as[dict](f.dict["Encoding"])
	base := as[name](f.dict["Encoding"]) + as[name](encoding["BaseEncoding"])
	drawable := western
	switch {
	case symbolFont.MatchString(f.family):
		f.becomeStandard("Symbol", nil)
		drawable = func(r rune) bool { return r == ' ' }
	case strings.Contains(f.family, "zapfdingbats"):
		f.becomeStandard("ZapfDingbats", encoding["Differences"])
		return
	case f.hasPictures() || base == "MacExpertEncoding" || symbolic && base == "" && !usualFont.MatchString(f.family):
		for code := range 256 {
			f.foreign[byte(code)] = unknown
		}
		maps.Copy(f.foreign, wingdings[strings.TrimSuffix(f.family, "regular")])
		f.foreign[' '] = ' '
		drawable = func(rune) bool { return false }
	case base == "MacRomanEncoding":
		for code := byte(128); code != 0; code++ {
			if r := charmap.Macintosh.DecodeByte(code); !western(r) {
				f.foreign[code] = r
			}
		}
	}
	code := 0
	for _, entry := range as[array](encoding["Differences"]) {
		glyph := as[name](entry)
		if glyph == "" {
			code = int(as[float64](entry))
			continue
		}
		r, standardName := characterNamed(string(glyph))
		switch {
		case code < 0 || code > 255:
		case standardName && drawable(r):
			delete(f.foreign, byte(code))
		case ambiguous(r) && f.hasPictures():
			f.foreign[byte(code)] = unknown
		default:
			f.foreign[byte(code)] = r
		}
		code++
	}
}

func (f *font) hasPictures() bool {
	return pictureFont.MatchString(f.family) && !usualFont.MatchString(f.family)
}

// becomeStandard gives a font the one name and type under which PDFium knows it.
func (f *font) becomeStandard(standard name, differences object) {
	f.dict["BaseFont"], f.dict["Subtype"], f.dict["FontDescriptor"], f.dict["Encoding"] = standard, name("Type1"), nil, nil
	if differences != nil {
		f.dict["Encoding"] = dict{"Differences": differences}
	}
}

// western reports whether PDFium's own fonts have a character.
func western(r rune) bool {
	_, ok := charmap.Windows1252.EncodeRune(r)
	return ok
}

// characterNamed returns the character of a glyph's name, and whether the name is one of the usual words.
func characterNamed(glyph string) (r rune, standard bool) {
	if r, ok := fallback().names[glyph]; ok {
		return r, true
	}
	if glyph == ".notdef" {
		return ' ', true
	}
	if digits := strings.TrimPrefix(strings.TrimPrefix(glyph, "u"), "ni"); glyph[0] == 'u' && len(digits) >= 4 && len(digits) <= 6 {
		if code, err := strconv.ParseUint(digits, 16, 21); err == nil {
			return rune(code), false
		}
	}
	// Adobe's names number Russian's letters in order, with the capitals from 10017 and the others from 10065.
	if number, err := strconv.Atoi(strings.TrimPrefix(glyph, "afii")); err == nil {
		for first, alphabet := range map[int]string{10017: russian, 10065: strings.ToLower(russian)} {
			if letters := []rune(alphabet); number >= first && number < first+len(letters) {
				return letters[number-first], false
			}
		}
	}
	return unknown, false
}

const russian = "АБВГДЕЁЖЗИЙКЛМНОПРСТУФХЦЧШЩЪЫЬЭЮЯ"

func (f *font) show(text string) error {
	if f.composite != nil {
		return f.composite.show(text)
	}
	for _, code := range []byte(text) {
		if f.embedded || f.used[code] {
			continue
		}
		r, foreign := f.foreign[code]
		if foreign && (r == unknown || !fallback().has(r)) {
			return errFont
		}
		f.used[code], f.redrawn = true, f.redrawn || foreign && (r != ' ' || code != ' ')
	}
	if f.redrawn && f.outlined {
		return errFont
	}
	return nil
}

// complete turns a font of which a foreign code was used into one of type 3, whose glyphs are drawings.
// A foreign glyph is the fallback's outline. Any other is still drawn by the font as it was, so that it keeps its weight and slant.
func (f *font) complete(fallbackProgram *indirect) {
	if f.composite != nil {
		f.composite.complete(fallbackProgram)
		return
	}
	if !f.redrawn {
		return
	}
	glyphs, names, widths := dict{}, array{}, make([]float64, 256)
	for code, used := range f.used {
		// Each code that PDFium can draw stays, even if no use of it was seen.
		r, foreign := f.foreign[byte(code)]
		if foreign && !used {
			continue
		}
		if !foreign {
			r = charmap.Windows1252.DecodeByte(byte(code))
		}
		widths[code] = f.width(code, r)
		drawing := fmt.Appendf(nil, "%.1f 0 -300 -400 1500 1100 d1\n", widths[code])
		if !foreign {
			drawing = fmt.Appendf(drawing, "BT /Old 1000 Tf <%02x> Tj ET", code)
		} else {
			squeeze := 1.0
			if natural := fallback().width(string(r)) * 1000; natural > widths[code] && widths[code] > 0 {
				squeeze = widths[code] / natural
			}
			drawing = fallback().draw(fmt.Appendf(drawing, "%.3f 0 0 1 0 0 cm\n", squeeze), string(r), 0, 0, 1000)
		}
		glyph := name(fmt.Sprint("code", code))
		glyphs[glyph], names = newStream(dict{}, drawing), append(names, float64(code), glyph)
	}
	old := maps.Clone(f.dict)
	clear(f.dict)
	maps.Copy(f.dict, dict{
		"Type": name("Font"), "Subtype": name("Type3"), "FontMatrix": arrayOf(0.001, 0, 0, 0.001, 0, 0), "FontBBox": arrayOf(-300, -400, 1500, 1100),
		"CharProcs": glyphs, "Encoding": dict{"Differences": names}, "FirstChar": 0.0, "LastChar": 255.0, "Widths": arrayOf(widths...),
		"Resources": dict{"Font": dict{"Old": &indirect{old}}},
	})
}

// width returns a code's advance in thousandths of the type's size. A standard font need not state its widths.
func (f *font) width(code int, r rune) float64 {
	widths := as[array](f.dict["Widths"])
	if at := code - int(as[float64](f.dict["FirstChar"])); at >= 0 && at < len(widths) {
		return as[float64](widths[at])
	}
	if strings.HasPrefix(f.family, "courier") {
		return 600
	}
	style := standardStyle{serif: strings.HasPrefix(f.family, "times"), bold: strings.Contains(f.family, "bold")}
	style.italic = style.serif && strings.Contains(f.family, "italic")
	if plain := []rune(norm.NFD.String(string(r)))[0]; plain >= ' ' && plain <= '~' {
		return float64(standardWidths[style][plain-' '])
	}
	if unicode.Is(unicode.Sm, r) {
		return 549 // as ≤ and ≥ have in them all
	}
	return narrower * 1000 * fallback().width(string(r))
}
