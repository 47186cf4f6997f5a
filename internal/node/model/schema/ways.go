package schema

import (
	"math"
	"regexp/syntax"
)

// llama.cpp keeps every place in a pattern or grammar that the answer so far could have reached. For each character it moves
// each place on to all that may follow, and compares every new one with the rest, while all answers wait. A row of n optional
// items thus takes n³ steps. This file bounds those steps from an expression's shape.

// maxWays is the limit on a pattern or grammar, as the server gets it. So many ways take its square in steps.
const maxWays = 4096

func checkWays(ways int) error {
	if ways > maxWays {
		return fault("a pattern or grammar can be matched in too many ways: write a row of optional items as one count, such as {0,100}, " +
			"and end each long repetition with a character that it cannot hold")
	}
	return nil
}

// expressionWays returns how many ways take as long as the expression does.
func expressionWays(re *syntax.Regexp) int {
	s := shapeOf(re)
	moves := max(s.moves, s.starts)
	steps := moves * min(moves, s.size)
	return int(min(max(math.Sqrt(steps), 1), maxWays+1))
}

// A shape describes an expression. Its counts are upper bounds, in places: one for each character or class, with counts written out.
type shape struct {
	size float64
	// live is how many places can have matched the same text, and ends at how many of those a match can end.
	live, ends float64
	// fan is how many places may follow one, and moves the sum of that over all that are live at once.
	// endMoves is that sum after a text that is a match.
	fan, moves, endMoves float64
	// starts is how many places may come first, and goesOn how many may follow a place at which a match can end.
	starts, goesOn float64
	mayBeEmpty     bool
	// first holds the characters that may start a match, more those that may lengthen one, and all those of every place.
	first, more, all characters
	// restarted is set for a repetition. It has the counts that hold if each copy may begin at any time.
	restarted *shape
}

func shapeOf(re *syntax.Regexp) shape {
	s := shape{mayBeEmpty: true}
	switch re.Op {
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			s = s.then(&syntax.Regexp{Op: syntax.OpCharClass, Rune: literalRanges(r, re.Flags)})
		}
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		c := charactersOf(rangesOf(re))
		return shape{size: 1, live: 1, ends: 1, starts: 1, first: c, all: c}
	case syntax.OpAlternate:
		return shapeOfAlternatives(re.Sub)
	case syntax.OpQuest, syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		return shapeOfRepetition(re)
	default: // a sequence, a group, or an anchor, which matches no character
		for _, sub := range re.Sub {
			s = s.then(sub)
		}
	}
	return s
}

// then returns the shape of a followed by next.
func (a shape) then(next *syntax.Regexp) shape {
	b := shapeOf(next)
	if a.size == 0 {
		return b
	}
	handOver := a.endMoves + a.ends*b.starts
	entries := max(a.moves, handOver)
	s := shape{
		size: a.size + b.size, live: max(a.live, b.live), ends: b.ends,
		fan: max(a.fan, b.fan, a.goesOn+b.starts), moves: max(entries, b.moves), endMoves: b.endMoves,
		starts: a.starts, goesOn: b.goesOn, first: a.first, more: b.more, all: a.all.with(b.all),
	}
	if a.mayBeEmpty {
		s.starts, s.first, s.mayBeEmpty = a.starts+b.starts, a.first.with(b.first), b.mayBeEmpty
	}
	endsEarly := 0.0
	if b.mayBeEmpty {
		endsEarly, s.ends, s.endMoves = a.ends, max(a.ends, b.ends), max(handOver, b.endMoves)
		s.goesOn, s.more = a.goesOn+b.goesOn, a.more.with(b.more)
	}
	// If one character can both lengthen a and start b, then b may have begun several times: at each such character that it has read.
	if a.more.meets(b.first) {
		if b.restarted != nil {
			b = *b.restarted
		} else {
			b = b.overlaid(mostOf(b.first, next))
		}
		s.live, s.ends, s.moves, s.more = a.live+b.live, endsEarly+b.ends, entries+b.moves, s.all
		s.endMoves = s.moves
	}
	return s
}

// overlaid returns the shape of an expression that is being matched from so many starts at once.
func (a shape) overlaid(times float64) shape {
	a.live = min(a.size, times*a.live)
	a.ends, a.moves = min(a.live, times*a.ends), min(a.live*a.fan, times*a.moves)
	a.endMoves = a.moves
	return a
}

func shapeOfAlternatives(list []*syntax.Regexp) (s shape) {
	// Most branches of a tree start with one character. Those are compared exactly, since sets of thousands always seem to meet.
	leads := map[rune]bool{}
	var others characters
	for _, sub := range list {
		b := shapeOf(sub)
		alike := s.first.meets(b.first)
		if sub.Op == syntax.OpConcat && len(sub.Sub) > 0 {
			sub = sub.Sub[0]
		}
		if sub.Op == syntax.OpCharClass && len(sub.Rune) == 2 && sub.Rune[0] == sub.Rune[1] {
			alike, leads[sub.Rune[0]] = leads[sub.Rune[0]] || others.meets(b.first), true
		} else {
			others = others.with(b.first)
		}
		s = s.or(b, alike)
	}
	return s
}

// or returns the shape of a or b. alike says that one character can start both.
func (a shape) or(b shape, alike bool) shape {
	s := shape{
		size: a.size + b.size, live: max(a.live, b.live), ends: max(a.ends, b.ends),
		fan: max(a.fan, b.fan), moves: max(a.moves, b.moves), endMoves: max(a.endMoves, b.endMoves),
		starts: a.starts + b.starts, goesOn: max(a.goesOn, b.goesOn), mayBeEmpty: a.mayBeEmpty || b.mayBeEmpty,
		first: a.first.with(b.first), more: a.more.with(b.more), all: a.all.with(b.all),
	}
	if alike {
		s.live, s.ends, s.moves, s.more = a.live+b.live, a.ends+b.ends, a.moves+b.moves, s.all
		s.endMoves = s.moves
	}
	if s.mayBeEmpty {
		s.goesOn, s.more = max(s.goesOn, s.starts), s.more.with(s.first)
	}
	return s
}

// shapeOfRepetition takes each optional copy to hold the next.
func shapeOfRepetition(re *syntax.Regexp) shape {
	a := shapeOf(re.Sub[0])
	least, most := countsOf(re)
	s, copies := a, most
	if most < 0 {
		copies = least + 1
	}
	s.size = a.size * float64(copies)
	if most != 1 {
		s.fan, s.endMoves = max(a.fan, a.goesOn+a.starts), a.endMoves+a.ends*a.starts
		s.moves = max(a.moves, s.endMoves)
	}
	restarted := s.overlaid(float64(copies) * mostOf(a.first, re.Sub[0]))
	if most != 1 && a.more.meets(a.first) {
		s = restarted
		s.more = a.all
	}
	s.restarted = &restarted
	if least != most {
		s.goesOn, s.more = a.goesOn+a.starts, s.more.with(a.first)
	}
	s.mayBeEmpty = a.mayBeEmpty || least == 0
	return s
}

// countsOf returns how often a repetition matches at least and at most, where -1 is any number.
func countsOf(re *syntax.Regexp) (least, most int) {
	switch re.Op {
	case syntax.OpQuest:
		return 0, 1
	case syntax.OpStar:
		return 0, -1
	case syntax.OpPlus:
		return 1, -1
	default:
		return re.Min, re.Max
	}
}

// mostOf bounds how many characters of a set one match can hold. The bound is only ever compared with sizes, so a vast one stands for any number.
func mostOf(set characters, re *syntax.Regexp) (count float64) {
	const vast = 1 << 40
	switch re.Op {
	case syntax.OpLiteral:
		return float64(len(re.Rune))
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		if set.meets(charactersOf(rangesOf(re))) {
			return 1
		}
	case syntax.OpAlternate:
		for _, sub := range re.Sub {
			count = max(count, mostOf(set, sub))
		}
	case syntax.OpQuest, syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		copies := float64(vast)
		if _, most := countsOf(re); most >= 0 {
			copies = float64(most)
		}
		return min(copies*mostOf(set, re.Sub[0]), vast)
	default:
		for _, sub := range re.Sub {
			count += mostOf(set, sub)
		}
	}
	return count
}
