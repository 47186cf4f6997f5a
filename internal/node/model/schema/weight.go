package schema

import (
	"regexp/syntax"
	"slices"
	"unicode"
)

// vLLM tries its vocabulary at each place in a grammar before the answer begins. Nothing stops that, not even a cancel, and other
// grammars wait meanwhile. So a grammar for vLLM has a weight, which estimates that work (journal/ranges-of-requests.md).

const (
	// maxWeight bounds what a grammar keeps exact. A unit takes about 0.3 ms with 49,152 tokens.
	maxWeight = 12 << 10
	// maxTuple is the longest row of items with schemas of their own that a grammar spells out.
	maxTuple = 1024
	// A rule weighs 1, and each letter of the names that an open object must tell from all others weighs nameWeight more.
	nameWeight = 8
)

const errHeavy = fault("the pattern or grammar has too many classes of letters for this model server: write a row of one class as a count, or use a JSON schema")

// tooHeavy reports whether all further rules must be the wider ones.
func (g *Grammar) tooHeavy() bool { return g.LeavesLengths && g.weight > maxWeight }

// classWeight follows the share of a vocabulary that a class's characters can spell. Most tokens are of small Latin letters.
func classWeight(ranges []rune) int {
	count := func(first, last rune) (n int) {
		for pair := range slices.Chunk(ranges, 2) {
			n += int(max(min(pair[1], last)-max(pair[0], first)+1, 0))
		}
		return n
	}
	return max(count('a', 'z')-1, 0) + count('A', 'Z')/13 + min(count(unicode.MaxASCII+1, unicode.MaxRune)/3, 10) + len(ranges)/32
}

// repeatedClass returns the class of a tree that repeats just one, or nil.
func repeatedClass(re *syntax.Regexp) []rune {
	if !isRepetition(re) {
		return nil
	}
	for re = re.Sub[0]; re.Op == syntax.OpConcat && len(re.Sub) == 1; {
		re = re.Sub[0]
	}
	return rangesOf(re)
}

// weightOf weighs a tree whose classes are spelled in place. vLLM writes out the count of a class, and compiles a repeated group once.
func weightOf(re *syntax.Regexp) int {
	if class := repeatedClass(re); class != nil {
		least, most := countsOf(re)
		return max(least+1, most) * classWeight(class)
	}
	weight := classWeight(rangesOf(re))
	for _, sub := range re.Sub {
		weight += weightOf(sub)
	}
	return weight
}

// lightened returns a tree that matches all that another does, and that vLLM can compile and follow in time. The check of the answer decides the rest.
// Counts of classes stay exact, from the first on, while they fit in room.
func lightened(re *syntax.Regexp, room *int) *syntax.Regexp {
	least, most := countsOf(re)
	anyNumber := &syntax.Regexp{Op: syntax.OpRepeat, Min: min(least, 1), Max: -1}
	switch {
	case repeatedClass(re) != nil && weightOf(re) <= *room:
		*room -= weightOf(re)
		return re
	// Most tokens would span two copies of such a group, and vLLM tries each of those at each step, while all its answers wait.
	case repeatedClass(re) != nil,
		isRepetition(re) && most != 1 && (hasAnyOf(re, ' ', ' ') || variesInLength(re.Sub[0])) && hasLetterAt(re, false) && hasLetterAt(re, true):
		anyNumber.Sub = []*syntax.Regexp{classOf(re)}
		return anyNumber
	}
	out := *re
	out.Sub = nil
	for _, sub := range re.Sub {
		out.Sub = append(out.Sub, lightened(sub, room))
	}
	return &out
}

// variesInLength reports whether a tree has a choice or an open count. Copies of it can then share out one word in many ways, and vLLM follows each.
func variesInLength(re *syntax.Regexp) bool {
	if least, most := countsOf(re); isRepetition(re) && least != most {
		return true
	}
	return re.Op == syntax.OpAlternate || slices.ContainsFunc(re.Sub, variesInLength)
}

// hasLetterAt reports whether a match can start, or end, in a class of many letters.
func hasLetterAt(re *syntax.Regexp, end bool) bool {
	const many = 8
	subs := slices.Clone(re.Sub)
	if end {
		slices.Reverse(subs)
	}
	for _, sub := range subs {
		if hasLetterAt(sub, end) {
			return true
		}
		if re.Op == syntax.OpConcat && !shapeOf(sub).mayBeEmpty {
			return false
		}
	}
	return classWeight(rangesOf(re)) >= many
}
