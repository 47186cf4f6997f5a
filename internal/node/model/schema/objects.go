package schema

import (
	"slices"
	"strconv"
	"strings"
)

// The rules for an object are a state machine, which follows all members of a union at once. Each name leads to one state,
// and so does each value of a tag. So llama.cpp has one way into each value, however deeply unions are nested.

const (
	// maxEarly bounds the further properties that may come before the last required one, in an object that invites them.
	// The prompt does not show an answer's schema, so only the grammar can lead a model to the names that it must write.
	maxEarly = 4
	// maxMovable bounds the required properties that may come early. Each doubles the states.
	maxMovable = 4
	// To keep a model from writing an optional property twice, any object may have freeStates. Larger ones share
	// maxRemembered ways from one state to the next, and the outer ones are served first.
	freeStates, maxRemembered = 64, 6000
)

// A memory says which of the optional properties that have come an object keeps from coming again.
type memory uint8

const (
	remembersNone memory = iota
	// remembersRun keeps those that have last come one after another, in the schema's order, which is how most models write them.
	remembersRun
	remembersAll
)

// memoryFor returns the best that is left for an object.
func (g *Grammar) memoryFor(required, optional int) memory {
	affords := func(states int) bool {
		if states <= freeStates {
			return true
		}
		if g.remembered+states*optional/2 > maxRemembered {
			return false
		}
		g.remembered += states * optional / 2
		return true
	}
	switch {
	case optional < 16 && affords((required+1)<<optional):
		return remembersAll
	case optional < 64 && affords((required+1)*optional*optional):
		return remembersRun
	}
	return remembersNone
}

// A notation says how an object's properties are written.
type notation struct {
	key string
	// comma stands between two properties, and end after the last. Each begins with its own white space.
	comma, end string
	// A name stands between before and after, and class spells one of its characters.
	before, after string
	class         func(ranges []rune) string
	// letters is the class of a name's characters, and anyName matches any row of them.
	letters []rune
	anyName string
	value   func([]*member) string
	// readsTags says that values are plain JSON, so that a listed one can pick a union's member.
	readsTags bool
}

func (g *Grammar) inJSON(space string) *notation {
	return &notation{
		key: space, comma: Row(space, `","`), end: Row(space, `"}"`), before: Row(space, quote), after: Row(quote, space, `":"`, space),
		class: g.classInJSON, letters: everyCharacter, anyName: g.anyCharacters(), value: g.value, readsTags: true,
	}
}

// A place is a member that the properties so far have met, and how many of its required ones have come.
type place struct {
	*member
	written int
}

func (p place) complete() bool { return p.written == len(p.required) }

// A state is what the properties so far mean for those that may follow.
type state struct {
	places []place
	begun  bool
	// seen holds the required properties that came ahead of their turn, and optional ones if the object remembers them. early counts further ones, up to maxEarly.
	remembers memory
	seen      []string
	early     int
}

// A scratch is reused from one state to the next. A chat with tools has thousands of moves, and its first token waits for them all.
type scratch struct {
	key    []byte
	seen   []string
	places []place
	moves  groups[move]
	byRest groups[string]
}

// stateKey names a kind of rule for a state. The result is valid until the scratch is next used for a key.
func (g *Grammar) stateKey(kind string, n *notation, s state) []byte {
	key := append(append(g.scratch.key[:0], kind...), n.key...)
	key = append(appendNumber(strconv.AppendBool(key, s.begun), int(s.remembers)), " ["...)
	for _, name := range s.seen {
		key = append(append(appendNumber(key, len(name)), ' '), name...)
	}
	key = appendNumber(append(key, ']'), s.early)
	for _, p := range s.places {
		key = appendNumber(appendNumber(key, p.id), p.written)
	}
	g.scratch.key = key
	return key
}

// properties matches all of an object that one of some members allows, after its opening.
func (g *Grammar) properties(n *notation, members []*member) string {
	var s state
	optional, required := 0, 0
	for _, m := range members {
		g.admitOrder(m)
		s.places = append(s.places, place{member: m})
		optional, required = max(optional, len(m.names)-len(m.required)), max(required, len(m.required))
	}
	return g.once(string(g.stateKey("properties ", n, s)), func() string {
		s.remembers = g.memoryFor(required, optional)
		return g.rest(n, s)
	})
}

// admitOrder lets each required property come early that does so in the app's start. The name may be another object's, so no order is taken away.
func (g *Grammar) admitOrder(m *member) {
	var latest uint
	for _, name := range m.required {
		turn := uint(slices.Index(g.begun, name)) // one that has not come is last
		if latest = max(latest, turn); turn < latest {
			if m.movable == nil {
				m.movable = map[string]bool{}
			}
			m.movable[name] = true
		}
	}
}

// rest matches the rest of an object, from a state on.
func (g *Grammar) rest(n *notation, s state) string {
	key := g.stateKey("object ", n, s)
	if name := g.names[string(key)]; name != "" {
		return name
	}
	s.places, s.seen = slices.Clone(s.places), slices.Clone(s.seen) // which may be the scratch's
	return g.newRest(string(key), n, s)
}

func (g *Grammar) newRest(key string, n *notation, s state) string {
	wider := func() string { return g.rest(n, state{places: []place{{member: g.anything}}, begun: s.begun}) }
	if len(s.places) == 1 && s.places[0].member == g.anything {
		wider = nil
	}
	return g.later(key, func() string {
		next := make([]string, 0, 2)
		if pairs := g.nextProperty(n, s); len(pairs) > 0 && s.begun {
			next = append(next, Row(n.comma, n.before, g.Either(pairs...)))
		} else if len(pairs) > 0 {
			next = append(next, Row(n.before, g.Either(pairs...)))
		}
		// llama.cpp aborts at a dead end, so an object that cannot go on ends, and fails its check.
		if len(next) == 0 || slices.ContainsFunc(s.places, place.complete) {
			next = append(next, n.end)
		}
		return strings.Join(next, "|")
	}, wider)
}

// A move is the place that a member gets to by a property, if its value is one of some.
type move struct {
	to              place
	values          []*member
	optional, ahead bool
}

// nextProperty returns the pieces that each match a property from its name on, and the rest of the object.
func (g *Grammar) nextProperty(n *notation, s state) (pieces []string) {
	named, further := g.moves(s)
	if g.crowded = g.crowded || len(named.keys) > maxBranches; g.crowded {
		return nil
	}
	// Optional properties that lead to the same state make one rule, which other states share.
	byRest := g.scratch.byRest.reset()
	for i, name := range named.keys {
		moves := named.all[i]
		if len(moves) == 0 || !g.spend(4*len(moves)+len(name)/8) {
			continue
		}
		next := g.noting(s, name, moves)
		if n.readsTags && isTag(moves) {
			pieces = append(pieces, Row(g.name(n, name), g.tag(n, next, moves)))
			continue
		}
		byRest.add(g.rest(n, g.after(next, moves)), g.pair(n, name, valuesOf(moves)))
	}
	if len(further) > 0 {
		s.early++
		var members []*member
		for _, p := range s.places {
			members = append(members, p.member)
		}
		start := g.once("other "+n.key+keyOf(members), func() string { return g.otherName(n, named.keys) })
		byRest.add(g.rest(n, g.after(s, further)), Row(start, n.after, n.value(valuesOf(further))))
	}
	pieces = slices.Grow(pieces, len(byRest.keys))
	for i, rest := range byRest.keys {
		pieces = append(pieces, Row(g.Either(byRest.all[i]...), rest))
	}
	return pieces
}

// name matches a property's name, up to its value.
func (g *Grammar) name(n *notation, name string) string {
	return g.once("name "+n.key+" "+name, func() string { return g.Either(Row(append(spellWord(name, n.class), n.after)...)) })
}

// pair matches a property's name and its value.
func (g *Grammar) pair(n *notation, name string, values []*member) string {
	g.scratch.key = append(append(appendKey(append(append(g.scratch.key[:0], "pair "...), n.key...), values), ':'), name...)
	if piece := g.names[string(g.scratch.key)]; piece != "" {
		return piece
	}
	return g.once(string(g.scratch.key), func() string { return Row(g.name(n, name), n.value(values)) })
}

// noting returns s with what it keeps in mind of a property that has come. That is valid until the next call.
func (g *Grammar) noting(s state, name string, moves []move) state {
	if !slices.ContainsFunc(moves, func(m move) bool { return m.ahead || m.optional && s.remembers != remembersNone }) {
		return s
	}
	s.seen = append(g.scratch.seen[:0], s.seen...)
	if m := moves[0]; s.remembers == remembersRun && m.optional {
		isRequired := func(other string) bool {
			return slices.ContainsFunc(s.places, func(p place) bool { return slices.Contains(p.required, other) })
		}
		optional := slices.DeleteFunc(slices.Clone(m.to.names), isRequired)
		if at := slices.Index(optional, name); at < 1 || !slices.Contains(s.seen, optional[at-1]) {
			s.seen = slices.DeleteFunc(s.seen, func(other string) bool { return !isRequired(other) })
		}
	}
	at, _ := slices.BinarySearch(s.seen, name)
	s.seen = slices.Insert(s.seen, at, name)
	g.scratch.seen = s.seen
	return s
}

// moves returns the moves for each name that a state's members know, and those for any other name. They are valid until the next call.
func (g *Grammar) moves(s state) (named *groups[move], further []move) {
	named = g.scratch.moves.reset()
	for _, p := range s.places {
		for _, name := range p.names {
			named.add(name)
		}
		if !g.spend(len(p.names)) {
			return named, nil
		}
	}
	for _, p := range s.places {
		names := p.names
		if !p.closed && (p.complete() || s.early < maxEarly && p.invitesFurther()) {
			if values := g.further(p.member); len(values) > 0 {
				names, further = named.keys, append(further, move{to: p, values: values})
			}
		}
		if !g.spend(len(names)) {
			break
		}
		for _, name := range names {
			known := p.named[name]
			if known == nil {
				known = new(property)
			}
			_, seen := slices.BinarySearch(s.seen, name)
			m := move{to: p, optional: !known.required && !seen}
			if !p.complete() && name == p.required[p.written] {
				m.to.written++
			} else if m.ahead = !seen && p.movable[name] && slices.Contains(p.required[p.written:], name); !m.optional && !m.ahead {
				continue
			}
			if known.values == nil {
				known.values = g.property(p.member, name)
			}
			if m.values = known.values; len(m.values) > 0 {
				named.add(name, m)
			}
		}
	}
	return named, further
}

// after returns the state that some moves lead to. It is valid until the next call.
func (g *Grammar) after(s state, moves []move) state {
	s.places, s.begun = g.scratch.places[:0], true
	for _, m := range moves {
		for !m.to.complete() && slices.Contains(s.seen, m.to.required[m.to.written]) {
			m.to.written++
		}
		s.places = append(s.places, m.to)
	}
	g.scratch.places = s.places
	if s.places = slices.Compact(s.places); all(s.places, place.complete) {
		s.early = 0
	}
	return s
}

func valuesOf(moves []move) []*member {
	if len(moves) == 1 {
		return moves[0].values
	}
	var lists [][]*member
	for _, m := range moves {
		lists = append(lists, m.values)
	}
	return union(lists...)
}

// isTag reports whether a property's value tells some members apart, because each lists the values that it allows.
func isTag(moves []move) bool {
	return len(moves) > 1 && all(valuesOf(moves), func(m *member) bool { return m.values != nil })
}

// tag matches a listed value, and the rest of the object for the members that list it.
func (g *Grammar) tag(n *notation, s state, moves []move) string {
	var listing groups[move]
	var values groups[any]
	for _, move := range moves {
		for _, m := range move.values {
			for _, value := range m.values {
				if !g.spend(1) {
					return Row()
				}
				key := g.valueKey(value)
				listing.add(key, move)
				values.add(key, value)
			}
		}
	}
	var rows [][]string
	for i, moves := range listing.all {
		rest := g.rest(n, g.after(s, moves))
		for _, row := range g.spellings(values.all[i][0]) {
			rows = append(rows, append(row, rest))
		}
	}
	return g.tree(rows)
}

// otherName matches any name but some.
func (g *Grammar) otherName(n *notation, names []string) string {
	if len(names) == 0 || !g.spend(len(names)) || g.tooHeavy() {
		return n.anyName
	}
	var rests groups[string]
	others, branches := n.letters, []string{Row()}
	for _, name := range names {
		if name == "" {
			branches = nil
		}
		for _, first := range name {
			rests.add(string(first), name[len(string(first)):])
			others = without(others, first, first)
			break
		}
	}
	for i, first := range rests.keys {
		branches = append(branches, Row(spellWord(first, n.class)[0], g.otherName(n, rests.all[i])))
	}
	rules := len(g.rules)
	name := g.Either(append(branches, Row(n.class(others), n.anyName))...)
	if len(g.rules) > rules {
		g.weight += nameWeight
	}
	return name
}
