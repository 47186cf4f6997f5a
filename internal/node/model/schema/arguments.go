package schema

import (
	"cmp"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// Parameters are what a tool's arguments may be.
type Parameters struct {
	g       *Grammar
	members []*member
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
	return Parameters{g, members}
}

// Names returns the names that the schema gives to arguments.
func (p Parameters) Names() (names []string) {
	for _, m := range p.members {
		names = append(names, m.names...)
	}
	return names
}

// After returns what the other arguments may be once one has a value, such as a union's tag.
func (p Parameters) After(name, value string) Parameters {
	if len(p.members) == 1 {
		return p
	}
	if left := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return !p.g.allows(p.g.property(m, name), value) }); len(left) > 0 {
		p.members = left
	}
	return p
}

// Or returns what the arguments of either of two tools with one name may be. The other may be zero.
func (p Parameters) Or(other Parameters) Parameters {
	return Parameters{p.g, union(p.members, other.members)}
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
				return g.Through(valueEnd, Row(), false)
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

// An Argument is what may stand between one name's tags.
type Argument Parameters

// Argument returns what a name's value may be. It fails if the schema has taken too much work to tell.
func (p Parameters) Argument(name string) (Argument, error) {
	var lists [][]*member
	for _, m := range p.members {
		// A member that does not know the name would allow it any value, and so make a number of a text that another member asks for.
		if slices.Contains(m.names, name) {
			lists = append(lists, p.g.property(m, name))
		}
	}
	if len(lists) == 0 {
		for _, m := range p.members {
			lists = append(lists, p.g.further(m))
		}
	}
	if !p.g.spend(len(p.members)) {
		return Argument{}, errTooCostly
	}
	return Argument{p.g, union(lists...)}, nil
}

// IsText reports whether the argument can only be a text.
func (a Argument) IsText() bool { return typesOf(a.members) == stringType }

// Value returns the JSON of what a model wrote between the argument's tags, unless that is a text.
// Tags spell null and "null" alike, so whatever reads as another value that the schema allows is taken for that.
func (a Argument) Value(written string, tags *Tags) (string, bool) {
	if typesOf(a.members)&stringType == 0 {
		written = strings.TrimSpace(written)
		return cmp.Or(tags.Words[written], written), true
	}
	value := cmp.Or(tags.Words[written], written)
	listed := slices.ContainsFunc(a.members, func(m *member) bool { return slices.Contains(m.values, any(written)) })
	return value, !listed && value == strings.TrimSpace(value) && !strings.HasPrefix(value, `"`) && a.g.allows(a.members, value)
}
