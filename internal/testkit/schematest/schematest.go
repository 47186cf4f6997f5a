// Package schematest makes JSON Schemas and values for seeded tests.
package schematest

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
)

var scalars = []string{
	`null`, `true`, `false`, `0`, `-0`, `1`, `1.0`, `2`, `3`, `-1`, `0.3`, `0.1`, `2.5`, `25e-1`, `9007199254740992`, `9007199254740993`,
	`""`, `"a"`, `"b"`, `"ab"`, `"1"`, `"é😀"`, `"2028-02-29"`, `"2027-02-29"`, `"08:30:00Z"`, `"08:30:00"`, `"2027-01-08T08:30:00+01:00"`, `"P1D"`, `"PT"`,
	`"a@b.example"`, `"https://a.example/b"`, `"192.0.2.1"`, `"2001:db8::1"`, `"123e4567-e89b-42d3-a456-426614174000"`,
}

// A Generator makes schemas and values from few enough parts that they often meet.
type Generator struct {
	*rand.Rand
	Draft7 bool
	Used   map[string]bool // keywords
}

func (g Generator) list(least, most int, item func() string) string {
	var items []string
	for range least + g.IntN(most-least+1) {
		items = append(items, item())
	}
	return "[" + strings.Join(items, ",") + "]"
}

func (g Generator) object(value func() string, names ...string) string {
	var members fields
	for _, i := range g.Perm(len(names))[:g.IntN(len(names)+1)] {
		members = append(members, field{names[i], value()})
	}
	return members.String()
}

// Value returns some JSON.
func (g Generator) Value(depth int) string {
	part := func() string { return g.Value(depth - 1) }
	switch kind := g.IntN(4); {
	case depth > 0 && kind == 0:
		return g.list(0, 4, part)
	case depth > 0 && kind == 1:
		return g.object(part, "a", "b", "ab")
	case kind == 2:
		return g.pick(`1`, `1.0`, `2`, `"a"`)
	default:
		return g.pick(scalars...)
	}
}

// Schema mixes the keywords of the standard at random.
func (g Generator) Schema(depth int) string { return g.schema(depth, false) }

// schema refers to the root only within a part of the value, so that no reference is circular.
func (g Generator) schema(depth int, inPart bool) string {
	if depth == 0 {
		return g.pick(`true`, `false`, `{}`, `{"type":"integer"}`, `{"type":"string"}`, `{"const":1}`, `{"required":["b"]}`)
	}
	same := func() string { return g.schema(depth-1, inPart) }
	part := func() string { return g.schema(depth-1, true) }
	among := func(texts ...string) func() string { return func() string { return g.pick(texts...) } }
	names := among(`[]`, `["a"]`, `["b"]`, `["a","ab"]`)
	named := func(value func() string) func() string { return func() string { return g.object(value, "a", "b") } }
	members := func() string { return g.list(1, 3, same) }
	count, bound := among("0", "1", "2", "2.0", "3"), among("0", "1", "2.5", "0.3", "9007199254740992")
	type choice struct {
		keywords string
		value    func() string
	}
	choices := []choice{
		{"type", among(`"null"`, `"boolean"`, `"integer"`, `"number"`, `"string"`, `"array"`, `"object"`, `["integer","array"]`, `["object","string"]`)},
		{"const", func() string { return g.Value(1) }},
		{"enum", among(`[1,"a",null]`, `[2.50,[1.0],{}]`, `[0,{"a":1},"1",true]`)},
		{"format", among(`"date"`, `"time"`, `"date-time"`, `"duration"`, `"email"`, `"uuid"`, `"ipv4"`, `"ipv6"`, `"hostname"`, `"uri"`)},
		{"pattern", among(`"^a"`, `"b$"`, `"^.{2}$"`, `"^[^\\d]"`)},
		{"minimum maximum exclusiveMinimum exclusiveMaximum", bound},
		{"multipleOf", among("0.1", "2", "0.5")},
		{"minLength maxLength minItems maxItems minProperties maxProperties", count},
		{"uniqueItems", among("true", "false")},
		{"required", names},
		{"allOf anyOf oneOf", members},
		{"not if then else", same},
		{"items contains additionalProperties propertyNames", part},
		{"properties", named(part)},
		{"patternProperties", func() string { return g.object(part, "^a", "b$") }},
	}
	if g.Draft7 {
		choices = append(choices,
			choice{"items", func() string { return g.list(1, 2, part) }}, choice{"additionalItems", part},
			choice{"dependencies", named(func() string { return g.pick(names(), same()) })})
	} else {
		choices = append(choices,
			choice{"prefixItems", func() string { return g.list(1, 2, part) }}, choice{"minContains maxContains", count},
			choice{"dependentRequired", named(names)}, choice{"dependentSchemas", named(same)})
		if inPart { // in draft 7 a reference hides its neighbours, which the node checks all the same
			choices = append(choices, choice{"$ref", among(`"#"`)})
		}
	}
	var s fields
	if g.Draft7 && g.IntN(4) == 0 { // chance alone seldom brings these two together
		s = fields{{"items", g.list(1, 2, part)}, {"additionalItems", part()}}
	}
	for range 1 + g.IntN(4) {
		c := choices[g.IntN(len(choices))]
		for keyword := range strings.FieldsSeq(c.keywords) {
			if g.IntN(2) == 0 && !slices.ContainsFunc(s, func(f field) bool { return f.name == keyword }) {
				s, g.Used[keyword] = append(s, field{keyword, c.value()}), true
			}
		}
	}
	return s.String()
}

func (g Generator) pick(texts ...string) string { return texts[g.IntN(len(texts))] }

// fields are the members of a JSON object.
type fields []field

type field struct{ name, json string }

func (all fields) String() string {
	var members []string
	for _, f := range all {
		name, _ := json.Marshal(f.name) // a string always can be
		members = append(members, string(name)+":"+f.json)
	}
	return "{" + strings.Join(members, ",") + "}"
}
