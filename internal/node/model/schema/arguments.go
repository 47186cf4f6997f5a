package schema

import (
	"slices"
	"strings"
	"sync"

	"larchmere.example/blindlot/internal/wire/chat"
)

// Parameters are what a tool's arguments may be.
type Parameters struct {
	g       *Grammar
	members []*member
	// validators has one for each tool of the name. Few calls need them, so they are compiled on first use.
	validators func() []*Validator
}

// Parameters reads a tool's schema. A tool with none takes any object.
func (g *Grammar) Parameters(s chat.Schema) Parameters {
	members := unlisted(g.read(s), objectType)
	if len(members) == 0 {
		members = []*member{g.anything}
	}
	for i, m := range members {
		// An empty "properties" is how apps say that a tool takes no arguments.
		if len(m.names) == 0 && !m.invitesFurther() && slices.ContainsFunc(m.parts, func(part object) bool { return part["properties"] != nil }) {
			g.count++
			members[i] = &member{id: g.count, types: objectType, closed: true}
		}
	}
	return Parameters{g, members, sync.OnceValue(func() []*Validator { return []*Validator{g.lenient.compileLeniently(s)} })}
}

// Names returns the names that the schema gives to arguments.
func (p Parameters) Names() (names []string) {
	for _, m := range p.members {
		names = append(names, m.names...)
	}
	return names
}

// Or returns what the arguments of either of two tools with one name may be. The other may be zero.
func (p Parameters) Or(other Parameters) Parameters {
	if other.g == nil {
		return p
	}
	return Parameters{p.g, union(p.members, other.members), func() []*Validator { return slices.Concat(p.validators(), other.validators()) }}
}

// JSON matches the arguments as one object.
func (p Parameters) JSON() string {
	g := p.g
	return g.later("arguments"+keyOf(p.members), func() string { return g.object(p.members) }, func() string { return g.object([]*member{g.anything}) })
}

// Tags are what a chat template writes around each argument, if it writes texts as they are, and only other values as JSON.
type Tags struct {
	// An argument is BeforeName, its name, AfterName, its value and AfterValue. Each of the three is more than white space.
	BeforeName, AfterName, AfterValue string
	// End is the mark that follows the last argument.
	End string
	// Words holds the JSON for the template's own spellings of null, true and false, such as None.
	Words map[string]string
}

// Tagged matches the arguments, each between its tags. A value that may be a text is left to the check of the answer.
func (p Parameters) Tagged(tags *Tags) string {
	g := p.g
	nameEnd, valueEnd := strings.TrimRight(tags.AfterName, " \n"), strings.TrimSpace(tags.AfterValue)
	stop := []rune(strings.TrimSpace(nameEnd))[0]
	letters := without(everyCharacter, 0, ' '-1, stop, stop)
	return g.properties(&notation{
		key: "tags", end: Row(), before: g.Marks(" " + tags.BeforeName), after: g.Marks(nameEnd),
		class: spellClass, letters: letters, anyName: spellClass(letters) + "*",
		value: func(members []*member) string {
			if typesOf(members)&stringType != 0 {
				// A text may go on after its closing tag. To end it there by force would cut one that quotes the tag.
				return g.Through(valueEnd, Row(), false, whiteSpace.ReplaceAllString(tags.BeforeName, ""), whiteSpace.ReplaceAllString(tags.End, ""))
			}
			spellings := []string{g.value(members)}
			for word, value := range tags.Words {
				if g.allows(members, value) {
					spellings = append(spellings, Literal(word))
				}
			}
			slices.Sort(spellings)
			return Row(g.Space(), g.Either(spellings...), g.Space(), Literal(valueEnd))
		},
	}, p.members)
}

func typesOf(members []*member) (types typeSet) {
	for _, m := range members {
		types |= m.types
	}
	return types
}

// allows reports whether some JSON is of a member's type, and among its values if it lists them.
func (r *reader) allows(members []*member, text string) bool {
	value, err := decode([]byte(text))
	kind, key := typeOf(value), r.valueKey(value)
	return err == nil && slices.ContainsFunc(members, func(m *member) bool {
		return m.types&kind != 0 && (m.values == nil || slices.ContainsFunc(m.values, func(v any) bool { return r.valueKey(v) == key }))
	})
}
