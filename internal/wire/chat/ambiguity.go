package chat

import (
	"fmt"
	"slices"
)

// llama.cpp follows every way in which the answer so far could match the schema, and all answers wait while it does.
// Where a union's members start alike and hold such a union again, the ways double at each level of the answer.
const (
	maxAlternatives = 1024 // for one value
	maxWays         = 4096 // at one point of an answer
	// answerDepth is how many levels of an answer are considered. Ways that double pass the limit well within it.
	answerDepth = 24
)

// A level names one schema at one depth of the answer.
type level struct {
	schema uintptr
	depth  int
}

// ways returns at most how many ways there are to match the start of a value.
func (c *schemaCheck) ways(s object, depth int, known map[level]int) (int, error) {
	at := level{identity(s), depth}
	if err := c.step(); err != nil {
		return 0, err
	}
	if depth == answerDepth || known[at] > 0 {
		return max(known[at], 1), nil
	}
	members, err := c.alternatives(nil, s, nil, 0)
	if err != nil {
		return 0, err
	}
	// Members that part company before their first nested value do not add up.
	byStart := map[string]int{}
	for _, member := range members {
		widest := 1
		if pattern, ok := member["pattern"].(string); ok {
			widest = c.waysOf(pattern)
		}
		for _, part := range parts(member) {
			n, err := c.ways(part, depth+1, known)
			if err != nil {
				return 0, err
			}
			widest = max(widest, n)
		}
		byStart[c.start(member)] += widest
	}
	total := 1
	for start, n := range byStart {
		if start != anyObject && start != array && start != scalar {
			n += byStart[anyObject]
		}
		total = max(total, n)
	}
	if total > maxWays {
		return 0, Fault(`the schema can be matched in too many ways: give the members of each union a required first property with a "const"`)
	}
	known[at] = total
	return total, nil
}

// waysOf is patternWays, for a pattern that may be met many times.
func (c *schemaCheck) waysOf(pattern string) int {
	if c.patternWays[pattern] == 0 {
		c.patternWays[pattern] = patternWays(pattern)
	}
	return c.patternWays[pattern]
}

// alternatives appends the schemas that one value may match, with references and unions expanded. A schema may hold itself as a
// property or an item, as a tree does, but one that leads back to itself for the same value means nothing.
func (c *schemaCheck) alternatives(list []object, s object, following []string, depth int) ([]object, error) {
	err := c.step()
	switch {
	case err != nil:
		return nil, err
	case depth > maxSchemaDepth:
		return nil, errDeep
	case len(list) > maxAlternatives:
		return nil, Fault("the schema allows too many alternatives for one value")
	}
	before := len(list)
	if ref, ok := s["$ref"].(string); ok {
		if slices.Contains(following, ref) {
			return nil, Fault(`a "$ref" leads back to itself`)
		}
		if list, err = c.alternatives(list, c.resolve(ref), append(following, ref), depth+1); err != nil {
			return nil, err
		}
	}
	for _, keyword := range unionKeywords {
		for _, member := range children(s[keyword]) {
			fields, _ := member.(object)
			if list, err = c.alternatives(list, fields, following, depth+1); err != nil {
				return nil, err
			}
		}
	}
	// A list of types is a union too, whose members share the other keywords.
	types, _ := s["type"].([]any)
	if repeats(types) {
		return nil, Fault(`a "type" is listed twice`)
	}
	if len(list) == before || len(parts(s)) > 0 {
		list = append(list, s)
	}
	return list, nil
}

func repeats(values []any) bool {
	seen := map[string]bool{}
	for _, v := range values {
		seen[fmt.Sprint(v)] = true
	}
	return len(seen) < len(values)
}

// parts returns the schemas of a value's properties and items.
func parts(s object) []object {
	var list []object
	for _, v := range slices.Concat(children(s["properties"]), children(s["prefixItems"]), []any{s["additionalProperties"], s["items"]}) {
		tuple, _ := v.([]any)
		for _, item := range append(tuple, v) {
			if part, ok := item.(object); ok {
				list = append(list, part)
			}
		}
	}
	return list
}

// How values start, apart from objects that start with a known tag.
const (
	scalar    = ""
	array     = "["
	anyObject = "{"
)

// start says how the values of a schema start. An object has a tag if its first property is required and constant.
func (c *schemaCheck) start(s object) string {
	isArray := s["items"] != nil || s["prefixItems"] != nil
	properties, _ := s["properties"].(object)
	switch {
	case len(parts(s)) == 0:
		return scalar
	case isArray && (properties != nil || s["additionalProperties"] != nil):
		return anyObject
	case isArray:
		return array
	}
	first := c.firstKeys[identity(properties)]
	required, _ := s["required"].([]any)
	tag, _ := properties[first].(object)
	values, _ := tag["enum"].([]any)
	if value, ok := tag["const"]; ok {
		values = []any{value}
	}
	if len(values) != 1 || branches(tag) || !slices.Contains(required, any(first)) {
		return anyObject
	}
	return fmt.Sprintf("{%q:%v", first, values[0])
}
