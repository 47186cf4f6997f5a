package chat

import (
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A model server compiles schemas, patterns and grammars with recursive code that trusts its input. One that is
// circular, very deep or very large ends the server, and with it other people's answers. So each is checked here first.
const (
	maxSchemas     = 256 << 10 // bytes in one request
	maxSchemaDepth = 64        // of JSON values, and of references followed
	// maxAlternatives bounds the shapes that one value may take, once references and unions are expanded.
	maxAlternatives = 1024
	maxProperties   = 512
)

// A Schema is a JSON Schema, in the app's own order.
type Schema []byte

// UnmarshalJSON implements json.Unmarshaler.
func (s *Schema) UnmarshalJSON(value []byte) error {
	*s = nil
	switch kind := jsontext.Value(value).Kind(); {
	case kind == 'n':
		return nil
	case kind != '{':
		return Fault("a schema must be an object")
	case len(value) > 4*maxSchemas:
		return Fault("the schema is too large")
	}
	// The server sees these very bytes, so a repeated name could hide a value from the checks. Formatting refuses one.
	compact, err := jsontext.AppendFormat(nil, value)
	if err != nil {
		return Fault("the schema repeats a name, or holds half a character")
	}
	*s = compact
	return nil
}

// MarshalJSON implements json.Marshaler.
func (s Schema) MarshalJSON() ([]byte, error) { return s, nil }

type object = map[string]any

func (s Schema) check() error {
	if len(s) == 0 {
		return nil
	}
	c := schemaCheck{alternatives: map[string]int{}, visited: map[string]bool{}}
	if json.Unmarshal(s, &c.root) != nil {
		return Fault("the schema holds a number that is out of range")
	}
	if err := c.values(c.root, 0); err != nil {
		return err
	}
	return c.schema(c.root, 0)
}

type schemaCheck struct {
	root object
	// alternatives holds the result of count for each reference, or 0 while it is being counted.
	alternatives map[string]int
	visited      map[string]bool
}

const errDeep = Fault("the schema is nested too deeply")

// values checks depth and references everywhere, since llama.cpp follows a "$ref" even inside an example.
func (c *schemaCheck) values(v any, depth int) error {
	if depth > maxSchemaDepth {
		return errDeep
	}
	if fields, ok := v.(object); ok {
		if ref, ok := fields["$ref"].(string); ok && c.resolve(ref) == nil {
			return Fault(`a "$ref" must point to an object in the same schema, such as #/$defs/name`)
		}
	}
	for _, child := range children(v) {
		if err := c.values(child, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// children returns the items of a list or the values of an object.
func children(v any) []any {
	list, _ := v.([]any)
	fields, _ := v.(object)
	for _, value := range fields {
		list = append(list, value)
	}
	return list
}

// resolve returns what a reference points to, or nil. Servers disagree about escapes, so it takes none.
func (c *schemaCheck) resolve(ref string) object {
	path := strings.Split(ref, "/")
	if path[0] != "#" || strings.ContainsAny(ref, "~%") {
		return nil
	}
	var at any = c.root
	for _, step := range path[1:] {
		list, _ := at.([]any)
		fields, _ := at.(object)
		at = fields[step]
		if i, err := strconv.Atoi(step); err == nil && i >= 0 && i < len(list) {
			at = list[i]
		}
	}
	target, _ := at.(object)
	return target
}

// The keywords that hold other schemas: for the same value, for its parts, and for its parts by name.
var (
	unionKeywords = []string{"anyOf", "oneOf", "allOf"}
	partKeywords  = strings.Fields(`anyOf oneOf allOf items prefixItems additionalItems additionalProperties contains
		propertyNames not if then else unevaluatedItems unevaluatedProperties`)
	namedKeywords = []string{"properties", "patternProperties", "dependentSchemas"}
)

// schema checks one schema and all that it leads to.
func (c *schemaCheck) schema(v any, depth int) error {
	s, ok := v.(object)
	if !ok {
		return nil
	}
	if depth > maxSchemaDepth {
		return errDeep
	}
	if _, err := c.count(s, 0); err != nil {
		return err
	}
	if err := checkKeywords(s); err != nil {
		return err
	}
	var next []any
	if ref, ok := s["$ref"].(string); ok && !c.visited[ref] {
		c.visited[ref] = true
		next = append(next, c.resolve(ref))
	}
	for _, keyword := range partKeywords {
		if list, ok := s[keyword].([]any); ok {
			next = append(next, list...)
		} else {
			next = append(next, s[keyword])
		}
	}
	for _, keyword := range namedKeywords {
		next = append(next, children(s[keyword])...)
	}
	for _, child := range next {
		if err := c.schema(child, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// checkKeywords checks the keywords of one schema that hold no other.
func checkKeywords(s object) error {
	if len(children(s["properties"])) > maxProperties {
		return Fault("an object in the schema has too many properties")
	}
	patterns, _ := s["patternProperties"].(object)
	for pattern := range patterns {
		if err := checkPattern(pattern); err != nil {
			return err
		}
	}
	if pattern, ok := s["pattern"].(string); ok {
		return checkPattern(pattern)
	}
	return nil
}

// count returns how many shapes a schema allows for one value. A schema may hold itself as a property or an item,
// as a tree does, but one that leads back to itself for the same value means nothing.
func (c *schemaCheck) count(s object, depth int) (int, error) {
	if depth > maxSchemaDepth {
		return 0, errDeep
	}
	total := 0
	if ref, ok := s["$ref"].(string); ok {
		n, seen := c.alternatives[ref]
		if seen && n == 0 {
			return 0, Fault(`a "$ref" leads back to itself`)
		}
		if !seen {
			c.alternatives[ref] = 0
			var err error
			n, err = c.count(c.resolve(ref), depth+1)
			if err != nil {
				return 0, err
			}
			c.alternatives[ref] = n
		}
		total += n
	}
	for _, keyword := range unionKeywords {
		for _, member := range children(s[keyword]) {
			fields, _ := member.(object)
			n, err := c.count(fields, depth+1)
			if err != nil {
				return 0, err
			}
			total += n
			if total > maxAlternatives {
				return 0, Fault("the schema allows too many alternatives for one value")
			}
		}
	}
	return max(total, 1), nil
}
