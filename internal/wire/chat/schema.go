package chat

import (
	"bytes"
	"cmp"

	"github.com/go-json-experiment/json/jsontext"
)

// This package bounds schemas, patterns and grammars, and passes them on as the app wrote them.
// What they may say depends on the model server, so the node judges that, in package schema.
const (
	maxSchemas = 256 << 10 // bytes in one request
	maxPattern = 2 << 10
	maxGrammar = 16 << 10

	// MaxSchemaDepth bounds how deeply the JSON values of a schema are nested.
	MaxSchemaDepth = 64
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
	// A deeper one could pass the encoder's own limit once it is moved, as the Responses API moves it.
	in := jsontext.NewDecoder(bytes.NewBuffer(compact))
	for _, err := in.ReadToken(); err == nil; _, err = in.ReadToken() {
		if in.StackDepth() > MaxSchemaDepth+1 {
			return Fault("the schema is nested too deeply")
		}
	}
	*s = compact
	return nil
}

// MarshalJSON implements json.Marshaler.
func (s Schema) MarshalJSON() ([]byte, error) { return s, nil }

// A Pattern is a regular expression that an answer must match.
type Pattern string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Pattern) UnmarshalText(text []byte) error {
	if len(text) > maxPattern {
		return Fault("the pattern is over 2 KiB long")
	}
	*p = Pattern(text)
	return nil
}

// A Grammar is in GBNF.
type Grammar string

// UnmarshalText implements encoding.TextUnmarshaler.
func (g *Grammar) UnmarshalText(text []byte) error {
	if len(text) > maxGrammar {
		return Fault("the grammar is over 16 KiB long")
	}
	*g = Grammar(text)
	return nil
}

// SchemaSize returns the bytes of all the schemas that the request holds.
func (r *Request) SchemaSize() int {
	size := len(r.JSONSchema) + len(cmp.Or(r.StructuredOutputs, &StructuredOutputs{}).JSON)
	for _, t := range r.Tools {
		size += len(t.Function.Parameters)
	}
	for _, f := range r.Functions {
		size += len(f.Parameters)
	}
	format := cmp.Or(r.ResponseFormat, &ResponseFormat{})
	return size + len(format.Schema) + len(cmp.Or(format.JSONSchema, &NamedSchema{}).Schema)
}
