package chat

import "slices"

// llama.cpp reads an "allOf" as one object, in which every direct member's properties are required, and only the last of each name counts.
// So it gets that object from the node. The object allows all that the "allOf" does, and perhaps more, which the answer's check catches.

// A merge is the object that an "allOf" and the schema around it describe.
type merge struct {
	names []string
	// schemas holds, for each name, those of which its value must meet one.
	schemas  map[string][]any
	required []any
	// choices are the members that a union within offers.
	choices []object
}

// mergeOf returns nil for a schema that is no such object, and for an "allOf" that only wraps one member.
func (c *schemaCheck) mergeOf(s object) *merge {
	if s["allOf"] == nil || c.wraps(s) ||
		slices.ContainsFunc([]string{"$ref", "anyOf", "oneOf", "const", "enum"}, func(keyword string) bool { return s[keyword] != nil }) {
		return nil
	}
	m := &merge{schemas: map[string][]any{}}
	var direct []object
	seen := map[uintptr]bool{}
	var collect func(v any, chosen bool)
	collect = func(v any, chosen bool) {
		part, ok := v.(object)
		if !ok || seen[identity(part)] {
			return
		}
		seen[identity(part)] = true
		if ref, ok := part["$ref"].(string); ok {
			collect(c.resolve(ref), chosen)
		}
		for _, keyword := range unionKeywords {
			members, _ := part[keyword].([]any)
			for _, member := range members {
				collect(member, chosen || keyword != "allOf")
			}
		}
		if chosen {
			m.choices = append(m.choices, part)
		} else {
			direct = append(direct, part)
		}
	}
	collect(s, false) // which puts s last
	c.steps += len(seen)

	// A later member narrows an earlier one's property. One that must hold anyway needs no choices.
	fixed := map[string]bool{}
	for i, part := range slices.Concat(direct, m.choices) {
		properties, _ := part["properties"].(object)
		c.steps += len(properties)
		for _, name := range c.keys[identity(properties)] {
			if m.schemas[name] == nil {
				m.names = append(m.names, name)
			}
			switch {
			case i < len(direct):
				m.schemas[name], fixed[name] = []any{properties[name]}, true
			case !fixed[name]:
				m.schemas[name] = append(m.schemas[name], properties[name])
			}
		}
	}
	for _, part := range direct {
		required, _ := part["required"].([]any)
		m.required, c.steps = append(m.required, required...), c.steps+len(required)
	}
	// The server passes over an "allOf" beside properties, and nothing is lost by that if it names none.
	if !slices.ContainsFunc(slices.Concat(direct[:len(direct)-1], m.choices), func(part object) bool { return len(children(part["properties"])) > 0 }) {
		return nil
	}
	return m
}

// wraps reports whether a schema says nothing but what the one member of its "allOf" does.
func (c *schemaCheck) wraps(s object) bool {
	return len(children(s["allOf"])) == 1 && !slices.ContainsFunc(c.keys[identity(s)], hiddenByUnion)
}
