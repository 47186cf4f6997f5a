package schema

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// No model server reads an app's pattern: the node parses it, and spells it again in its own grammar. So a pattern may use what Go's parser reads.

const (
	maxPattern = 2 << 10
	maxNesting = 32
	// maxClassCost bounds the classCost of a request's patterns.
	maxClassCost = 256
)

// patternToken matches a class, an escape, a dot, a group's flags, or a count that lacks its first number.
// A class need not end, or each bracket of an unended one would be followed to the end of the pattern.
var patternToken = regexp.MustCompile(`(?s)\[\^?\]?(?:\[:\^?[a-z]+:\]|\\.|[^\]\\])*\]?|\\.|\.|\(\?[imsU]+|\{,\d*\}`)

// foreignEscape matches a character or a class of Unicode as JavaScript spells it, and Go does not.
// It matches other escapes too, so that the letter after an escaped backslash stays a letter.
var foreignEscape = regexp.MustCompile(`\\(?:u([[:xdigit:]]{4})|u\{([[:xdigit:]]+)\}|([pP])\{(?:Script|sc|General_Category|gc)=|.)`)

func parseExpression(pattern string) (*syntax.Regexp, error) {
	parsed, err := syntax.Parse(foreignEscape.ReplaceAllStringFunc(pattern, func(escape string) string {
		switch found := foreignEscape.FindStringSubmatch(escape); {
		case found[1]+found[2] != "":
			return `\x{` + found[1] + found[2] + `}`
		case found[3] != "":
			return `\` + found[3] + "{"
		default:
			return escape
		}
	}), syntax.Perl)
	if failure, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, unreadable(failure)
	}
	return parsed, err
}

// unreadable names the construct that the parser has refused. The parser's own error quotes the pattern.
func unreadable(failure *syntax.Error) fault {
	switch construct := failure.Expr; {
	case slices.ContainsFunc([]string{"(?=", "(?!", "(?<=", "(?<!"}, func(look string) bool { return strings.HasPrefix(construct, look) }):
		return "a pattern cannot look ahead or back"
	case strings.HasPrefix(strings.ToLower(construct), `\p`):
		return `a pattern's \p names no general category or script of Unicode`
	case failure.Code == syntax.ErrInvalidEscape:
		return "a pattern or grammar refers back to a group, or has an unknown escape"
	case failure.Code == syntax.ErrInvalidRepeatSize:
		return "a pattern or grammar has a count that is malformed, or repeats over 1,000 times"
	default:
		return fault("a pattern or grammar is malformed: " + failure.Code)
	}
}

// hasFlag reports whether a pattern sets a flag anywhere, such as the i of (?i).
func hasFlag(pattern, flag string) bool {
	return slices.ContainsFunc(patternToken.FindAllString(pattern, -1), func(token string) bool { return token[0] == '(' && strings.Contains(token, flag) })
}

// spaces spells \s and \S, within a class, as JavaScript reads them. Go's hold only ASCII.
var spaces = strings.NewReplacer(`\\`, `\\`,
	`\s`, `\t-\r \xa0\u1680\u2000-\u200a\u2028-\u2029\u202f\u205f\ufeff\u3000-\u3000`,
	`\S`, `\x00-\x08\x0e-\x1f!-\x9f\xa1-\u167f\u1681-\u1fff\u200b-\u2027\u202a-\u202e\u2030-\u205e\u2060-\u2fff\u3001-\ufefe\uff00-\x{10ffff}`)

// asJavaScriptReads spells a pattern so that Go reads it as JSON Schema means it. One with the flag s is from a language whose dot is Go's.
func asJavaScriptReads(source string) string {
	keepsDots := hasFlag(source, "s")
	return patternToken.ReplaceAllStringFunc(source, func(token string) string {
		switch {
		case token == "." && !keepsDots:
			return `[^\n\r\u2028\u2029]`
		case token == `\s`, token == `\S`:
			token = "[" + token + "]"
		}
		return spaces.Replace(token)
	})
}

var (
	unicodeClass = regexp.MustCompile(`\\[pP]`)
	wideRange    = regexp.MustCompile(`-(?:\\x\{|\\u|[^[:ascii:]])`)
)

// classCost estimates the work of parsing a pattern's classes. One of Unicode has hundreds of ranges, and under (?i) the parser walks through each range.
func classCost(pattern string) int {
	cost := len(unicodeClass.FindAllString(pattern, -1))
	if hasFlag(pattern, "i") {
		cost += 3 * len(wideRange.FindAllString(asJavaScriptReads(pattern), -1))
	}
	return cost
}

const errCostlyClasses = fault(`the patterns have too many classes such as \p{L}, or too many ranges beyond ASCII under (?i)`)

// disputed matches the tokens that Go reads in one way, and JavaScript or Python in another.
var disputed = regexp.MustCompile(`^(?:\[\^?\]|\{,|\\[Q1-9])`)

// checkSpelling refuses a pattern that is too costly to parse, or that could be misread.
func checkSpelling(pattern string) error {
	switch {
	case len(pattern) > maxPattern:
		return fault("a pattern is too long")
	case classCost(pattern) > maxClassCost:
		return errCostlyClasses
	case slices.ContainsFunc(patternToken.FindAllString(pattern, -1), disputed.MatchString):
		return fault(`a pattern cannot refer back to a group, nor use [], [^], {,n} or \Q, which languages read differently`)
	default:
		return nil
	}
}

// checkPattern checks a pattern that must match a whole answer.
func checkPattern(pattern string) error {
	if err := checkSpelling(pattern); err != nil {
		return err
	}
	parsed, err := parseExpression(pattern)
	if err != nil {
		return err
	}
	_, err = checkedTree(parsed)
	return err
}

// parseSchemaPattern parses a schema's pattern, which may match any part of a text.
func parseSchemaPattern(pattern string) (*syntax.Regexp, error) {
	if err := checkSpelling(pattern); err != nil {
		return nil, err
	}
	return parseExpression(asJavaScriptReads(pattern))
}

// checkedTree returns an expression as a grammar spells it, unless that could end or hold up a server.
func checkedTree(re *syntax.Regexp) (*syntax.Regexp, error) {
	if _, err := matchesEmpty(re, 0); err != nil {
		return nil, err
	}
	tree := asTree(re)
	return tree, checkWays(expressionWays(tree))
}

func checkExpression(pattern string) error {
	parsed, err := parseExpression(pattern)
	if err != nil {
		return err
	}
	_, err = matchesEmpty(parsed, 0)
	return err
}

// llama.cpp aborts when a grammar allows none of the model's tokens.
const errUnwritable = fault("a pattern or grammar asks for a character that no model can write")

const errEmptyRepeat = fault("a pattern or grammar repeats something that may be empty, such as (a*)*")

// matchesEmpty reports whether an expression matches the empty string. It fails if such a one is repeated.
func matchesEmpty(re *syntax.Regexp, depth int) (bool, error) {
	if depth > maxNesting {
		return false, fault("a pattern or grammar is nested too deeply")
	}
	empties := 0
	for _, sub := range re.Sub {
		empty, err := matchesEmpty(sub, depth+1)
		if err != nil {
			return false, err
		}
		if empty {
			empties++
		}
	}
	switch re.Op {
	case syntax.OpLiteral:
		if slices.Contains(re.Rune, 0) {
			return false, errUnwritable
		}
		return false, nil
	case syntax.OpCharClass, syntax.OpNoMatch:
		if len(without(re.Rune, 0, 0)) == 0 {
			return false, errUnwritable
		}
		return false, nil
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false, nil
	case syntax.OpAlternate:
		return empties > 0, nil
	case syntax.OpQuest:
		return true, nil
	case syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		if empties > 0 {
			return false, errEmptyRepeat
		}
		// llama.cpp reads a+? as an optional a+.
		return re.Op != syntax.OpPlus && re.Min == 0 || re.Flags&syntax.NonGreedy != 0, nil
	default:
		return empties == len(re.Sub), nil
	}
}
