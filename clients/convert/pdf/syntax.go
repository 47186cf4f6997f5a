package pdf

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"strings"
)

// An object is nil, or a bool, float64, string, name, array, dict, *stream or *indirect.
type object any

type (
	name    string
	keyword string // an operator, or a word of the file's structure
	array   []object
	dict    map[name]object
)

// A stream's data is as the file has it, with its filters applied.
type stream struct {
	dict dict
	data []byte
}

// An indirect object may be shared. Its value is nil if the file refers to it but does not hold it.
type indirect struct{ value object }

// as follows a reference, and returns the zero value for an object of another type.
func as[T any](o object) T {
	if ref, ok := o.(*indirect); ok {
		o = ref.value
	}
	value, _ := o.(T)
	return value
}

// lost reports whether o refers to an object that the file lacks.
func lost(o object) bool {
	ref, ok := o.(*indirect)
	return ok && ref.value == nil
}

// listOf returns the elements of an array, or else the one object.
func listOf(o object) array {
	if list, ok := as[object](o).(array); ok || o == nil {
		return list
	}
	return array{o}
}

func numbersOf(o object) (numbers []float64) {
	for _, element := range as[array](o) {
		numbers = append(numbers, as[float64](element))
	}
	return numbers
}

// inherited looks a key up in a page or a field, and then in its ancestors.
func (d dict) inherited(key name) object {
	for range maxDepth {
		if d == nil || d[key] != nil {
			break
		}
		d = as[dict](d["Parent"])
	}
	return d[key]
}

const (
	maxDepth   = 64
	spaces     = "\x00\t\n\f\r "
	delimiters = spaces + "()<>[]{}/%"
)

// A lexer reads the objects of a file, or the operands and operators of a drawing (ISO 32000-1, 7.2 and 7.3).
type lexer struct {
	rest    []byte
	objects map[int]*indirect // nil in a drawing, which has no references
}

// more skips spaces and comments, and reports whether anything follows.
func (l *lexer) more() bool {
	for {
		if l.rest = bytes.TrimLeft(l.rest, spaces); len(l.rest) == 0 || l.rest[0] != '%' {
			return len(l.rest) > 0
		}
		l.until("\r\n")
	}
}

func (l *lexer) until(stops string) []byte {
	end := bytes.IndexAny(l.rest, stops)
	if end < 0 {
		end = len(l.rest)
	}
	word := l.rest[:end]
	l.rest = l.rest[end:]
	return word
}

func (l *lexer) skip(prefix string) (found bool) {
	l.rest, found = bytes.CutPrefix(l.rest, []byte(prefix))
	return found
}

// next returns an object or a keyword. It takes at least one byte, if there is one.
func (l *lexer) next() object { return l.nested(0) }

func (l *lexer) nested(depth int) object {
	switch {
	case !l.more():
		return keyword("")
	case l.skip("/"):
		return unescapeName(l.until(delimiters))
	case l.skip("("):
		return l.literal()
	case depth < maxDepth && l.skip("["):
		return l.elements("]", depth)
	case depth < maxDepth && l.skip("<<"):
		d, pairs := dict{}, l.elements(">>", depth)
		for ; len(pairs) >= 2; pairs = pairs[2:] {
			d[as[name](pairs[0])] = pairs[1]
		}
		return d
	case l.skip("<"):
		digits := l.until(">")
		l.skip(">")
		return string(fromHex(digits))
	}
	word := string(l.until(delimiters))
	switch word {
	case "":
		l.rest = l.rest[1:]
	case "true", "false":
		return word == "true"
	case "null":
		return nil
	}
	if strings.Trim(word, "+-.0123456789") == "" && word != "" {
		number, _ := strconv.ParseFloat(word, 64) // Readers too take a malformed number for 0.
		return number
	}
	return keyword(word)
}

func (l *lexer) elements(end string, depth int) array {
	list := array{}
	for l.more() && !l.skip(end) {
		o := l.nested(depth + 1)
		if word, ok := o.(keyword); !ok {
			list = append(list, o)
		} else if at := len(list) - 2; word == "R" && at >= 0 && l.objects != nil {
			list = append(list[:at], l.numbered(int(as[float64](list[at]))))
		}
	}
	return list
}

func (l *lexer) numbered(number int) *indirect {
	if l.objects[number] == nil {
		l.objects[number] = &indirect{}
	}
	return l.objects[number]
}

func (l *lexer) literal() string {
	var text []byte
	for open := 1; len(l.rest) > 0; {
		c := l.rest[0]
		l.rest = l.rest[1:]
		switch c {
		case '\\':
			text = l.escaped(text)
			continue
		case '(':
			open++
		case ')':
			if open--; open == 0 {
				return string(text)
			}
		}
		text = append(text, c)
	}
	return string(text)
}

// escaped appends what the bytes after a backslash stand for.
func (l *lexer) escaped(text []byte) []byte {
	if len(l.rest) == 0 || l.skip("\r\n") || l.skip("\r") || l.skip("\n") {
		return text
	}
	c, digits := byte(0), 0
	for ; digits < min(3, len(l.rest)) && l.rest[digits]&^7 == '0'; digits++ {
		c = c<<3 | l.rest[digits]&7
	}
	if digits == 0 {
		c, digits = l.rest[0], 1
		if at := strings.IndexByte("nrtbf", c); at >= 0 {
			c = "\n\r\t\b\f"[at]
		}
	}
	l.rest = l.rest[digits:]
	return append(text, c)
}

func unescapeName(word []byte) name {
	pieces := bytes.Split(word, []byte("#"))
	text := bytes.Clone(pieces[0])
	for _, piece := range pieces[1:] {
		if c, _ := hex.DecodeString(string(piece[:min(2, len(piece))])); len(c) == 1 {
			text = append(append(text, c...), piece[2:]...)
		} else {
			text = append(append(text, '#'), piece...)
		}
	}
	return name(text)
}

// fromHex skips spaces, and pads an odd digit with a zero.
func fromHex(digits []byte) []byte {
	data, _ := hex.AppendDecode(nil, append(withoutSpaces(digits), '0'))
	return data
}

func withoutSpaces(text []byte) []byte { return bytes.Join(bytes.Fields(text), nil) }
