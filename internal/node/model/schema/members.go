package schema

import (
	"maps"
	"slices"
	"strconv"

	"larchmere.example/blindlot/internal/wire/chat"
)

const (
	// maxReadingSteps bounds the work on all of a request's schemas, and so the size of its grammar, to about 4 MiB.
	maxReadingSteps = 1 << 21
	// maxProduct bounds the members that unions beside each other come to. A union that would give more is left to the check of the answer.
	maxProduct = 64
)

// A reader resolves the references and unions of schemas into members. It passes over a keyword with the wrong kind of value,
// which a tool that is not strict may have.
type reader struct {
	// top is the whole schema that was read last, and root the one that references now point into.
	top, root object
	// keys holds the order of each object's names. made keeps every object that has a key here, so that no identity is used again.
	keys map[uintptr][]string
	made []any
	// known holds the members of each list of schemas, and of each set of parts.
	known map[string][]*member
	// unions holds the schema of each part's further properties, if it has patterns for them.
	unions   map[uintptr]object
	anything *member

	count, steps, depth int
}

// A member is one alternative for a value: a set of schemas that must all hold, apart from their references and unions.
type member struct {
	id    int
	root  object
	parts []object
	types typeSet
	// values holds the texts, numbers, booleans and nulls that the member allows, if it lists them.
	values []any
	// names are the properties that the member names, of which required must come, in that order.
	names, required []string
	// named holds what is known of each of those names.
	named map[string]*property
	// movable holds the required names that may also come early. Each starts like an optional one, which the model would be forced into.
	movable map[string]bool
	// closed says that the model may write only the named properties.
	closed bool
}

// A property is one that a member names.
type property struct {
	required bool
	// values is nil until the first state of the member's object has asked for them.
	values []*member
}

type typeSet uint8

const (
	nullType typeSet = 1 << iota
	booleanType
	integerType
	fractionType
	stringType
	arrayType
	objectType
	anyType = objectType<<1 - 1
)

var typeNames = map[string]typeSet{
	"null": nullType, "boolean": booleanType, "integer": integerType, "number": integerType | fractionType,
	"string": stringType, "array": arrayType, "object": objectType,
}

func typeOf(value any) typeSet {
	for _, name := range []string{"string", "null", "boolean", "array", "object", "integer"} {
		if types[name](new(Validation), value) {
			return typeNames[name]
		}
	}
	return fractionType
}

var onlyNull = object{"type": "null"}

func newReader() reader {
	return reader{keys: map[uintptr][]string{}, known: map[string][]*member{}, unions: map[uintptr]object{}, anything: &member{types: anyType}}
}

// read returns the members of a whole schema. A missing one allows any value.
func (r *reader) read(s chat.Schema) []*member {
	d, err := readDocument(s)
	if err != nil {
		return []*member{r.anything}
	}
	return r.membersOf(d)
}

func (r *reader) membersOf(d document) []*member {
	maps.Copy(r.keys, d.keys)
	r.top, r.made = d.root, append(r.made, d.root)
	return r.members(d.root, d.root)
}

// spend counts work, and reports whether there is room for more.
func (r *reader) spend(steps int) bool {
	r.steps += steps
	return r.steps <= maxReadingSteps
}

// members returns the alternatives for a value that must meet all of some schemas within a root. There are none if no value can.
func (r *reader) members(root object, schemas ...any) []*member {
	key := append(make([]byte, 0, 64), "all"...)
	for _, schema := range schemas {
		if s, _ := schema.(object); len(s) > 0 {
			key = strconv.AppendUint(append(key, ' '), uint64(identity(s)), 16)
		} else if schema == false {
			return nil
		}
	}
	if list, known := r.known[string(key)]; known {
		r.spend(len(schemas) + len(list))
		return list
	}
	r.root = root
	var list []*member
	for _, parts := range r.choicesOfAll(schemas, 1) {
		list = append(list, r.membersOfParts(root, parts)...)
	}
	if !r.spend(1) {
		return []*member{r.anything}
	}
	r.known[string(key)] = union(list)
	return r.known[string(key)]
}

// union returns each of some members once, in a fixed order.
func union(lists ...[]*member) []*member {
	joined := slices.Concat(lists...)
	slices.SortFunc(joined, func(a, b *member) int { return a.id - b.id })
	return slices.Compact(joined)
}

func keyOf(members []*member) string { return string(appendKey(nil, members)) }

func appendKey(key []byte, members []*member) []byte {
	for _, m := range members {
		key = appendNumber(key, m.id)
	}
	return key
}

func appendNumber(key []byte, n int) []byte { return strconv.AppendInt(append(key, ' '), int64(n), 10) }

// choices returns the sets of parts, in the app's order, of which a value must meet all of one.
// beside is how many sets they will each be joined with.
func (r *reader) choices(schema any, beside int) [][]object {
	s, _ := schema.(object)
	choices, own := [][]object{nil}, [][]object{{s}}
	if schema == false {
		return nil
	} else if len(s) == 0 || !r.spend(4+len(s)) {
		return choices
	}
	// A schema that only leads to others is no part, so that all references to one definition come to the same members.
	if all(r.keys[identity(s)], func(name string) bool {
		return keywords[name] == nil || name == "$ref" || slices.Contains(unionKeywords, name)
	}) {
		own = choices
	}
	for _, keyword := range r.keys[identity(s)] {
		list, _ := s[keyword].([]any)
		switch ref, isText := s[keyword].(string); {
		case keyword == "properties":
			choices, own = r.cross(choices, own), [][]object{nil}
		case keyword == "allOf":
			choices = r.cross(choices, r.choicesOfAll(list, beside*len(choices)))
		case keyword == "$ref" && isText:
			choices = r.cross(choices, r.choices(resolve(r.root, ref), beside*len(choices)))
		case keyword != "anyOf" && keyword != "oneOf", len(list) == 0:
		case beside*len(choices) == 1 || len(list) == 1 || beside*len(choices)*len(list) <= maxProduct:
			var either [][]object
			for _, member := range list {
				either = append(either, r.choices(member, beside*len(choices))...)
			}
			choices = r.cross(choices, either)
		default: // like a condition, it only names properties
			choices = r.cross(choices, [][]object{{r.keep(object{"then": r.keep(object{keyword: list})})}})
		}
	}
	if choices = r.cross(choices, own); s["nullable"] == true {
		choices = append(choices, []object{onlyNull})
	}
	return choices
}

func (r *reader) choicesOfAll(schemas []any, beside int) [][]object {
	choices := [][]object{nil}
	for _, schema := range schemas {
		choices = r.cross(choices, r.choices(schema, beside*len(choices)))
	}
	return choices
}

// cross joins each of some sets of parts with each of some others.
func (r *reader) cross(some, others [][]object) (joined [][]object) {
	for _, first := range some {
		for _, second := range others {
			if !r.spend(1 + len(first)*(1+len(second))/8) {
				return nil
			}
			parts := slices.Clone(first)
			for _, part := range second {
				if !slices.ContainsFunc(first, func(known object) bool { return identity(known) == identity(part) }) {
					parts = append(parts, part)
				}
			}
			joined = append(joined, parts)
		}
	}
	return joined
}

// membersOfParts returns one member, or none if the parts contradict each other. Each object or list in an "enum" is a further member.
func (r *reader) membersOfParts(root object, parts []object) (members []*member) {
	key := append(make([]byte, 0, 64), "parts"...)
	for _, part := range parts {
		key = strconv.AppendUint(append(key, ' '), uint64(identity(part)), 16)
	}
	if known, ok := r.known[string(key)]; ok {
		return known
	} else if len(parts) == 0 || !r.spend(16+len(parts)) {
		return []*member{r.anything}
	}
	defer func() { r.known[string(key)] = members }()
	r.count++
	m := &member{id: r.count, root: root, parts: parts, types: typesIn(parts)}
	if values, listed := r.valuesIn(parts); listed {
		// A careless tool lists values of another type than it names. Then the list is what it means.
		if fitting := slices.DeleteFunc(slices.Clone(values), func(v any) bool { return typeOf(v)&m.types == 0 }); len(fitting) > 0 || len(parts) > 1 {
			values = fitting
		}
		m.types = 0
		for _, v := range values {
			if isList(v) || is[object](v) {
				members = append(members, r.members(root, r.schemaOf(v))...)
			} else {
				m.values, m.types = append(m.values, v), m.types|typeOf(v)
			}
		}
	}
	r.known[string(key)] = []*member{m} // for a property that leads back here
	if m.types&objectType != 0 && !r.readProperties(m) {
		m.types &^= objectType
	}
	if m.types != 0 {
		members = append(members, m)
	}
	return members
}

// typesIn returns the types that all parts allow. A name that is no type's allows any.
func typesIn(parts []object) typeSet {
	allowed := anyType
	for _, part := range parts {
		names, _ := part["type"].([]any)
		if len(names) == 0 {
			names = []any{part["type"]}
		}
		var named typeSet
		for _, name := range names {
			text, _ := name.(string)
			if named |= typeNames[text]; typeNames[text] == 0 {
				named = anyType
			}
		}
		allowed &= named
	}
	return allowed
}

// valuesIn returns the values that all parts allow, and whether any lists some.
func (r *reader) valuesIn(parts []object) (values []any, listed bool) {
	keep := func(list []any) {
		allowed := map[string]bool{}
		for _, v := range list {
			allowed[r.valueKey(v)] = true
		}
		if !listed {
			values, listed = slices.Clone(list), true
			return
		}
		values = slices.DeleteFunc(values, func(v any) bool { return !allowed[r.valueKey(v)] })
	}
	for _, part := range parts {
		if constant, ok := part["const"]; ok {
			keep([]any{constant})
		}
		if list, ok := part["enum"].([]any); ok {
			keep(list)
		}
	}
	return values, listed
}

// valueKey returns the same text for values that are equal.
func (r *reader) valueKey(value any) string {
	var run Validation
	key := run.key(nil, value)
	r.spend(run.steps)
	return string(key)
}

// schemaOf returns a schema that allows just one value.
func (r *reader) schemaOf(value any) object {
	switch v := value.(type) {
	case []any:
		var items []any
		for _, item := range v {
			items = append(items, r.schemaOf(item))
		}
		return r.keep(object{"type": "array", "prefixItems": items, "items": false, "minItems": numeral(strconv.Itoa(len(v)))})
	case object:
		properties, required := r.copyOf(v), []any{}
		for _, name := range r.keys[identity(v)] {
			properties[name], required = r.schemaOf(v[name]), append(required, name)
		}
		return r.keep(object{"type": "object", "properties": properties, "required": required, "additionalProperties": false})
	default:
		return r.keep(object{"const": v})
	}
}

// keep takes in a schema that the reader has made.
func (r *reader) keep(s object) object {
	r.spend(16)
	r.keys[identity(s)], r.made = slices.Sorted(maps.Keys(s)), append(r.made, s)
	return s
}

// counts returns the least and the most characters or items that a member allows, as far as a grammar can count. -1 is any number.
func (m *member) counts(of string) (least, most int) {
	most = maxCount + 1
	for _, part := range m.parts {
		least, most = max(least, int(numberIn(part, "min"+of, 0))), min(most, int(numberIn(part, "max"+of, maxCount+1)))
	}
	if most > maxCount || most < least {
		most = -1
	}
	return min(least, maxCount), most
}

func isList(v any) bool { return is[[]any](v) }
