package schema

import (
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/wire/chat"
)

const (
	// maxCount is under the count of repeats from which llama.cpp drops the whole grammar.
	maxCount = 1000
	// maxBranches bounds the names, or the characters of listed values, that may come next. Each may be written plainly or escaped.
	maxBranches = maxWays / 2
)

// Value matches the JSON of each value that a schema allows.
func (g *Grammar) Value(s chat.Schema) string { return Row(g.Space(), g.value(g.read(s)), g.End()) }

// value matches what any of some members allows.
func (g *Grammar) value(members []*member) string {
	if name := g.names["value"+keyOf(members)]; name != "" {
		return name
	}
	return g.newValue(members)
}

func (g *Grammar) newValue(members []*member) string {
	anything := []*member{g.anything}
	wider := func() string { return g.value(anything) }
	if len(members) == 0 || slices.Contains(members, g.anything) {
		members, wider = anything, nil
	}
	return g.later("value"+keyOf(members), func() string {
		var rows [][]string
		for _, m := range members {
			for _, value := range m.values {
				if g.spend(8) {
					rows = append(rows, g.spellings(value)...)
				}
			}
		}
		for _, kind := range []struct {
			types typeSet
			write func([]*member) string
		}{
			{nullType, func([]*member) string { return `"null"` }},
			{booleanType, func([]*member) string { return `("true"|"false")` }},
			{integerType | fractionType, g.number},
			{stringType, g.text},
			{arrayType, g.list},
			{objectType, g.object},
		} {
			if those := unlisted(members, kind.types); len(those) > 0 {
				rows = append(rows, []string{kind.write(those)})
			}
		}
		g.crowded = g.crowded || len(rows) == 0 // no value can meet the members, as the check of the answer will say
		return g.tree(rows)
	}, wider)
}

// unlisted returns the members that allow one of some types, and do not list their values.
func unlisted(members []*member, types typeSet) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.values != nil || m.types&types == 0 })
}

// spellings returns the rows of pieces that match a text, number, boolean or null.
func (g *Grammar) spellings(value any) [][]string {
	switch v := value.(type) {
	case string:
		g.spend(len(v))
		return [][]string{slices.Concat([]string{quote}, spellWord(v, g.classInJSON), []string{quote})}
	case numeral:
		return g.numberSpellings(v)
	case bool:
		return [][]string{{Literal(fmt.Sprint(v))}}
	default:
		return [][]string{{`"null"`}}
	}
}

// anySpace is for objects and lists that may hold anything, in which a model is never kept from what it prefers.
const anySpace = `[ \t\n\r]*`

func (g *Grammar) object(members []*member) string {
	if slices.ContainsFunc(members, func(m *member) bool {
		return len(m.names) == 0 && !m.closed && slices.Contains(g.further(m), g.anything)
	}) {
		return Row(`"{"`, g.properties(g.inJSON(anySpace), []*member{g.anything}))
	}
	return Row(`"{"`, g.properties(g.inJSON(g.Space()), members))
}

// list lets each item be what any of the members allows at its index.
func (g *Grammar) list(members []*member) string {
	least, most, tuple := maxCount, 0, 1
	for _, m := range members {
		from, to := m.counts("Items")
		if least = min(least, from); most >= 0 && (to < 0 || to > most) {
			most = to
		}
		for _, part := range m.parts {
			tuple = max(tuple, len(tupleOf(part)))
		}
	}
	itemsAt := func(index int) []*member {
		var lists [][]*member
		for _, m := range members {
			lists = append(lists, g.item(m, index))
		}
		return union(lists...)
	}
	space, rest := g.Space(), Row()
	if slices.Contains(members, g.anything) {
		space = anySpace
	}
	if most >= 0 {
		tuple = min(tuple, most)
		most -= tuple
	}
	if g.LeavesLengths && tuple > maxTuple {
		return g.list([]*member{g.anything})
	}
	if items := itemsAt(tuple); len(items) > 0 && most != 0 {
		rest = g.counted(Row(space, `","`, space, g.value(items)), max(least-tuple, 0), most)
	}
	for index := tuple - 1; index >= 0 && (index == 0 || g.spend(len(members))); index-- {
		items, comma := itemsAt(index), Row(space, `","`)
		if index == 0 {
			comma = ""
		}
		switch {
		case len(items) == 0:
			rest = Row()
		case index < least:
			rest = g.Either(Row(comma, space, g.value(items), rest))
		default:
			rest = g.Either(Row(comma, space, g.value(items), rest), Row())
		}
	}
	return Row(`"["`, rest, space, `"]"`)
}
