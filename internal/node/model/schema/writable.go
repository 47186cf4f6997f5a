package schema

import (
	"regexp"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// point matches a character as spellPoint writes it.
const point = `(?:[[:alnum:]]|\\u[[:xdigit:]]{4}|\\U[[:xdigit:]]{8})`

// spelledPoints matches what Literal or spellClass has written. A Grammar's other texts and classes are of printable ASCII and white space.
var spelledPoints = regexp.MustCompile(`"` + point + `+"|\[(?:` + point + `(?:-` + point + `)?)+\]`)

// Writable reports whether a model that writes only some characters can write each text in a Grammar's Root, and some character of each class.
func Writable(g chat.Grammar, writes func(rune) bool) bool {
	judged := map[string]bool{}
	for _, piece := range spelledPoints.FindAllString(string(g), -1) {
		if !judged[piece] && !pieceWritable(piece, writes) {
			return false
		}
		judged[piece] = true
	}
	return true
}

func pieceWritable(piece string, writes func(rune) bool) bool {
	isClass := piece[0] == '['
	for rest := piece[1 : len(piece)-1]; rest != ""; {
		var first, last rune
		first, rest = nextPoint(rest)
		if last = first; strings.HasPrefix(rest, "-") {
			last, rest = nextPoint(rest[1:])
		}
		for first < last && !writes(first) {
			// A range may hold a million characters, so this takes ever longer steps.
			first = min(first+1+first/64, last)
		}
		if writes(first) == isClass {
			return isClass
		}
	}
	return !isClass
}

// nextPoint undoes spellPoint.
func nextPoint(text string) (_ rune, rest string) {
	if text[0] != '\\' {
		return rune(text[0]), text[1:]
	}
	end := len(`\u0000`)
	if text[1] == 'U' {
		end = len(`\U00000000`)
	}
	r, _ := strconv.ParseUint(text[2:end], 16, 32) // as the expression has matched
	return rune(r), text[end:]
}
