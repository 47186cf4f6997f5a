package schema

import (
	"regexp"
	"regexp/syntax"
	"slices"
)

const (
	maxPattern = 2 << 10
	maxNesting = 32
)

// codePoint matches a character as JavaScript spells it, and Go does not.
// It matches other escapes too, so that the u after an escaped backslash stays a letter.
var codePoint = regexp.MustCompile(`\\(?:u[[:xdigit:]]{4}|.)`)

func parseExpression(pattern string) (*syntax.Regexp, error) {
	parsed, err := syntax.Parse(codePoint.ReplaceAllStringFunc(pattern, func(escape string) string {
		if len(escape) == len(`\u0000`) {
			return `\x{` + escape[2:] + `}`
		}
		return escape
	}), syntax.Perl)
	if err != nil {
		return nil, fault("a pattern or grammar is malformed, or repeats over 1,000 times")
	}
	return parsed, nil
}

func checkPattern(pattern string) error {
	if len(pattern) > maxPattern {
		return fault("a pattern is too long")
	}
	if !portable.MatchString(pattern) {
		return fault(`a pattern may use only literals, classes, groups, | and counts, with ^ and $ at its ends: ` +
			`model servers cannot look ahead or back, and a literal bracket or brace needs a backslash`)
	}
	if err := checkExpression(pattern); err != nil {
		return err
	}
	parsed, _ := parseExpression(pattern) // checkExpression has parsed it
	return checkWays(expressionWays(asTree(parsed)))
}

// checkSchemaPattern checks a pattern that may match any part of a text.
func checkSchemaPattern(pattern string) error {
	if err := checkPattern(pattern); err != nil {
		return err
	}
	return checkWays(expressionWays(wholeTree(pattern)))
}

// portable matches the patterns that Go and the model servers read alike. llama.cpp loops for ever on a lone ] or },
// and crashes on {,3} and on a count that follows nothing.
var portable = regexp.MustCompile(`^\^?(?:\|*(?:` + opening + `|` + atom + `(?:(?:[*+?]|\{\d{1,4}(?:,\d{0,4})?\})\??)?))*\|*\$?$`)

const (
	escape  = `\\(?:[dDwWsSnrt[:punct:] ]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})`
	class   = `\[\^?(?:` + escape + `|[^\\\[\]^[:cntrl:]])(?:` + escape + `|[^\\\[\][:cntrl:]])*\]`
	opening = `\((?:\?:)?`
	atom    = `(?:` + escape + `|` + class + `|[^\\\[\]{}(|*+?^$[:cntrl:]])`
)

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
