package chat

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// llama.cpp knows few escapes, and not \d or \-. If a pattern or grammar has another, it answers with no constraint at all.
// So this file spells each one again, in the part of the syntax that patterns and GBNF share: classes of code points, groups, | and counts.

// An Expression is a parsed pattern or grammar.
type Expression struct{ parsed *syntax.Regexp }

// Expression parses the pattern.
func (p Pattern) Expression() (*Expression, error) {
	if len(p) > maxExpanded {
		return nil, Fault("a pattern, grammar or list of choices is too large")
	}
	parsed, err := parseExpression(string(p))
	if err != nil {
		return nil, err
	}
	return &Expression{parsed}, nil
}

// Expression returns what the grammar's rule "root" matches.
func (g Grammar) Expression() (*Expression, error) {
	rules, err := g.rules()
	if err != nil {
		return nil, err
	}
	if rules["root"] == nil {
		return nil, Fault(`the grammar has no rule "root"`)
	}
	var pattern strings.Builder
	if err := expand(&pattern, rules, "root", 0); err != nil {
		return nil, err
	}
	return Pattern(pattern.String()).Expression()
}

// Whole returns a matcher of the texts that the expression matches from start to end.
func (e *Expression) Whole() (*regexp.Regexp, error) {
	whole, err := regexp.Compile(`^(?:` + e.parsed.String() + `)$`)
	if err != nil {
		return nil, errGrammar // the parser's own error quotes the pattern
	}
	return whole, nil
}

// Grammar returns the expression in plain GBNF.
func (e *Expression) Grammar() Grammar { return Grammar(`root ::= "" ` + spell(e.parsed, spellClass)) }

// spell writes an expression, or nothing if it matches only the empty text. class spells the pairs of a class's ranges.
func spell(re *syntax.Regexp, class func([]rune) string) string {
	var parts []string
	for _, sub := range re.Sub {
		parts = append(parts, spell(sub, class))
	}
	switch re.Op {
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			parts = append(parts, class(literalRanges(r, re.Flags)))
		}
	case syntax.OpCharClass:
		return class(re.Rune)
	case syntax.OpAnyChar:
		return class([]rune{0, unicode.MaxRune})
	case syntax.OpAnyCharNotNL:
		return class([]rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune})
	case syntax.OpAlternate:
		optional := slices.Contains(parts, "")
		either := strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "|")
		if optional {
			return repeated(either, "?")
		}
		return repeated(either, "")
	case syntax.OpQuest:
		return repeated(parts[0], "?")
	case syntax.OpStar:
		return repeated(parts[0], "*")
	case syntax.OpPlus:
		return repeated(parts[0], "+")
	case syntax.OpRepeat:
		if re.Max < 0 {
			return repeated(parts[0], fmt.Sprintf("{%d,}", re.Min))
		}
		if re.Max == 0 {
			return ""
		}
		return repeated(parts[0], fmt.Sprintf("{%d,%d}", re.Min, re.Max))
	default: // a sequence, a group, or an anchor, which matches no character
	}
	return strings.Join(parts, "")
}

// literalRanges returns the class that one character of a literal stands for. The parser writes [Aa] as one letter of either case.
func literalRanges(r rune, flags syntax.Flags) []rune {
	ranges := []rune{r, r}
	for other := unicode.SimpleFold(r); flags&syntax.FoldCase != 0 && other != r; other = unicode.SimpleFold(other) {
		ranges = append(ranges, other, other)
	}
	return ranges
}

func repeated(what, count string) string {
	switch {
	case what == "":
		return ""
	case what[0] == '[' && strings.IndexByte(what, ']') == len(what)-1:
		return what + count
	default:
		return "(" + what + ")" + count
	}
}

func spellClass(ranges []rune) string {
	point := func(r rune) string {
		switch {
		case r < unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)):
			return string(r)
		case r <= 0xffff:
			return fmt.Sprintf(`\u%04x`, r)
		default:
			return fmt.Sprintf(`\U%08x`, r)
		}
	}
	var out strings.Builder
	for pair := range slices.Chunk(ranges, 2) {
		out.WriteString(point(pair[0]))
		if pair[1] != pair[0] {
			out.WriteString("-" + point(pair[1]))
		}
	}
	return "[" + out.String() + "]"
}

// spellClassInJSON spells a class as it stands between a JSON string's quotes, which is where llama.cpp applies a schema's pattern.
func spellClassInJSON(ranges []rune) string {
	var plain, escaped []rune
	for pair := range slices.Chunk(ranges, 2) {
		for _, allowed := range [][2]rune{{' ', '"' - 1}, {'"' + 1, '\\' - 1}, {'\\' + 1, unicode.MaxRune}} {
			if first, last := max(pair[0], allowed[0]), min(pair[1], allowed[1]); first <= last {
				plain = append(plain, first, last)
			}
		}
		for _, escape := range [][2]rune{{'"', '"'}, {'\\', '\\'}, {'\n', 'n'}, {'\r', 'r'}, {'\t', 't'}} {
			if pair[0] <= escape[0] && escape[0] <= pair[1] {
				escaped = append(escaped, escape[1], escape[1])
			}
		}
	}
	backslash := spellClass([]rune{'\\', '\\'})
	switch {
	case len(plain) > 0 && len(escaped) > 0:
		return "(" + spellClass(plain) + "|" + backslash + spellClass(escaped) + ")"
	case len(plain) > 0:
		return spellClass(plain)
	case len(escaped) > 0:
		return backslash + spellClass(escaped)
	default: // another control character
		return backslash + "[u][0][0]" + fmt.Sprintf("[%x][%x]", ranges[0]>>4, ranges[0]&15)
	}
}

// readByLlama matches the patterns that llama.cpp compiles as they are meant, and so need no other spelling. A tool's are shown to the model.
var readByLlama = regexp.MustCompile(`^\^(?:[a-zA-Z0-9 _,:/()|*+-]|\[[a-zA-Z0-9 _-]+\]|\{\d+(?:,\d*)?\})*\$$`)

// maxCount is under the count of repeats from which llama.cpp drops the whole schema.
const maxCount = 1000

// Plain returns the schema as llama.cpp can compile it. Each anchored pattern is spelled again; it refuses the others by itself.
// A bound over maxCount gets a name that it passes over, and the bounds of integers become ones that it can hold.
func (s Schema) Plain() Schema {
	var out Schema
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
			out = append(out, s[copied:start+1]...)
			out, _ = jsontext.AppendQuote(out, "^"+spell(parsed, spellClassInJSON)+"$") // it is ASCII
			copied = int(in.InputOffset())
		}
	}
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
