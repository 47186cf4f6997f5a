package schema

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
)

const (
	quote = `"\""`
	// maxTextWays bounds the ways of one text's patterns. Each way can branch 16 times within an escape.
	maxTextWays = maxWays / 8

	// maxCountedLetters is the longest count of letters that a grammar keeps under LeavesLengths. Codes such as a country's have no more.
	maxCountedLetters = 4

	datePattern = `\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])`
	// timePattern allows a leap second, so that it fails the check of the answer, and is not made another time.
	timePattern = `([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)`
)

// formatPatterns lead a model to the formats that it would often write in another way.
var formatPatterns = map[string]string{
	"date": datePattern, "time": timePattern, "date-time": datePattern + "[Tt]" + timePattern,
	"uuid": `[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}`,
}

var everyCharacter = []rune{0, unicode.MaxRune}

// A jsonClass is how the characters of a class are written between a JSON string's quotes: as they are, or escaped.
type jsonClass struct {
	plain, escaped string
	weight         int // of plain
}

// anyCharacters matches any number of a JSON string's characters, and of halves of surrogate pairs.
func (g *Grammar) anyCharacters() string {
	return g.run(jsonClass{`[^"\\\x00-\x1f]`, `"\\" (["\\/bfnrt]|"u" [0-9a-fA-F]{4})`, classWeight(everyCharacter)}, 0)
}

// run matches a row of a class's characters, which may be empty if least is 0. vLLM works out once which tokens fit a repeated class,
// but must try its whole vocabulary at each token of a repeated rule, while all its answers wait (journal/vllm-gets-the-nodes-grammar.md).
func (g *Grammar) run(c jsonClass, least int) string {
	row := c.plain + "* (" + c.escaped + " " + c.plain + "*)*"
	g.once("weighed "+row, func() string {
		g.weight += 4 * c.weight
		return row
	})
	if least == 0 {
		return g.Either(row)
	}
	return g.Either(Row(c.plain, row), Row(c.escaped, row))
}

// text matches the JSON strings of some members, each by its first pattern, or else its format, or else its length.
func (g *Grammar) text(members []*member) string {
	var contents groups[bool]
	ways := 0
	for _, m := range members {
		least, most := m.counts("Length")
		tree := g.treeOf(m.pattern())
		if ways++; tree != nil {
			ways += expressionWays(tree)
		}
		switch {
		case ways > maxTextWays, tree == nil && least == 0 && most < 0:
			return Row(quote, g.anyCharacters(), quote)
		case tree != nil:
			contents.add(Row(g.spell(tree, g.classInJSON)))
		default:
			contents.add(Row(g.counted(g.classInJSON(everyCharacter), least, most)))
		}
	}
	return Row(quote, g.Either(contents.keys...), quote)
}

func (m *member) pattern() (pattern string) {
	for _, part := range m.parts {
		format, _ := part["format"].(string)
		if own, _ := part["pattern"].(string); own != "" {
			return own
		} else if known := formatPatterns[strings.TrimRight(format, "12345678")]; known != "" && part["pattern"] == nil {
			pattern = "^" + known + "$"
		}
	}
	return pattern
}

// treeOf returns the tree of the texts in which a pattern finds a match. It returns nil if the grammar is to leave the pattern out,
// as it does with any that a tool which is not strict may have and that the node cannot spell.
func (g *Grammar) treeOf(pattern string) *syntax.Regexp {
	if pattern == "" || len(pattern) > maxPattern || !g.spend(64*len(pattern)+classCost(pattern)*maxReadingSteps/(2*maxClassCost)) {
		return nil
	}
	tree, err := parseSchemaPattern(pattern)
	if err == nil {
		tree, err = checkedTree(anywhere(tree))
	}
	if err != nil {
		return nil
	}
	if g.LeavesLengths && repeatsWords(tree) {
		return &syntax.Regexp{Op: syntax.OpStar, Sub: []*syntax.Regexp{classOf(tree)}}
	}
	return tree
}

// repeatsWords reports whether a tree repeats a group of repeated letters whose copies one token can span, as (\w+\s?)+ and (\w+,?)+ do.
// vLLM tries each such token at each step. That takes 300 ms or more, while all its answers wait.
func repeatsWords(re *syntax.Regexp) bool {
	if isRepetition(re) && repeatsLetters(re.Sub[0]) {
		if _, most := countsOf(re); hasAnyOf(re, ' ', ' ') || most != 1 && hasLetterAt(re, false) && hasLetterAt(re, true) {
			return true
		}
	}
	return slices.ContainsFunc(re.Sub, repeatsWords)
}

func repeatsLetters(re *syntax.Regexp) bool {
	if isRepetition(re) {
		return hasAnyOf(re, 'a', 'z')
	}
	return slices.ContainsFunc(re.Sub, repeatsLetters)
}

func isRepetition(re *syntax.Regexp) bool {
	return re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat
}

func hasAnyOf(re *syntax.Regexp, first, last rune) bool {
	return slices.ContainsFunc(appendRanges(nil, re), func(pair []rune) bool { return pair[0] <= last && first <= pair[1] })
}

// appendRanges appends each range of each class in a tree.
func appendRanges(pairs [][]rune, re *syntax.Regexp) [][]rune {
	for _, sub := range re.Sub {
		pairs = appendRanges(pairs, sub)
	}
	return slices.AppendSeq(pairs, slices.Chunk(rangesOf(re), 2))
}

// classOf returns the one class that has every character of a tree.
func classOf(re *syntax.Regexp) *syntax.Regexp {
	var all []rune
	for _, pair := range slices.SortedFunc(slices.Values(appendRanges(nil, re)), slices.Compare) {
		if last := len(all) - 1; last > 0 && pair[0] <= all[last]+1 {
			all[last] = max(all[last], pair[1])
		} else {
			all = append(all, pair...)
		}
	}
	return &syntax.Regexp{Op: syntax.OpCharClass, Rune: all}
}

// anywhere changes an expression into one for the whole texts in which it finds a match. A grammar passes over an anchor
// that stands at neither end, and over \b. That makes it wider, and the check of the answer decides.
func anywhere(re *syntax.Regexp) *syntax.Regexp {
	return unanchored(unanchored(re, syntax.OpBeginText), syntax.OpEndText)
}

// unanchored lets any text stand at one end of each alternative that lacks that end's anchor.
func unanchored(re *syntax.Regexp, anchor syntax.Op) *syntax.Regexp {
	switch {
	case re.Op == anchor:
	case re.Op == syntax.OpAlternate && holds(re, anchor):
		for i, sub := range re.Sub {
			re.Sub[i] = unanchored(sub, anchor)
		}
	case (re.Op == syntax.OpConcat || re.Op == syntax.OpCapture) && holds(re, anchor):
		edge := 0
		if anchor == syntax.OpEndText {
			edge = len(re.Sub) - 1
		}
		re.Sub[edge] = unanchored(re.Sub[edge], anchor)
	default:
		row := []*syntax.Regexp{re, {Op: syntax.OpStar, Sub: []*syntax.Regexp{{Op: syntax.OpAnyChar}}}}
		if anchor == syntax.OpBeginText {
			slices.Reverse(row)
		}
		return &syntax.Regexp{Op: syntax.OpConcat, Sub: row}
	}
	return re
}

func holds(re *syntax.Regexp, op syntax.Op) bool {
	return re.Op == op || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return holds(sub, op) })
}

// spellWord returns a piece for each character of a text.
func spellWord(text string, class func([]rune) string) (pieces []string) {
	for _, r := range text {
		pieces = append(pieces, class([]rune{r, r}))
	}
	return pieces
}

// neverEscaped holds the ranges of the characters that no encoder of JSON writes as \u and a number.
var neverEscaped = []rune(" !#%(*,.0;?[]_a~")

// classInJSON matches one character of a class between a JSON string's quotes, written plainly or escaped.
func (g *Grammar) classInJSON(ranges []rune) string {
	return g.once("class "+spellClass(ranges), func() string {
		var spellings, escapes []string
		if plain := without(ranges, 0, ' '-1, '"', '"', '\\', '\\'); len(plain) > 0 {
			spellings = append(spellings, spellClass(plain))
		}
		var short []rune
		for pair := range slices.Chunk([]rune("\"\"\\\\//\bb\ff\nn\rr\tt"), 2) {
			if !slices.Equal(without(ranges, pair[0], pair[0]), ranges) {
				short = append(short, pair[1], pair[1])
			}
		}
		if len(short) > 0 {
			escapes = append(escapes, spellClass(short))
		}
		var single, paired []uint64
		for _, r := range without(without(ranges, neverEscaped...), 0xd800, 0xdfff, 1<<16, unicode.MaxRune) {
			single = append(single, uint64(r))
		}
		for _, r := range without(ranges, 0, 1<<16-1) {
			high, low := utf16.EncodeRune(r)
			paired = append(paired, uint64(high)<<16|uint64(low))
		}
		if len(single) > 0 {
			escapes = append(escapes, Row(`"u"`, g.digits(single, 1<<12, 16)))
		}
		if len(paired) > 0 {
			escapes = append(escapes, Row(`"u"`, g.digits(paired, 1<<28, 16)))
		}
		if len(escapes) == 0 {
			return spellings[0]
		}
		escaped := Row(`"\\"`, g.Either(escapes...))
		rule := g.Either(append(spellings, escaped)...)
		if hasLetters := !slices.Equal(without(ranges, 'a', 'z'), ranges); hasLetters {
			g.wordClasses[rule] = jsonClass{spellings[0], escaped, classWeight(ranges)}
		}
		return rule
	})
}

// without returns the ranges of a class, less some others.
func without(ranges []rune, others ...rune) []rune {
	for gap := range slices.Chunk(others, 2) {
		var rest []rune
		for pair := range slices.Chunk(ranges, 2) {
			if pair[0] < gap[0] {
				rest = append(rest, pair[0], min(pair[1], gap[0]-1))
			}
			if pair[1] > gap[1] {
				rest = append(rest, max(pair[0], gap[1]+1), pair[1])
			}
		}
		ranges = rest
	}
	return ranges
}
