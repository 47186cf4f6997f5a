package chat

import (
	"bytes"
	"math"
	"math/big"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// readByLlama matches the patterns that llama.cpp compiles as they are meant, and so need no other spelling. A tool's are shown to the model.
var readByLlama = regexp.MustCompile(`^\^(?:[a-zA-Z0-9 _,:/()|*+-]|\[[a-zA-Z0-9 _-]+\]|\{\d+(?:,\d*)?\})*\$$`)

// maxCount is under the count of repeats from which llama.cpp drops the whole schema.
const maxCount = 1000

// Plain returns the schema as llama.cpp can compile it. Each anchored pattern is spelled again; it refuses the others by itself.
// A bound over maxCount gets a name that it passes over, and the bounds of integers become ones that it can hold.
// A long "enum" gets a tree beside it, unless the schema is shown to the model, as a tool's is.
func (s Schema) Plain(shown bool) Schema {
	var out Schema
	trees := s.takesTrees(shown)
	root, _ := (&schemaCheck{firstKeys: map[uintptr]string{}}).read(jsontext.NewDecoder(bytes.NewBuffer(s))) // Clean has read it before
	in, copied, previous := jsontext.NewDecoder(bytes.NewBuffer(s)), 0, ""
	for {
		start := int(in.InputOffset())
		token, err := in.ReadToken()
		if err != nil { // the end, since a Schema is compact JSON
			return append(out, s[copied:]...)
		}
		name, text := previous, token.String()
		previous = text
		if s[start] != ':' {
			continue
		}
		count, _ := strconv.ParseFloat(text, 64) // what is no number counts as 0
		switch {
		case (name == "maxLength" || name == "maxItems") && count > maxCount && !isExample(in.StackPointer()):
			nameAt := start - len(name+`"`)
			out, copied = append(append(out, s[copied:nameAt]...), "x-"...), nameAt
		case token.Kind() == '0' && slices.Contains(boundKeywords, name) && !isExample(in.StackPointer()):
			if path := slices.Collect(in.StackPointer().Parent().Tokens()); allowsIntegers(descend(root, path)) {
				out, copied = append(append(out, s[copied:start+1]...), integerBound(name, text)...), int(in.InputOffset())
			}
		case name == "pattern" && needsSpelling(text) && !isExample(in.StackPointer()):
			parsed, _ := parseExpression(text) // needsSpelling has checked it
			out, copied = appendPattern(append(out, s[copied:start+1]...), asTree(parsed)), int(in.InputOffset())
		case name == "enum" && token.Kind() == '[' && trees && !isExample(in.StackPointer().Parent()):
			if words, others := wordsIn(descend(root, slices.Collect(in.StackPointer().Parent().Tokens()))); words != nil {
				nameAt := start - len(`"enum"`)
				out, copied = appendUnion(append(out, s[copied:nameAt]...), words, others), nameAt
			}
		}
	}
}

func appendPattern(dst []byte, tree *syntax.Regexp) []byte {
	inJSON := spelling{class: spellClassInJSON, repeated: func(group string) string { return group }}
	dst, _ = jsontext.AppendQuote(dst, "^"+inJSON.spell(tree)+"$") // it is ASCII
	return dst
}

// appendUnion appends a keyword that allows what an "enum" does, and that llama.cpp reads in its place.
func appendUnion(dst []byte, words []string, others []literal) []byte {
	dst = appendPattern(append(dst, `"anyOf":[{"type":"string","pattern":`...), wordTree(words))
	for _, other := range others {
		dst = append(dst, `},{"const":`+other...)
	}
	return append(dst, `}],`...)
}

// wordsIn returns the texts of an "enum" that is long enough to need a tree, and its other values. It returns nil for any other schema.
func wordsIn(s object) (words []string, others []literal) {
	const few = 16
	values, _ := s["enum"].([]any)
	if _, constant := s["const"]; constant || branches(s) {
		return nil, nil
	}
	for _, value := range values {
		switch v := value.(type) {
		case string:
			words = append(words, v)
		case literal:
			others = append(others, v)
		default:
			return nil, nil
		}
	}
	if len(words) <= few || len(others) > few {
		return nil, nil
	}
	return words, others
}

// takesTrees reports whether Plain makes trees of long lists of words. Under "allOf" llama.cpp would misread them.
func (s Schema) takesTrees(shown bool) bool {
	return !shown && !bytes.Contains(s, []byte(`"allOf":`))
}

var boundKeywords = []string{"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}

// integerBound spells a bound so that llama.cpp allows the same integers, as far as they fit in 64 bits with a sign.
// It would cut off a fraction, wrap a larger bound around, and take the type's own limits for no bound.
func integerBound(keyword, number string) string {
	const limit = math.MaxInt64 - 1
	n, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		round := math.Floor
		if keyword == "minimum" || keyword == "exclusiveMaximum" {
			round = math.Ceil
		}
		f, _ := strconv.ParseFloat(number, 64) // one that is too large becomes infinite
		n, _ = big.NewFloat(round(f)).Int64()  // the nearest, if it is out of range
	}
	return strconv.FormatInt(min(max(n, -limit), limit), 10)
}

func needsSpelling(pattern string) bool {
	return strings.HasPrefix(pattern, "^") && strings.HasSuffix(pattern, "$") && waysAsWritten(pattern) == 0 && checkPattern(pattern) == nil
}

// isExample reports whether a place in a schema lies in a value that the schema quotes.
func isExample(at jsontext.Pointer) bool {
	isName := false
	for step := range at.Tokens() {
		if !isName && (step == "const" || step == "enum" || step == "default" || step == "examples") {
			return true
		}
		isName = !isName && (slices.Contains(namedKeywords, step) || step == "$defs" || step == "definitions")
	}
	return false
}
