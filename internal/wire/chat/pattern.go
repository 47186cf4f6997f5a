package chat

import (
	"regexp"
	"regexp/syntax"
)

const (
	maxPattern = 2 << 10
	maxNesting = 16
)

// A Pattern is a regular expression that an answer must match.
type Pattern string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Pattern) UnmarshalText(text []byte) error {
	*p = Pattern(text)
	return checkPattern(string(*p))
}

// codePoint matches a character as JavaScript spells it, and Go does not.
var codePoint = regexp.MustCompile(`\\u([[:xdigit:]]{4})`)

func checkPattern(pattern string) error {
	if len(pattern) > maxPattern {
		return Fault("a pattern is too long")
	}
	parsed, err := syntax.Parse(codePoint.ReplaceAllString(pattern, `\x{$1}`), syntax.Perl)
	if err != nil {
		return Fault("a pattern is not a regular expression, or looks ahead or back, which model servers cannot do")
	}
	if _, err := matchesEmpty(parsed, 0); err != nil {
		return err
	}
	return nil
}

const errEmptyRepeat = Fault("a pattern or grammar repeats something that may be empty, such as ^* or (a*)*")

// matchesEmpty reports whether an expression matches the empty string. It fails if such a one is repeated.
func matchesEmpty(re *syntax.Regexp, depth int) (bool, error) {
	if depth > 2*maxNesting {
		return false, Fault("a pattern is nested too deeply")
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
	case syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL, syntax.OpNoMatch:
		return false, nil
	case syntax.OpAlternate:
		return empties > 0, nil
	case syntax.OpQuest:
		return true, nil
	case syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		if empties > 0 {
			return false, errEmptyRepeat
		}
		return re.Op != syntax.OpPlus && re.Min == 0, nil
	default:
		return empties == len(re.Sub), nil
	}
}

// A Grammar is in GBNF.
type Grammar string

// UnmarshalText implements encoding.TextUnmarshaler.
func (g *Grammar) UnmarshalText(text []byte) error {
	if len(text) > 16<<10 {
		return Fault("it is over 16 KiB long")
	}
	*g = Grammar(text)
	return nil
}
