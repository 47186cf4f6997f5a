package schema

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"larchmere.example/blindlot/internal/wire/chat"
)

// llama.cpp knows few escapes, and not \d or \-. If a pattern or grammar has another, it answers with no constraint at all.
// So this file spells each one again, in plain GBNF: classes of code points, groups, | and counts.

// An Expression is a parsed pattern or grammar.
type Expression struct{ parsed *syntax.Regexp }

func patternExpression(p string) (*Expression, error) {
	if len(p) > maxExpanded {
		return nil, fault("a pattern, grammar or list of choices is too large")
	}
	parsed, err := parseExpression(p)
	if err != nil {
		return nil, err
	}
	return &Expression{parsed}, nil
}

// grammarExpression returns what the grammar's rule "root" matches.
func grammarExpression(g chat.Grammar) (*Expression, error) {
	rules, err := rulesOf(g)
	if err != nil {
		return nil, err
	}
	if rules["root"] == nil {
		return nil, fault(`the grammar has no rule "root"`)
	}
	var pattern strings.Builder
	if err := expand(&pattern, rules, "root", 0); err != nil {
		return nil, err
	}
	return patternExpression(pattern.String())
}

// Whole returns a matcher of the texts that the expression matches from start to end.
func (e *Expression) Whole() (*regexp.Regexp, error) {
	whole, err := regexp.Compile(`^(?:` + e.parsed.String() + `)$`)
	if err != nil {
		return nil, errGrammar // the parser's own error quotes the pattern
	}
	return whole, nil
}

// Expression matches the texts that an expression does. It passes over \b, and over an anchor that stands at neither end.
// Under LeavesLengths it may match more, and fails if even that would hold up the server.
func (g *Grammar) Expression(e *Expression) (string, error) {
	tree := asTree(e.parsed)
	if g.LeavesLengths {
		// The rest is for the classes that have no count, or have lost theirs.
		if tree = lightened(tree, new(maxWeight*2/3)); weightOf(tree) > maxWeight {
			return "", errHeavy
		}
	}
	return Row(g.spell(tree, spellClass)), nil
}

// spell writes a tree, or nothing if it matches only the empty text. class spells the pairs of a class's ranges.
func (g *Grammar) spell(re *syntax.Regexp, class func([]rune) string) string {
	var parts []string
	for _, sub := range re.Sub {
		parts = append(parts, g.spell(sub, class))
	}
	switch re.Op {
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return class(rangesOf(re))
	case syntax.OpAlternate:
		least := 1
		if slices.Contains(parts, "") {
			least = 0
		}
		return g.counted(strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "|"), least, 1)
	case syntax.OpQuest, syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		least, most := countsOf(re)
		return g.counted(parts[0], least, most)
	default: // a sequence
		return strings.TrimSpace(strings.Join(parts, " "))
	}
}

// counted spells least to most copies. llama.cpp drops a grammar in which a count, times the groups and counts within, comes to 2,000.
// It does not look into a rule.
func (g *Grammar) counted(what string, least, most int) string {
	if what == "" || most == 0 {
		return ""
	}
	if class, isWords := g.wordClasses[what]; isWords && (most < 0 && least <= 1 || g.LeavesLengths && (most < 0 || most > maxCountedLetters)) {
		return g.run(class, least)
	}
	counted := fmt.Sprintf("%s{%d,%d}", g.Either(what), least, most)
	if most < 0 {
		counted = fmt.Sprintf("%s{%d,}", g.Either(what), least)
	}
	return g.once(counted, func() string {
		g.spend(8 + 4*max(least, most)) // llama.cpp makes a rule of each copy
		return g.add(counted)
	})
}

// rangesOf returns the class of an expression that matches one character.
func rangesOf(re *syntax.Regexp) []rune {
	switch re.Op {
	case syntax.OpAnyChar:
		return []rune{0, unicode.MaxRune}
	case syntax.OpAnyCharNotNL:
		return []rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune}
	default:
		return re.Rune
	}
}

// literalRanges returns the class that one character of a literal stands for. The parser writes [Aa] as one letter of either case.
func literalRanges(r rune, flags syntax.Flags) []rune {
	ranges := []rune{r, r}
	for other := unicode.SimpleFold(r); flags&syntax.FoldCase != 0 && other != r; other = unicode.SimpleFold(other) {
		ranges = append(ranges, other, other)
	}
	slices.Sort(ranges)
	return ranges
}

func spellClass(ranges []rune) string {
	var out strings.Builder
	for pair := range slices.Chunk(ranges, 2) {
		out.WriteString(spellPoint(pair[0]))
		if pair[1] != pair[0] {
			out.WriteString("-" + spellPoint(pair[1]))
		}
	}
	return "[" + out.String() + "]"
}

func spellPoint(r rune) string {
	switch {
	case r < unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)):
		return string(r)
	case r <= 0xffff:
		return `\u` + strconv.FormatInt(int64(r)|1<<16, 16)[1:]
	default:
		return fmt.Sprintf(`\U%08x`, r)
	}
}
