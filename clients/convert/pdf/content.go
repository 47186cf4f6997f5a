package pdf

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
)

// textState is the part of the graphics state that decides which glyphs are drawn.
type textState struct {
	font      object
	invisible bool // as in the layer of recognised words over a scan
}

// A visit is a stream, with the state that it inherits. A font counts by its reference.
type visit struct {
	stream    *stream
	font      *indirect
	invisible bool
}

// A scanner follows one drawing. It checks each stream that the drawing uses, and sees that each character can be drawn.
type scanner struct {
	*document
	resources dict
	depth     int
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
	var saved []textState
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
		switch operator {
		case "q":
			saved = append(saved, s.textState)
		case "Q":
			if top := len(saved) - 1; top >= 0 {
				s.textState, saved = saved[top], saved[:top]
			}
		case "Tf":
			if len(operands) >= 2 {
				s.font = s.fontNamed(as[name](operands[len(operands)-2]))
			}
		case "Tr":
			s.invisible = as[float64](last) == 3
		case "Tj", "TJ", "'", `"`:
			for _, piece := range listOf(last) {
				if text := as[string](piece); text != "" && !s.invisible && err == nil {
					err = s.show(text)
				}
			}
		case "Do":
			err = s.use(s.resource("XObject", last))
		case "scn", "SCN":
			err = s.use(s.resource("Pattern", last))
		case "sh":
			err = s.use(s.resource("Shading", last))
		case "gs":
			state := as[dict](s.resource("ExtGState", last))
			if font := as[array](state["Font"]); len(font) > 0 {
				s.font = font[0]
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
		font = &indirect{direct}
	}
	if fonts == nil {
		fonts = dict{}
		s.resources["Font"] = fonts
	}
	fonts[key] = font
	return font
}

// formFonts are the names that forms use for standard fonts, at times without defining them.
var formFonts = map[name]name{"Helv": "Helvetica", "HeBo": "Helvetica-Bold", "Cour": "Courier", "TiRo": "Times-Roman", "ZaDb": "ZapfDingbats"}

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
		key.font, _ = s.font.(*indirect)
		key.invisible = s.invisible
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

// show notes the characters of a string in their font.
func (s scanner) show(text string) error {
	s.page.hasText = true
	ref, _ := s.font.(*indirect)
	if ref == nil || as[dict](ref) == nil {
		return errDamaged
	}
	f := s.fonts[ref]
	if f == nil {
		f = &font{dict: as[dict](ref)}
		s.fonts[ref] = f
		f.err = s.open(f)
	}
	if f.err != nil {
		return f.err
	}
	return f.show(text)
}

// open checks the glyphs that a font brings, or else finds out what its codes mean.
func (s scanner) open(f *font) error {
	if as[name](f.dict["Subtype"]) != "Type3" {
		return f.load(s.document)
	}
	f.embedded = true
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
