package schema

import (
	"fmt"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

// parseAndCheck does what the node does with a request's bytes.
func parseAndCheck(body string) error {
	r, err := chat.Parse([]byte(body))
	if err != nil {
		return err
	}
	_, err = Check(r)
	return err
}

// with returns a one-message chat with more fields.
func with(fields string) string { return `{"messages":[{"content":"q","role":"user"}],` + fields + `}` }

func withSchema(schema string) string {
	return with(`"response_format":{"json_schema":{"name":"a","schema":` + schema + `},"type":"json_schema"}`)
}

func TestOrdinarySchemasPass(t *testing.T) {
	for _, schema := range []string{
		`{"properties":{"children":{"items":{"$ref":"#"}}}}`,
		`{"$ref":"#/$defs/n","$defs":{"n":{"anyOf":[{"type":"null"},{"properties":{"next":{"$ref":"#/$defs/n"}}}]}}}`,
		`{"properties":{"pattern":{"type":"string"},"$ref":{"type":"string"}},"default":{"pattern":"^*"}}`,
		`{"pattern":"^\\d{1,4}(\\.\\d+)? ?(mg|ml)$"}`,
		`{"anyOf":[{"type":"array","items":{"$ref":"#"}},{"type":"object","additionalProperties":{"$ref":"#"}},{"type":"string"}]}`,
		`{"anyOf":[{"required":["op"],"properties":{"op":{"const":"+"},"l":{"$ref":"#"}}},{"required":["op"],"properties":{"op":{"enum":["-"]},"l":{"$ref":"#"}}}]}`,
		`{"type":"number","exclusiveMinimum":0,"exclusiveMaximum":1}`,
		`{"type":["number","null"],"exclusiveMinimum":0,"maximum":0.5}`,
		`{"exclusiveMinimum":0,"exclusiveMaximum":1}`,
		`{"type":"integer","minimum":-9223372036854775808,"maximum":9223372036854775807}`,
		`{"pattern":"^[\\u00c0-\\u017f]+$"}`,
	} {
		if err := parseAndCheck(withSchema(schema)); err != nil {
			t.Errorf("%s: %v", schema, err)
		}
	}
}

func TestRefusalsNameTheCauseAndQuoteNothing(t *testing.T) {
	doubling := `"d0":{}`
	for i := range 40 {
		doubling += fmt.Sprintf(`,"d%d":{"anyOf":[{"$ref":"#/$defs/d%d"},{"$ref":"#/$defs/d%[2]d"}]}`, i+1, i)
	}
	for body, want := range map[string]string{
		withSchema(`{"type":"string","pattern":"^*.secret$"}`):                                                                           "may be empty",
		withSchema(`{"items":{"pattern":"^(secret*|)+$"}}`):                                                                              "may be empty",
		with(`"grammar":"root ::= \"secret\" root"`):                                                                                     "refers to itself",
		with(`"grammar":"root ::= x*\nx ::= \"secret\"?"`):                                                                               "may be empty",
		with(`"grammar":"root ::= x{999}\nx ::= [secret]{999}"`):                                                                         "grammar",
		with(`"grammar":"root ::= ` + strings.Repeat("(", 5000) + "[a]" + strings.Repeat(")", 5000) + `"`):                               "grammar",
		with(`"grammar":"root ::= [z-a]"`):                                                                                               "malformed",
		with(`"grammar":"root ::= \"\\x00\""`):                                                                                           "no model can write",
		withSchema(`{"type":"integer","minimum":9223372036854775807}`):                                                                   "range of numbers",
		withSchema(`{"type":"integer","minimum":2.5,"maximum":2.9}`):                                                                     "is empty",
		withSchema(`{"type":"integer","exclusiveMinimum":0,"exclusiveMaximum":1}`):                                                       "is empty",
		withSchema(`{"type":"array","minItems":6,"maxItems":5}`):                                                                         "is empty",
		withSchema(`{"type":"string","minLength":5,"maxLength":true}`):                                                                   "out of bounds",
		withSchema(`{"type":"number","minimum":1,"exclusiveMaximum":1}`):                                                                 "is empty",
		withSchema(`{"properties":{"drug":{"enum":[]}}}`):                                                                                "is empty",
		withSchema(`{"pattern":"^(?!secret).*$"}`):                                                                                       "look ahead",
		withSchema(`{"pattern":"(?<!secret)a"}`):                                                                                         "look ahead or back",
		withSchema(`{"pattern":"(secret)\\1"}`):                                                                                          "refer back",
		withSchema(`{"pattern":"[^]secret]"}`):                                                                                           "read differently",
		withSchema(`{"patternProperties":{"\\p{secret}":{}}}`):                                                                           "no general category",
		withSchema(`{"pattern":"` + strings.Repeat(`\\pL`, 257) + `"}`):                                                                  "too many classes",
		withSchema(`{"anyOf":[{"pattern":"(?i)` + strings.Repeat(`\\S`, 9) + `"},{"pattern":"(?i)a` + strings.Repeat(`\\S`, 9) + `"}]}`): "too many classes",
		withSchema(`{"pattern":"^{,3}$"}`):                                                                                               "read differently",
		withSchema(`{"$ref":"#/default","default":{"pattern":"^*"}}`):                                                                    "must point to a schema",
		withSchema(`{"$ref":"https://secret.example"}`):                                                                                  "same schema",
		withSchema(`{"properties":{"a":{"allOf":{"b":{"$ref":"#"}}}}}`):                                                                  `"allOf" must be a list`,
		withSchema(`{"enum":{"a":1}}`):                                                                                                   `"enum" must be a list`,
		withSchema(`{"required":{"a":"t"}}`):                                                                                             `"required" must be a list`,
		withSchema(`{"properties":[{}]}`):                                                                                                `"properties" must be an object`,
		withSchema(`{"type":[["object","object"]]}`):                                                                                     "names of types",
		withSchema(`{"allOf":[{"const":1},{"const":2}]}`):                                                                                "contradict",
		withSchema(`{"$ref":"#/$defs/a","$defs":{"a":{"allOf":[{"$ref":"#/$defs/a"}]}}}`):                                                "back to itself",
		withSchema(`{"$ref":"#/$defs/d40","$defs":{` + doubling + `}}`):                                                                  "nested too deeply",
		withSchema(`{"$ref":"#/$defs/d20","$defs":{` + doubling + `}}`):                                                                  "too many alternatives",
		with(`"structured_outputs":{"regex":"(secret|)+"}`):                                                                              "structured_outputs.regex: a pattern or grammar repeats",
		with(`"structured_outputs":{"grammar":"root ::= root"}`):                                                                         "structured_outputs.grammar: the grammar refers",
		with(`"functions":[{"name":"f"},{"name":"g","parameters":{"enum":[]}}]`):                                                         "functions[1]: a list",
	} {
		if err := parseAndCheck(body); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.200s: got %v, want %q", body, err, want)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(withSchema(`{"$ref":"#/a/0","a":[{"pattern":"^a+$","anyOf":[{}]}]}`))
	f.Add(with(`"grammar":"root ::= (\"a\" | [b])+ x{2}\nx ::= \"c\""`))
	f.Add(with(`"structured_outputs":{"regex":"\\d{1,4} ?(mg|ml)"}`))
	f.Fuzz(func(t *testing.T, body string) {
		r, err := chat.Parse([]byte(body))
		if err != nil {
			return
		}
		if _, err := Check(r); err != nil {
			return
		}
		if e, _ := ExpressionOf(r); e != nil {
			g := NewGrammar()
			piece, _ := g.Expression(e) // which fails only for vLLM
			machineOf(t, g.Root(piece))
			e.Whole()
		}
	})
}
