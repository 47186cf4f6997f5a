package schema

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A model server compiles schemas, patterns and grammars with recursive code that trusts its input. One that is
// circular, very deep or very large ends the server, and with it other people's answers. So each is checked here first.
const (
	maxSchemaDepth  = chat.MaxSchemaDepth // of JSON values, and of references followed
	maxAlternatives = 1024                // for one value
	maxProperties   = 512
	maxPropertyName = 2 << 10
)

type object = map[string]any

// A document is a whole schema, with values as decode returns them.
type document struct {
	root object
	refs []string
	keys map[uintptr][]string // in their order, by identity
	// open holds the items of the lists and objects that are being read.
	open []any
}

// readDocument does not look for repeated names, since a chat.Schema has none.
func readDocument(s chat.Schema) (document, error) {
	d := document{keys: map[uintptr][]string{}}
	root, err := d.read(jsontext.NewDecoder(bytes.NewBuffer(s), jsontext.AllowDuplicateNames(true)))
	d.root, _ = root.(object)
	return d, err
}

// check refuses a schema that could harm a server, or that plainly no value meets.
func (r *reader) check(d document) error {
	c := schemaCheck{document: d, visited: map[string]bool{}, counted: map[uintptr]int{}}
	for _, keyword := range definitionKeywords {
		if list, isList := c.root[keyword].([]any); isList && len(list) > 0 {
			return fault(`"` + keyword + `" must be an object`)
		}
	}
	// llama.cpp follows a "$ref" wherever it stands, even inside an example.
	if slices.ContainsFunc(c.refs, func(ref string) bool { return resolve(c.root, ref) == nil }) {
		return fault(`a "$ref" must point to an object in the same schema, such as #/$defs/name`)
	}
	if err := c.schema(c.root, 0); err != nil {
		return err
	}
	if slices.ContainsFunc(c.refs, func(ref string) bool { return c.visited[ref] && isExample(jsontext.Pointer(ref[1:])) }) {
		return fault(`a "$ref" must point to a schema, and not into a "const", "enum", "default" or "examples"`)
	}
	if len(r.membersOf(d)) == 0 {
		return fault("the parts of the schema contradict each other, so that no answer can meet it")
	}
	return nil
}

type schemaCheck struct {
	document
	visited map[string]bool // references
	// counted holds each schema's alternatives, or 0 while they are being counted.
	counted map[uintptr]int
	steps   int
}

const (
	errDeep           = fault("the schema is nested too deeply")
	errManyProperties = fault("an object in the schema has too many properties")
	errIntricate      = fault("the schema is too intricate")
)

// step bounds the work of the checks themselves.
func (c *schemaCheck) step() error {
	c.steps++
	if c.steps > 1<<18 {
		return errIntricate
	}
	return nil
}

// read decodes the next value, which is known to be JSON. It notes references, and the order of names in each object.
func (d *document) read(in *jsontext.Decoder) (any, error) {
	if in.StackDepth() > maxSchemaDepth {
		return nil, errDeep
	}
	token, err := in.ReadToken()
	if err != nil {
		return nil, err
	}
	kind := token.Kind()
	switch kind {
	case '"':
		return token.String(), nil
	case '0':
		return numeral(token.String()), nil
	case 't', 'f':
		return token.Bool(), nil
	case 'n':
		return nil, nil
	}
	start := len(d.open)
	for in.PeekKind() != '}' && in.PeekKind() != ']' {
		item, err := d.read(in)
		if err != nil {
			return nil, err
		}
		d.open = append(d.open, item)
	}
	items := d.open[start:]
	d.open = d.open[:start]
	if _, err := in.ReadToken(); err != nil || kind == '[' {
		return append([]any{}, items...), err
	}
	fields, names := make(object, len(items)/2), make([]string, 0, len(items)/2)
	for pair := range slices.Chunk(items, 2) {
		name, _ := pair[0].(string)
		names, fields[name] = append(names, name), pair[1]
	}
	d.keys[identity(fields)] = names
	if ref, ok := fields["$ref"].(string); ok {
		d.refs = append(d.refs, ref)
	}
	return fields, nil
}

// identity tells one object from another with the same contents.
func identity(o object) uintptr { return reflect.ValueOf(o).Pointer() }

// branches reports whether a schema leaves its value to other schemas.
func branches(s object) bool {
	return s["$ref"] != nil || slices.ContainsFunc(unionKeywords, func(keyword string) bool { return s[keyword] != nil })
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
func resolve(root object, ref string) object {
	path := strings.Split(ref, "/")
	if path[0] != "#" || strings.ContainsAny(ref, "~%") {
		return nil
	}
	return descend(root, path[1:])
}

// descend returns the object that a path of names and indexes leads to, or nil.
func descend(at any, path []string) object {
	for _, step := range path {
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
	namedKeywords = []string{"properties", "patternProperties", "dependentSchemas", "dependencies"}
)

var (
	definitionKeywords = []string{"$defs", "definitions"}
	countKeywords      = []string{"minLength", "maxLength", "minItems", "maxItems"}
	exampleKeywords    = []string{"const", "enum", "default", "examples"}
)

// isExample reports whether a place in a schema lies in a value that the schema quotes.
func isExample(at jsontext.Pointer) bool {
	isName := false
	for step := range at.Tokens() {
		if !isName && slices.Contains(exampleKeywords, step) {
			return true
		}
		isName = !isName && (slices.Contains(namedKeywords, step) || slices.Contains(definitionKeywords, step))
	}
	return false
}

// alternatives counts the schemas that one value may match, with references and unions expanded. A schema may hold itself as a
// property or an item, as a tree does, but one that leads back to itself for the same value means nothing.
func (c *schemaCheck) alternatives(s object, depth int) (int, error) {
	switch count, known := c.counted[identity(s)]; {
	case known && count == 0:
		return 0, fault(`a "$ref" leads back to itself`)
	case known || !branches(s):
		return max(count, 1), nil
	case depth > maxSchemaDepth:
		return 0, errDeep
	}
	c.counted[identity(s)] = 0
	ref, _ := s["$ref"].(string)
	joined := append(slices.Clip(children(s["allOf"])), resolve(c.root, ref))
	widest, sum := 1, 0
	for i, schema := range slices.Concat(joined, children(s["anyOf"]), children(s["oneOf"])) {
		part, _ := schema.(object)
		count, err := c.alternatives(part, depth+1)
		if err != nil {
			return 0, err
		}
		if i >= len(joined) {
			sum += count
		}
		if widest = max(widest, count, sum); widest > maxAlternatives {
			return 0, fault("the schema allows too many alternatives for one value")
		}
	}
	c.counted[identity(s)] = widest
	return widest, nil
}

// schema checks one schema and all that it leads to.
func (c *schemaCheck) schema(v any, depth int) error {
	s, ok := v.(object)
	if !ok {
		return nil
	}
	if depth > maxSchemaDepth {
		return errDeep
	}
	if err := c.step(); err != nil {
		return err
	}
	if err := checkKeywords(s); err != nil {
		return err
	}
	if _, err := c.alternatives(s, 0); err != nil {
		return err
	}
	var next []any
	if ref, ok := s["$ref"].(string); ok && !c.visited[ref] {
		c.visited[ref] = true
		next = append(next, resolve(c.root, ref))
	}
	for _, keyword := range partKeywords {
		if list, ok := s[keyword].([]any); ok {
			next = append(next, list...)
		} else if s[keyword] != nil {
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
	// llama.cpp would take an object's values for a list, and the reverse, where no check or count looks for them.
	for _, keyword := range []string{"allOf", "anyOf", "oneOf", "enum", "required", "type"} {
		if given, _ := s[keyword].(object); len(given) > 0 {
			return fault(`"` + keyword + `" must be a list`)
		}
	}
	if given, _ := s["properties"].([]any); len(given) > 0 {
		return fault(`"properties" must be an object`)
	}
	if names := children(s["type"]); slices.ContainsFunc(names, isList) || len(names) > 2*len(typeNames) {
		return fault(`"type" must list the names of types`)
	}
	if len(children(s["properties"])) > maxProperties {
		return errManyProperties
	}
	properties, _ := s["properties"].(object)
	for name := range properties {
		if len(name) > maxPropertyName {
			return fault("a property's name in the schema is over 2 KiB long")
		}
	}
	if !rangesHold(s) {
		return fault("a range of numbers, lengths or counts in the schema is empty or out of bounds")
	}
	for _, keyword := range []string{"enum", "type", "anyOf", "oneOf"} {
		if choices, isList := s[keyword].([]any); isList && len(choices) == 0 {
			return fault(`a list "` + keyword + `" in the schema is empty, so that no answer can meet it`)
		}
	}
	return nil
}

// allowsIntegers reports whether a schema allows only whole numbers.
func allowsIntegers(s object) bool {
	types, _ := s["type"].([]any)
	return s["type"] == "integer" || slices.Contains(types, "integer") && !slices.Contains(types, "number")
}

func numberIn(s object, keyword string, missing float64) float64 {
	text, given := s[keyword].(numeral)
	if !given {
		return missing
	}
	n, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return missing
	}
	return n
}

// rangesHold reports whether some value meets each of a schema's ranges.
func rangesHold(s object) bool {
	const maxExact = 1 << 53 // the largest integer that every JSON parser holds exactly
	number := func(keyword string, missing float64) float64 { return numberIn(s, keyword, missing) }
	for _, keyword := range countKeywords {
		if n := number(keyword, -1); s[keyword] != nil && (n < 0 || n > math.MaxInt32) {
			return false
		}
	}
	least, most := number("minimum", -maxExact), number("maximum", maxExact)
	above, below := number("exclusiveMinimum", -maxExact), number("exclusiveMaximum", maxExact)
	if allowsIntegers(s) {
		least, most, above, below = math.Ceil(least), math.Floor(most), math.Floor(above)+1, math.Ceil(below)-1
	} else if max(least, above) >= below || above >= most {
		return false
	}
	return max(least, above, -maxExact) <= min(most, below, maxExact) &&
		number("minLength", 0) <= number("maxLength", maxExact) &&
		number("minItems", 0) <= number("maxItems", maxExact)
}
