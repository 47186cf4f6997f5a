package pdf

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// textState is the part of the graphics state that decides which glyphs are drawn. A font counts by its reference.
type textState struct {
	font *indirect
	mode int  // of rendering (ISO 32000-1, 9.3.6)
	pale bool // the colour for filling is nearly white
}

const (
	filled    = 0
	thickened = 2 // filled and outlined
	invisible = 3 // as in the layer of recognised words over a scan
)

// showsWhenFilled reports whether glyphs still look right if they are only filled.
func (t textState) showsWhenFilled() bool { return t.mode == filled || t.mode == thickened && !t.pale }

// A visit is a stream, with the state that it inherits.
type visit struct {
	stream *stream
	page   int // from which a form may take its fonts
	textState
}

// A scanner follows one drawing. It checks each stream that the drawing uses, and sees that each character can be drawn.
type scanner struct {
	*document
	resources dict
	depth     int
	shown     *strings.Builder // gets the characters, if it is set
	textState
}

const maxOperands = 64

var (
	// A picture within a drawing has no length. It ends at an EI that is followed by plain text.
	inlineEnd = regexp.MustCompile(`EI(\s[\s -~]{8}|[\s -~]{0,8}$)`)
	// A drawing that is not packed has no checksum, but none has so many zero bytes in a row.
	hole = make([]byte, 32)
)

func (s scanner) scan(drawing []byte) (err error) {
	var operands array
	type state struct {
		textState
		typeSize
	}
	var saved []state
	size := typeSize{drawing: 1, text: 1}
	pictures := false
	for l := (&lexer{rest: drawing}); l.more() && err == nil; {
		o := l.next()
		operator, ok := o.(keyword)
		if !ok {
			operands = append(operands[max(0, len(operands)-maxOperands):], o)
			continue
		}
		var last object
		if len(operands) > 0 {
			last = operands[len(operands)-1]
		}
		size.follow(operator, operands)
		switch operator {
		case "q":
			saved = append(saved, state{s.textState, size})
		case "Q":
			if top := len(saved) - 1; top >= 0 {
				s.textState, size, saved = saved[top].textState, saved[top].typeSize, saved[:top]
			}
		case "Tf":
			if len(operands) >= 2 {
				s.font, _ = s.fontNamed(as[name](operands[len(operands)-2])).(*indirect)
			}
		case "Tr":
			s.mode = int(as[float64](last)) & 7
		case "g", "rg", "k", "sc":
			s.pale = isPale(numbersOf(operands))
		case "Tj", "TJ", "'", `"`:
			for _, piece := range listOf(last) {
				if text := as[string](piece); text != "" && s.mode != invisible && err == nil {
					err = s.show(text, size.points())
				}
			}
		case "Do":
			err = s.use(s.resource("XObject", last))
		case "scn":
			s.pale = isPale(numbersOf(operands))
			fallthrough
		case "SCN":
			err = s.use(s.resource("Pattern", last))
		case "sh":
			err = s.use(s.resource("Shading", last))
		case "gs":
			state := as[dict](s.resource("ExtGState", last))
			if font := as[array](state["Font"]); len(font) > 0 {
				s.font, _ = font[0].(*indirect)
			}
			err = s.use(as[dict](state["SMask"])["G"])
		case "ID":
			end := inlineEnd.FindIndex(l.rest)
			if end == nil {
				return errDamaged
			}
			l.rest, pictures = l.rest[end[0]+len("EI"):], true
		}
		operands = operands[:0]
	}
	if err == nil && !pictures && bytes.Contains(bytes.TrimRight(drawing, spaces), hole) {
		return errDamaged
	}
	return err
}

// isPale takes a grey, RGB or CMYK colour.
func isPale(colour []float64) bool {
	if len(colour) == 4 {
		return slices.Max(colour) < 0.2
	}
	return len(colour) > 0 && slices.Min(colour) > 0.8
}

// resource looks in the page's resources too, as readers do.
func (s scanner) resource(kind name, key object) object {
	for _, resources := range []dict{s.resources, s.page.resources} {
		if lost(resources[kind]) {
			return resources[kind]
		}
		if found := as[dict](resources[kind])[as[name](key)]; found != nil {
			return found
		}
	}
	return nil
}

// fontNamed returns a reference to a font, or nil. A field's picture may count on the form's fonts, which are then added to its own.
func (s scanner) fontNamed(key name) object {
	fonts := as[dict](s.resources["Font"])
	font := fonts[key]
	if font == nil {
		font = s.resource("Font", key)
	}
	if font == nil {
		font = as[dict](as[dict](s.form["DR"])["Font"])[key]
	}
	if standard := formFonts[key]; font == nil && standard != "" {
		font = dict{"Type": name("Font"), "Subtype": name("Type1"), "BaseFont": standard}
	}
	if direct, ok := font.(dict); ok {
		font = &indirect{maps.Clone(direct)} // Other drawings may use it too, and each completes its own copy.
	}
	if fonts == nil {
		fonts = dict{}
		s.resources["Font"] = fonts
	}
	fonts[key] = font
	return font
}

// formFonts are the names that forms use for standard fonts, at times without defining them.
var formFonts = map[name]name{"Helv": "Helvetica", "HeBo": "Helvetica-Bold", "Cour": "Courier", "TiRo": "Times-Roman", "Symb": "Symbol", "ZaDb": "ZapfDingbats"}

// use checks a picture, or follows a form or a pattern.
func (s scanner) use(o object) error {
	content := as[*stream](o)
	if lost(o) || s.depth > maxDepth {
		return errDamaged
	}
	if content == nil {
		return nil
	}
	picture := as[name](content.dict["Subtype"]) == "Image" || content.dict["ShadingType"] != nil
	key := visit{stream: content}
	if !picture {
		key.page, key.textState = s.page.number, s.textState
	}
	if _, seen := s.visited[key]; !seen {
		s.visited[key] = nil // for a form that draws itself
		s.visited[key] = s.enter(content, picture)
	}
	return s.visited[key]
}

func (s scanner) enter(content *stream, picture bool) error {
	data, err := s.unpack(content)
	if s.depth++; err != nil {
		return err
	}
	if picture {
		if len(data) == 0 || lost(content.dict["ColorSpace"]) {
			return errDamaged
		}
		if err := s.use(content.dict["SMask"]); err != nil {
			return err
		}
		return s.use(content.dict["Mask"])
	}
	if lost(content.dict["Resources"]) {
		return errDamaged
	}
	if own := as[dict](content.dict["Resources"]); own != nil {
		s.resources = own
	}
	return s.scan(data)
}

// show notes the characters of a string in their font, and their size in points.
func (s scanner) show(text string, size float64) error {
	ref := s.font
	if ref == nil || as[dict](ref) == nil {
		if strings.Trim(text, " ") == "" {
			return nil
		}
		return errDamaged
	}
	if s.depth > 0 || as[name](as[dict](ref)["Subtype"]) == "Type3" { // These have scales of their own.
		size = 0
	}
	s.page.noteType(size)
	f := s.fonts[ref]
	if f == nil {
		f = &font{dict: as[dict](ref)}
		s.fonts[ref] = f
		f.err = s.open(f)
	}
	if f.err != nil {
		return f.err
	}
	f.outlined = f.outlined || !s.showsWhenFilled()
	if s.shown != nil && s.shown.Len() < maxText {
		s.shown.WriteString(f.characters(text))
	}
	return f.show(text)
}

// open checks the glyphs that a font brings, or else finds out what its codes mean.
func (s scanner) open(f *font) error {
	if as[name](f.dict["Subtype"]) != "Type3" {
		return f.load(s.document)
	}
	f.embedded, s.shown = true, nil
	if own := as[dict](f.dict["Resources"]); own != nil {
		s.resources = own
	}
	glyphs := as[dict](f.dict["CharProcs"])
	if lost(f.dict["CharProcs"]) {
		return errDamaged
	}
	for _, key := range slices.Sorted(maps.Keys(glyphs)) {
		if err := s.use(glyphs[key]); err != nil {
			return err
		}
	}
	return nil
}
