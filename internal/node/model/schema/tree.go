package schema

import (
	"regexp/syntax"
	"slices"
)

// llama.cpp follows each of a list's words by itself, so that 5,000 codes with a common start are 5,000 ways.
// In a tree whose branches part where the words do, they are one.

// maxTreeDepth bounds how often branches part, since the server reads nested groups by recursion.
const maxTreeDepth = 48

// asTree returns an expression that matches the same texts, and in which alternatives that start alike share that start.
func asTree(re *syntax.Regexp) *syntax.Regexp { return branch([][]*syntax.Regexp{itemsOf(nil, re)}, 0) }

// itemsOf appends what an expression matches in a row: classes of characters, repetitions and lists of alternatives.
func itemsOf(items []*syntax.Regexp, re *syntax.Regexp) []*syntax.Regexp {
	switch re.Op {
	case syntax.OpConcat, syntax.OpCapture:
		for _, sub := range re.Sub {
			items = itemsOf(items, sub)
		}
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			items = append(items, &syntax.Regexp{Op: syntax.OpCharClass, Rune: literalRanges(r, re.Flags)})
		}
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText, syntax.OpBeginLine, syntax.OpEndLine, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
	default:
		items = append(items, re)
	}
	return items
}

// branch returns the tree that matches any of some rows of items.
func branch(rows [][]*syntax.Regexp, depth int) *syntax.Regexp {
	tree := &syntax.Regexp{Op: syntax.OpAlternate}
	for _, alike := range byStart(opened(nil, rows), depth < maxTreeDepth) {
		row := &syntax.Regexp{Op: syntax.OpConcat}
		shared := sharedStart(alike)
		for _, item := range alike[0][:shared] {
			row.Sub = append(row.Sub, treeWithin(item, depth+1))
		}
		for i := range alike {
			alike[i] = alike[i][shared:]
		}
		if slices.ContainsFunc(alike, func(rest []*syntax.Regexp) bool { return len(rest) > 0 }) {
			row.Sub = append(row.Sub, branch(alike, depth+1))
		}
		tree.Sub = append(tree.Sub, row)
	}
	if len(tree.Sub) == 1 {
		return tree.Sub[0]
	}
	return tree
}

// opened appends rows, with the alternatives of one that is nothing but a list in its place.
func opened(out, rows [][]*syntax.Regexp) [][]*syntax.Regexp {
	for _, row := range rows {
		if len(row) != 1 || row[0].Op != syntax.OpAlternate {
			out = append(out, row)
			continue
		}
		for _, sub := range row[0].Sub {
			out = opened(out, [][]*syntax.Regexp{itemsOf(nil, sub)})
		}
	}
	return out
}

// byStart groups the rows that are empty and, if join is set, those that start with the same class. Every other row is a group.
func byStart(rows [][]*syntax.Regexp, join bool) (groups [][][]*syntax.Regexp) {
	places := map[string]int{}
	for _, row := range rows {
		start := ""
		if len(row) > 0 && (!join || row[0].Op != syntax.OpCharClass) {
			groups = append(groups, [][]*syntax.Regexp{row})
			continue
		} else if len(row) > 0 {
			start = spellClass(row[0].Rune)
		}
		if _, known := places[start]; !known {
			places[start], groups = len(groups), append(groups, nil)
		}
		groups[places[start]] = append(groups[places[start]], row)
	}
	return groups
}

// sharedStart returns how many items all rows start with.
func sharedStart(rows [][]*syntax.Regexp) int {
	shared := len(rows[0])
	for _, row := range rows[1:] {
		count := 0
		for count < min(shared, len(row)) && row[count].Equal(rows[0][count]) {
			count++
		}
		shared = count
	}
	return shared
}

// treeWithin makes a tree of what an item repeats or lists.
func treeWithin(item *syntax.Regexp, depth int) *syntax.Regexp {
	switch {
	case len(item.Sub) == 0:
		return item
	case item.Op == syntax.OpAlternate:
		return branch([][]*syntax.Regexp{{item}}, depth)
	default:
		repetition := *item
		repetition.Sub = []*syntax.Regexp{branch([][]*syntax.Regexp{itemsOf(nil, item.Sub[0])}, depth)}
		return &repetition
	}
}
