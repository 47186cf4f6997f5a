package schematest

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf16"

	"github.com/go-json-experiment/json/jsontext"
)

// leaves each have a schema, and then values that meet it.
var leaves = [][]string{
	{`{"type":"number"}`, `5e-05`, `1E+16`, `-0.0`, `0.12345678901234567`, `1234567890123456789012`},
	{`{"type":"number","nullable":true,"minimum":0,"exclusiveMinimum":true,"multipleOf":0.5}`, `null`, `2.50`},
	{`{"type":"integer","format":"int64"}`, `-9223372036854775808`, `2.0`, `1.5e3`, `0`},
	{`{"type":"integer","minimum":0,"maximum":18446744073709551615}`, `18446744073709551615`, `0`},
	{`{"type":"integer","exclusiveMinimum":-17.5,"exclusiveMaximum":2501}`, `-17`, `2500`, `2.5e+03`, `999.0`},
	{`{"enum":[1,2,2.5,0.00005,1200,-0.0]}`, `2.0`, `2.50`, `5e-05`, `1.2E3`, `0`},
	{`{"enum":["mg","µg","mg/ml","<5 💊",true,[1,{"a":null}],{"b":2,"a":1}],"nullable":true}`, `"µg"`, `"mg"`, `"mg/ml"`, `"<5 💊"`, `true`, `null`, `[1.0,{"a":null}]`, `{"b":2,"a":1}`},
	{`{"const":null}`, `null`},
	{`{"type":["boolean","null"],"enum":null,"anyOf":null,"$ref":null}`, `false`, `null`},
	{`{"type":"string"}`, `""`, `"  a \"b\"\\\n\t\u0001/é😀 "`, `"\nnull"`, `"{[1"`},
	{`{"type":"string","minLength":2,"maxLength":3}`, `"é😀"`, `"a\n/"`},
	{`{"type":"string","pattern":"^a|b$"}`, `"a/x"`, `"x\nb"`},
	{`{"type":"string","pattern":"^\\d+\\s[^a-z]g.$"}`, "\"5\u00a0µg😀\""},
	{`{"type":"string","format":"date-time"}`, `"2024-01-02T03:04:05.123456+02:00"`, `"2024-02-29t23:59:59.5z"`},
	{`{"type":"string","format":"time"}`, `"03:04:05.12-11:30"`},
	{`{"type":"string","format":"date"}`, `"0999-12-31"`},
	{`{"type":"string","format":"uuid4"}`, `"123E4567-e89b-42d3-a456-426614174000"`},
	{`{"type":"string","format":"uri"}`, `"https://a.example/b?c=d&e"`},
	{`{"type":"object","properties":{}}`, `{"a":1,"":[{}]}`},
	{`{"type":"object","required":["a"],"properties":{"a":{"const":1}},"if":{"required":["a"]},"then":{"required":["b"]},"dependentRequired":{"a":["c"]}}`, `{"c":1,"b":2,"a":1}`},
	{`{}`, `[[],{"a":-1e-07}]`, `null`},
}

// Example returns the schema of an object, as an app might write it, and a value that meets it. The value has its required properties
// in the schema's order, and the rest anywhere. It is spelled as one of several encoders would.
func (g Generator) Example() (schema, value string) {
	var definitions fields
	schema, value = g.record(3, &definitions, nil)
	return strings.TrimSuffix(schema, "}") + `,"$defs":` + definitions.String() + "}", g.respell(value)
}

var beyondASCII = regexp.MustCompile(`[^[:ascii:]]`)

func (g Generator) respell(value string) string {
	options := [][]jsontext.Options{
		nil, {jsontext.SpaceAfterColon(true), jsontext.SpaceAfterComma(true)}, {jsontext.WithIndent("    ")}, {jsontext.WithIndent("\t"), jsontext.EscapeForHTML(true)},
	}
	spelled, _ := jsontext.AppendFormat(nil, []byte(value), options[g.IntN(len(options))]...) // the tests find a value that is not JSON
	switch value = string(spelled); g.IntN(4) {
	case 0:
		return strings.NewReplacer("/", `\/`, "\n", "\r\n").Replace(value)
	case 1:
		return beyondASCII.ReplaceAllStringFunc(value, func(letter string) (escaped string) {
			for _, unit := range utf16.Encode([]rune(letter)) {
				escaped += fmt.Sprintf(g.pick(`\u%04x`, `\u%04X`), unit)
			}
			return escaped
		})
	default:
		return value
	}
}

func (g Generator) example(depth int, definitions *fields) (schema, value string) {
	kind := g.IntN(14)
	if depth == 0 || kind >= 8 {
		leaf := leaves[g.IntN(len(leaves))]
		return leaf[0], g.pick(leaf[1:]...)
	} else if kind >= 6 {
		return g.record(depth, definitions, nil)
	}
	schema, value = g.example(depth-1, definitions)
	other, second := g.example(depth-1, definitions)
	switch kind {
	case 0:
		return `{"type":"array","items":` + schema + g.pick("", `,"minItems":2`, `,"maxItems":2`, `,"contains":{}`) + `}`, "[" + value + "," + value + "]"
	case 1:
		return fmt.Sprintf(g.pick(`{"type":"array","prefixItems":[%s],"items":%s}`, `{"type":"array","items":[%s],"additionalItems":%s}`, `{"type":"array","prefixItems":[%s,%s]}`), schema, other),
			"[" + value + "," + second + "," + second + "]"
	case 2:
		return `{"anyOf":[` + schema + "," + other + `]}`, g.pick(value, second)
	case 3:
		*definitions = append(*definitions, field{fmt.Sprint("Доза_", len(*definitions)), schema})
		return fmt.Sprintf(g.pick(`{%s,"nullable":true}`, `{"allOf":[{%s},{"title":"a"}],"nullable":true}`), `"$ref":"#/$defs/`+(*definitions)[len(*definitions)-1].name+`"`), g.pick(value, value, "null")
	case 4:
		schema, value = g.record(depth, definitions, &field{"kind", `"pill"`})
		other, second = g.record(depth, definitions, &field{"kind", `"pills"`})
		return `{"oneOf":[` + schema + "," + other + `]}`, g.pick(value, second)
	default:
		return `{"allOf":[{"type":"object","properties":{"a":` + schema + `}},{"required":["b"],"properties":{"b":` + other + `}}]}`,
			fmt.Sprintf(g.pick(`{"a":%s,"b":%s}`, `{"b":%[2]s,"a":%[1]s}`), value, second)
	}
}

// record returns an object's schema and value, which begin with a tag if there is one.
func (g Generator) record(depth int, definitions *fields, tag *field) (schema, value string) {
	names := []string{"name", "dose_max", "µg", `a"b\`, "a/b]^", "type"}
	var properties, written, optional fields
	required := []string{}
	if tag != nil {
		properties, written, required = fields{{tag.name, `{"const":` + tag.json + `}`}}, fields{*tag}, []string{`"` + tag.name + `"`}
	}
	for _, i := range g.Perm(len(names))[:1+g.IntN(depth+2)] {
		schema, value := g.example(depth-1, definitions)
		switch properties = append(properties, field{names[i], schema}); g.IntN(3) {
		case 0:
			written, required = append(written, field{names[i], value}), append(required, fmt.Sprintf("%q", names[i]))
		case 1:
			optional = append(optional, field{names[i], value})
		}
	}
	slices.Reverse(required) // the order is that of the properties
	s := fields{{"type", `"object"`}, {"properties", properties.String()}, {"required", "[" + strings.Join(required, ",") + "]"}}
	switch further, value := g.example(0, definitions); g.IntN(5) {
	case 0:
		s = append(s, field{"additionalProperties", "false"})
	case 1:
		s, optional = append(s, field{"additionalProperties", further}), append(optional, field{"dose", value})
	case 2:
		s, optional = append(s, field{"patternProperties", `{"^x":` + further + `}`}, field{"additionalProperties", "false"}), append(optional, field{"xé", value})
	case 3:
		s, optional = append(s, field{"additionalProperties", "true"}), append(optional, field{g.pick("names", "µ", "other"), "7"})
	}
	for _, f := range optional {
		written = slices.Insert(written, g.IntN(len(written)+1), f)
	}
	return s.String(), written.String()
}

// Inviting returns a schema that means the same, and in which each object that allows further properties says so.
func Inviting(schema string) string {
	var invite func(value any)
	invite = func(value any) {
		parts, _ := value.([]any)
		s, _ := value.(map[string]any)
		if _, has := s["properties"].(map[string]any); has && s["additionalProperties"] == nil {
			s["additionalProperties"] = true
		}
		for _, part := range slices.AppendSeq(parts, maps.Values(s)) {
			invite(part)
		}
	}
	var root any
	in := json.NewDecoder(strings.NewReader(schema))
	in.UseNumber()
	_ = in.Decode(&root) // the callers' schemas are JSON
	invite(root)
	text, _ := json.Marshal(root)
	return string(text)
}

// Orders returns some JSON with its objects' properties in every order.
func Orders(value string) []string { return orders(jsontext.NewDecoder(strings.NewReader(value))) }

func orders(in *jsontext.Decoder) []string {
	kind := in.PeekKind()
	if kind != '{' && kind != '[' {
		scalar, _ := in.ReadValue() // the callers' values are JSON
		return []string{string(scalar)}
	}
	rows := [][]string{nil}
	for _, _ = in.ReadToken(); in.PeekKind() != '}' && in.PeekKind() != ']'; {
		name := ""
		if kind == '{' {
			name = orders(in)[0] + ":"
		}
		var longer [][]string
		for _, part := range orders(in) {
			for _, row := range rows {
				for at := len(row); at == len(row) || at >= 0 && kind == '{'; at-- {
					longer = append(longer, slices.Insert(slices.Clone(row), at, name+part))
				}
			}
		}
		rows = longer
	}
	end, _ := in.ReadToken()
	var texts []string
	for _, row := range rows {
		texts = append(texts, kind.String()+strings.Join(row, ",")+end.String())
	}
	return texts
}
