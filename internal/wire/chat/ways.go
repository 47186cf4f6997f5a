package chat

import (
	"math"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
)

// llama.cpp keeps every place in a pattern or grammar that the answer so far could have reached. For each character it moves
// each place on to all that may follow, and compares every new one with the rest, while all answers wait. A row of n optional
// items thus takes n³ steps. This file bounds those steps from an expression's shape.

func checkWays(ways int) error {
	if ways > maxWays {
		return Fault("a pattern or grammar can be matched in too many ways: write a row of optional items as one count, such as {0,100}, " +
			"and end each long repetition with a character that it cannot hold")
	}
	return nil
}

// expressionWays returns how many of a schema's ways take as long as the expression does.
func expressionWays(re *syntax.Regexp) int {
	s := shapeOf(re)
	steps := s.live * s.fan * min(s.live*s.fan, s.size)
	return int(min(max(math.Sqrt(steps), 1), maxWays+1))
}

// patternWays is expressionWays for a pattern as the server gets it. One that does not parse is refused elsewhere.
func patternWays(pattern string) int {
	parsed, err := parseExpression(pattern)
	if err != nil {
		return 1
	}
	return max(expressionWays(parsed), waysAsWritten(pattern))
}

// waysAsWritten returns the ways of a pattern that llama.cpp can be given as it is, or 0.
func waysAsWritten(pattern string) int {
	const cheap = 64
	if !readByLlama.MatchString(pattern) {
		return 0
	}
	// Go's parser joins alternatives that start alike, which llama.cpp does not. An empty group keeps them apart.
	parsed, err := parseExpression(strings.ReplaceAll(pattern, "|", "|()"))
	if err != nil || expressionWays(parsed) > cheap {
		return 0
	}
	return expressionWays(parsed)
}

// A shape describes an expression. Its counts are upper bounds, in places: one for each character or class, with counts written out.
type shape struct {
	size float64
	// live is how many places can have matched the same text, and fan how many may follow one place or the start.
	live, fan float64
	// starts is how many places may come first, and goesOn how many may follow a place at which a match can end.
	starts, goesOn float64
	mayBeEmpty     bool
	// first holds the characters that may start a match, more those that may lengthen one, and all those of every place.
	first, more, all characters
}

func shapeOf(re *syntax.Regexp) shape {
	s := shape{mayBeEmpty: true}
	switch re.Op {
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			s = s.then(place(literalRanges(r, re.Flags)))
		}
	case syntax.OpCharClass:
		return place(re.Rune)
	case syntax.OpAnyChar:
		return place([]rune{0, unicode.MaxRune})
	case syntax.OpAnyCharNotNL:
		return place([]rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune})
	case syntax.OpAlternate:
		s = shapeOf(re.Sub[0])
		for _, sub := range re.Sub[1:] {
			s = s.or(shapeOf(sub))
		}
	case syntax.OpQuest:
		return shapeOf(re.Sub[0]).repeated(0, 1)
	case syntax.OpStar:
		return shapeOf(re.Sub[0]).repeated(0, -1)
	case syntax.OpPlus:
		return shapeOf(re.Sub[0]).repeated(1, -1)
	case syntax.OpRepeat:
		return shapeOf(re.Sub[0]).repeated(re.Min, re.Max)
	default: // a sequence, a group, or an anchor, which matches no character
		for _, sub := range re.Sub {
			s = s.then(shapeOf(sub))
		}
	}
	return s
}

func place(ranges []rune) shape {
	c := charactersOf(ranges)
	return shape{size: 1, live: 1, fan: 1, starts: 1, first: c, all: c}
}

// then returns the shape of a followed by b.
func (a shape) then(b shape) shape {
	s := shape{
		size: a.size + b.size, live: max(a.live, b.live), fan: max(a.fan, b.fan, a.goesOn+b.starts),
		starts: a.starts, goesOn: b.goesOn, first: a.first, more: b.more, all: a.all.with(b.all),
	}
	if a.mayBeEmpty {
		s.starts, s.first, s.mayBeEmpty = a.starts+b.starts, a.first.with(b.first), b.mayBeEmpty
	}
	if b.mayBeEmpty {
		s.goesOn, s.more = a.goesOn+b.goesOn, a.more.with(b.more)
	}
	// If one character can both lengthen a and start b, then b may have begun at any time, and be at any of its places.
	if a.more.meets(b.first) {
		s.live, s.more = a.live+b.size, s.all
	}
	return s
}

func (a shape) or(b shape) shape {
	s := shape{
		size: a.size + b.size, live: max(a.live, b.live), fan: max(a.fan, b.fan, a.starts+b.starts),
		starts: a.starts + b.starts, goesOn: max(a.goesOn, b.goesOn), mayBeEmpty: a.mayBeEmpty || b.mayBeEmpty,
		first: a.first.with(b.first), more: a.more.with(b.more), all: a.all.with(b.all),
	}
	if a.first.meets(b.first) {
		s.live, s.more = a.live+b.live, s.all
	}
	if s.mayBeEmpty {
		s.goesOn, s.more = max(s.goesOn, s.starts), s.more.with(s.first)
	}
	return s
}

// repeated returns the shape of least to most copies, where -1 is any number. Each optional copy holds the next.
func (a shape) repeated(least, most int) shape {
	s, copies := a, most
	if most < 0 {
		copies = least + 1
	}
	s.size = a.size * float64(copies)
	if most != 1 {
		s.fan = max(a.fan, a.goesOn+a.starts)
		if a.more.meets(a.first) {
			s.live, s.more = s.size, a.all
		}
	}
	if least != most {
		s.goesOn, s.more = a.goesOn+a.starts, s.more.with(a.first)
	}
	s.mayBeEmpty = a.mayBeEmpty || least == 0
	return s
}

// characters is a set in which some code points beyond ASCII share a slot. That can only raise a shape's counts.
type characters [16]uint64

const (
	ascii      = unicode.MaxASCII + 1
	otherSlots = 64*len(characters{}) - ascii
)

var beyondASCII = characters(slices.Concat([]uint64{0, 0}, slices.Repeat([]uint64{math.MaxUint64}, otherSlots/64)))

func charactersOf(ranges []rune) (c characters) {
	for pair := range slices.Chunk(ranges, 2) {
		first, last := int(pair[0]), int(pair[1])
		if last-max(first, ascii) >= otherSlots {
			c, last = c.with(beyondASCII), ascii-1
		}
		for r := first; r <= last; r++ {
			slot := r
			if r >= ascii {
				slot = ascii + r%otherSlots
			}
			c[slot/64] |= 1 << (slot % 64)
		}
	}
	return c
}

func (c characters) with(d characters) characters {
	for i := range c {
		c[i] |= d[i]
	}
	return c
}

func (c characters) meets(d characters) bool {
	for i := range c {
		if c[i]&d[i] != 0 {
			return true
		}
	}
	return false
}
