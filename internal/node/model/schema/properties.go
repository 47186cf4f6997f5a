package schema

import (
	"slices"
)

// readProperties finds the properties that a member names, and reports whether each required one can have a value.
func (r *reader) readProperties(m *member) bool {
	var names groups[bool] // each time that it is required
	for i, part := range append(slices.Clone(m.parts), r.conditionsOf(m)...) {
		properties, _ := part["properties"].(object)
		for _, name := range r.keys[identity(properties)] {
			names.add(name)
		}
		if r.spend(len(properties)); i >= len(m.parts) {
			for _, name := range r.texts(part["required"]) {
				names.add(name)
			}
		}
		for _, keyword := range dependencyKeywords {
			dependent, _ := part[keyword].(object)
			for _, name := range r.keys[identity(dependent)] {
				for _, name := range append(r.texts(dependent[name]), name) {
					names.add(name)
				}
			}
		}
	}
	for _, part := range m.parts {
		for _, name := range r.texts(part["required"]) {
			names.add(name, true)
		}
	}
	m.names, m.named = names.keys, make(map[string]*property, len(names.keys))
	const start = 3 // bytes, or about a short token
	optional := map[string]bool{}
	for i, name := range m.names {
		if m.named[name] = (&property{required: len(names.all[i]) > 0}); m.named[name].required {
			m.required = append(m.required, name)
			continue
		}
		for end := range min(len(name), start) {
			optional[name[:end+1]] = true
		}
	}
	m.movable = map[string]bool{}
	for _, name := range m.required {
		if len(m.movable) < maxMovable && optional[name[:min(len(name), start)]] {
			m.movable[name] = true
		}
	}
	// By the standard such an object is open. But most apps mean just their own properties, and a small model that may add more never stops.
	m.closed = !m.invitesFurther() && slices.ContainsFunc(m.parts, func(part object) bool { own, _ := part["properties"].(object); return len(own) > 0 })
	r.depth++
	defer func() { r.depth-- }()
	return r.depth > maxSchemaDepth || all(m.required, func(name string) bool { return len(r.property(m, name)) > 0 })
}

var dependencyKeywords = []string{"dependentRequired", "dependentSchemas", "dependencies"}

// texts returns the texts in a list.
func (r *reader) texts(list any) (texts []string) {
	items, _ := list.([]any)
	r.spend(1 + len(items))
	for _, item := range items {
		if text, ok := item.(string); ok {
			texts = append(texts, text)
		}
	}
	return texts
}

// conditionsOf returns the other schemas that may hold for a member's value. The grammar leaves them to the check of the answer,
// and only lets the model write the properties that they name.
func (r *reader) conditionsOf(m *member) []object {
	found, seen := slices.Clone(m.parts), map[uintptr]bool{}
	for _, part := range found {
		seen[identity(part)] = true
	}
	for i := 0; i < len(found) && r.spend(8); i++ {
		s := found[i]
		next := []any{s["if"], s["then"], s["else"]}
		for _, keyword := range dependencyKeywords {
			dependent, _ := s[keyword].(object)
			for _, name := range r.keys[identity(dependent)] {
				next = append(next, dependent[name])
			}
		}
		if ref, _ := s["$ref"].(string); i >= len(m.parts) { // the parts' own references and unions have been opened
			next = slices.Concat(next, []any{resolve(m.root, ref)}, children(s["allOf"]), children(s["anyOf"]), children(s["oneOf"]))
		}
		for _, schema := range next {
			if s, _ := schema.(object); r.spend(1) && s != nil && !seen[identity(s)] {
				found, seen[identity(s)] = append(found, s), true
			}
		}
	}
	return found[len(m.parts):]
}

// property returns the alternatives for the value of one of a member's properties.
func (r *reader) property(m *member, name string) []*member {
	return r.within(m, func(part object) any {
		properties, _ := part["properties"].(object)
		if schema, named := properties[name]; named {
			return schema
		}
		return r.furtherIn(part)
	})
}

// further returns the alternatives for the value of a property that a member does not name.
func (r *reader) further(m *member) []*member { return r.within(m, r.furtherIn) }

// furtherIn returns the schema of the properties that a part does not name. Which pattern a name matches is left to the check of the answer.
func (r *reader) furtherIn(part object) any {
	patterned, _ := part["patternProperties"].(object)
	if len(patterned) == 0 {
		return part["additionalProperties"]
	}
	if r.unions[identity(part)] == nil {
		schemas := []any{part["additionalProperties"]}
		for _, pattern := range r.keys[identity(patterned)] {
			schemas = append(schemas, patterned[pattern])
		}
		r.unions[identity(part)] = r.keep(object{"anyOf": schemas})
	}
	return r.unions[identity(part)]
}

// invitesFurther reports whether a member says that it has further properties, and does not merely fail to forbid them.
func (m *member) invitesFurther() bool {
	return slices.ContainsFunc(m.parts, func(part object) bool {
		return part["additionalProperties"] != nil || part["patternProperties"] != nil || part["propertyNames"] != nil || part["minProperties"] != nil
	})
}

// item returns the alternatives for the item at an index of a member's list.
func (r *reader) item(m *member, index int) []*member {
	return r.within(m, func(part object) any {
		switch tuple := tupleOf(part); {
		case index < len(tuple):
			return tuple[index]
		case isList(part["items"]):
			return part["additionalItems"]
		default:
			return part["items"]
		}
	})
}

func tupleOf(part object) []any {
	tuple, ok := part["items"].([]any)
	if !ok {
		tuple, _ = part["prefixItems"].([]any)
	}
	return tuple
}

// within returns the alternatives for a value inside a member's, for which each part gives a schema.
func (r *reader) within(m *member, schemaIn func(part object) any) []*member {
	if !r.spend(len(m.parts)) {
		return []*member{r.anything}
	}
	var schemas []any
	for _, part := range m.parts {
		schemas = append(schemas, schemaIn(part))
	}
	return r.members(m.root, schemas...)
}
