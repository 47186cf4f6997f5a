package schema

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/testkit/schematest"
	"larchmere.example/blindlot/internal/wire/chat"
)

func bound(t testing.TB, schema string) *machine {
	g := NewGrammar()
	return machineOf(t, g.Root(g.Value(chat.Schema(schema))))
}

func TestAGrammarAllowsEveryValidValueOfRandomSchemasAndFewOthers(t *testing.T) {
	leftToTheCheck := regexp.MustCompile(`"(if|patternProperties)"`) // and so is any keyword under them
	var valid, invalid, left int
	for seed := range uint64(1000) {
		g := schematest.Generator{Rand: rand.New(rand.NewPCG(seed, 7)), Draft7: seed%4 == 0, Used: map[string]bool{}}
		schema := schematest.Inviting(g.Schema(1 + g.IntN(3)))
		v, _ := compile(schema)
		m, refusal := bound(t, schema), parseAndCheck(withSchema(schema))
		for range 30 {
			value := g.Value(2)
			orders := schematest.Orders(value)
			if len(orders) > 12 {
				continue
			}
			switch err, allowed := new(Validation).Validate(v, value), slices.ContainsFunc(orders, m.matches); {
			case err == nil && refusal != nil && strings.Contains(refusal.Error(), "contradict"), err == nil && refusal == nil && !allowed:
				t.Fatalf("seed %d: %s forbids %s: %v", seed, schema, value, refusal)
			case err == nil:
				valid++
			case slices.ContainsFunc(strings.Fields(`"enum" "const" "required" "items" "prefixItems" "properties" "minItems" "maxItems"`), func(keyword string) bool {
				return refusal == nil && !leftToTheCheck.MatchString(schema) && strings.HasSuffix(err.Error(), keyword)
			}):
				if invalid++; allowed {
					left++
				}
			}
		}
	}
	if valid < 5000 || invalid < 1000 || left > invalid/50 {
		t.Errorf("%d values were valid. Of %d that break a keyword that grammars enforce, %d were left to the check", valid, invalid, left)
	}
}

func TestAGrammarAllowsWhatZodAndPydanticTake(t *testing.T) {
	file, _ := os.ReadFile("testdata/generated.jsonl")
	for line := range strings.Lines(string(file)) {
		var c generated
		json.Unmarshal([]byte(line), &c, json.MatchCaseInsensitiveNames(true))
		m := bound(t, string(c.Schema))
		for _, value := range c.Valid {
			if !m.matches(string(value)) {
				t.Errorf("%s: %s is forbidden", c.By, value)
			}
		}
	}
}

func TestAGrammarLeadsAModelToItsSchema(t *testing.T) {
	const record = `"type":"object","required":["b","a"],"properties":{"a":{"const":1},"o":{"const":2},"b":{"const":3}}`
	for schema, forbidden := range map[string][]string{
		`{` + record + `}`: {`{"b":3,"a":1}`, `{"a":1}`, `{"x":0,"a":1,"b":3}`, `{"a":1,"b":3,"x":0}`, `{"a":1,"b":3,"o":1}`, `{"o":2,"a":1,"o":2,"b":3}`, `{"a":1,"b":3,"a":1}`, `[]`},
		`{` + record + `,"additionalProperties":true}`:  {`{"p":0,"q":0,"r":0,"s":0,"t":0,"a":1,"b":3}`},
		`{` + record + `,"additionalProperties":false}`: {`{"a":1,"b":3,"x":0}`},
		`{"properties":{"µ":{"const":1}}}`:              {`{"\u00B5":2}`},
		`{"oneOf":[{"properties":{"t":{"const":"a"},"v":{"type":"null"}}},{"properties":{"t":{"enum":["b",2]},"v":{"type":"string"}}}]}`: {`{"t":"a","v":""}`, `{"t":2.0,"v":null}`},
		`{"type":"string","format":"date-time"}`:        {`"2024-13-02T03:04:05Z"`, `"today"`},
		`{"type":"string","minLength":2,"maxLength":3}`: {`"\ud83d\ude00"`, `"abcd"`},
		`{"enum":[2,2.5,0.05]}`:                         {`2.05`, `25`, `5e-03`, `-2`},
		`{"type":"object"}`:                             {`{"a":01}`, `{"a":1,}`, `{"a":"` + "\n" + `"}`, `{"a":1.}`, `[]`},
	} {
		m := bound(t, schema)
		for _, value := range forbidden {
			if m.matches(value) {
				t.Errorf("%s allows %s", schema, value)
			}
		}
	}
}

func TestAGrammarAllowsJustTheIntegersOfARange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	number := func() int64 { return int64(random.Uint64()) >> random.IntN(64) }
	for range 100 {
		ends := []int64{number(), number()}
		slices.Sort(ends)
		lower, upper := random.IntN(3) > 0, random.IntN(3) > 0
		schema := `{"type":"integer"` + map[bool]string{true: fmt.Sprint(`,"minimum":`, ends[0])}[lower] + map[bool]string{true: fmt.Sprint(`,"maximum":`, ends[1])}[upper] + "}"
		m := bound(t, schema)
		for i := range 60 {
			n := big.NewInt([]int64{ends[0], ends[1], 0, number()}[min(i/3, 3)])
			n.Add(n, big.NewInt(int64(i%3-1)))
			if m.matches(n.String()) != ((!lower || n.Cmp(big.NewInt(ends[0])) >= 0) && (!upper || n.Cmp(big.NewInt(ends[1])) <= 0)) {
				t.Fatalf("the grammar of %s is wrong about %v", schema, n)
			}
		}
	}
}

func TestAToolIsShownAsTheAppWroteItWithAllPropertiesAtItsRoot(t *testing.T) {
	for schema, added := range map[string]string{
		`{"properties":{"b":{"pattern":"\\d","nullable":true},"a":true},"required":[],"x":[null,{}]}`:              ``,
		`{"$ref":"#/$defs/a","$defs":{"a":{"required":["b"],"properties":{"b":{"const":1}}}}}`:                     `,"properties":{"b":{"const":1}},"required":["b"]`,
		`{"oneOf":[{"required":["a"],"properties":{"a":{"const":1}}},{"properties":{"a":{"const":2},"b":false}}]}`: `,"properties":{"a":{"anyOf":[{"const":1},{"const":2}]},"b":false}`,
	} {
		// Another test says where objects are closed.
		if got := NewGrammar().Shown(chat.Schema(schema)); strings.ReplaceAll(string(got), `,"additionalProperties":false`, "") != schema[:len(schema)-1]+added+"}" {
			t.Errorf("%s is shown as %s", schema, got)
		}
	}
}

func TestAToolWithEmptyPropertiesTakesNoArguments(t *testing.T) {
	g := NewGrammar()
	if m := machineOf(t, g.Root(g.Parameters(chat.Schema(`{"type":"object","properties":{}}`)).JSON())); !m.matches(`{}`) || m.matches(`{"a":1}`) {
		t.Error("the model may invent arguments, or cannot leave them out")
	}
}

func TestARequiredPropertyThatComesEarlyIsNotForcedIntoAnOptionalOne(t *testing.T) {
	m := bound(t, `{"required":["drug","dose"],"properties":{"drug":{},"dose":{},"dose_max":{}}}`)
	for value, want := range map[string]bool{`{"dose":1,"drug":2}`: true, `{"drug":2,"dose":1}`: true, `{"dose":1}`: false, `{"dose":1,"drug":2,"dose":1}`: false} {
		if m.matches(value) != want {
			t.Errorf("%s is allowed: %t", value, !want)
		}
	}
}

func TestAModelCannotGoRoundInOptionalProperties(t *testing.T) {
	object := func(value string, names ...int) string {
		var pairs []string
		for _, name := range names {
			pairs = append(pairs, fmt.Sprintf(`"%c":%s`, 'a'+name, value))
		}
		return "{" + strings.Join(pairs, ",") + "}"
	}
	random := rand.New(rand.NewPCG(1, 1))
	for optional := 1; optional <= 15; optional++ {
		shuffled := random.Perm(optional)
		inOrder := slices.Sorted(slices.Values(shuffled))
		m := bound(t, `{"required":["y","z"],"additionalProperties":false,"properties":`+object("{}", slices.Concat([]int{24, 25}, inOrder)...)+`}`)
		matches := func(names ...[]int) bool {
			return m.matches(object("1", slices.Concat([]int{24, 25}, slices.Concat(names...))...))
		}
		if !matches(inOrder) || !matches(shuffled) {
			t.Errorf("of %d optional properties, an order is forbidden", optional)
		}
		for i := range optional {
			if matches(inOrder, inOrder[i:i+1]) || matches(shuffled[:i+1], shuffled[i:i+1]) || optional <= 8 && matches(shuffled, shuffled[i:i+1]) {
				t.Errorf("of %d optional properties, one may come twice", optional)
			}
		}
	}
}

func TestAStartThatTheAppWroteIsAdmittedInItsOwnOrderAndSpacing(t *testing.T) {
	for _, start := range []string{`{"unit": "mg", "drug": "x", "dose":`, `{"drug": "x",  "unit"	: "mg", "dose":`, "{\"drug\": \"\\\"dose\\\": \", \n \"unit\": 1, \"dose\":"} {
		g := NewGrammar()
		g.Admit(start)
		m := machineOf(t, g.Root(g.Value(chat.Schema(`{"required":["drug","unit","dose"],"properties":{"drug":{},"unit":{},"dose":{"type":"integer"}}}`))))
		if !m.matches(start+"5}") || m.matches(start+`"5"}`) {
			t.Errorf("%q cannot go on, or is no longer bound", start)
		}
	}
}

func TestAStartTakesNoOrderFromAnotherObject(t *testing.T) {
	g := NewGrammar()
	g.Admit(`{"max":4,`)
	m := machineOf(t, g.Root(g.Value(chat.Schema(`{"required":["max","dose"],"properties":{"max":{},"dose":{"required":["min","max"],"properties":{"min":{},"max":{}}}}}`))))
	if !m.matches(`{"max":4,"dose":{"min":200,"max":800}}`) {
		t.Error("the inner object may not have the schema's order")
	}
}

func TestAMarkBindsAModelOnlyWithALead(t *testing.T) {
	g := NewGrammar()
	m := machineOf(t, g.Root(g.Through("<c>", Literal("<f=a>"), true, "<f=")))
	for text, want := range map[string]bool{
		"a <c> b": true, "<c></c>": true, "<c>": true, "<c> <f": true, "<c>< f>": true, "<c>< f=b": false, "<c><c>\n  <f=a>": true, "<c> or <c><f=a>": true,
		"<c><f=b>": false, "<c>\n\n\n<f=a> b": false, "<c><c><f=": false, "<c><f<c><f=b>": false,
	} {
		if m.matches(text) != want {
			t.Errorf("%q is allowed: %t", text, !want)
		}
	}
}

func TestNestedAndNeighbouringUnionsStaySmall(t *testing.T) {
	var rules []string
	for i := range 12 {
		rules = append(rules, fmt.Sprintf(`{"anyOf":[{"properties":{"a%d":{"const":false}}},{"required":["b%[1]d"]}]}`, i))
	}
	values := map[string]string{`{"properties":{"c":{"const":1}},"allOf":[` + strings.Join(rules, ",") + `]}`: `{"b11":0,"c":1}`}
	for _, level := range []string{
		`{"allOf":[{"properties":{"id":{"const":1}}},{"properties":{"k":§}}]}`,
		`{"properties":{"k":§},"oneOf":[{"required":["k"]},{"properties":{"id":{"const":1}}}]}`,
	} {
		schema := `{"const":1}`
		for range 10 {
			schema = strings.Replace(level, "§", schema, 1)
		}
		values[schema] = strings.Repeat(`{"k":`, 10) + "1" + strings.Repeat("}", 10)
	}
	for schema, value := range values {
		m, shown := bound(t, schema), NewGrammar().Shown(chat.Schema(schema))
		if wrong := strings.Replace(value, ":1}", ":2}", 1); len(shown) > 2*len(schema) || !m.matches(value) || m.matches(wrong) {
			t.Errorf("%.80s grows from %d bytes to %d, and its grammar allows %s: %t", schema, len(schema), len(shown), wrong, m.matches(wrong))
		}
	}
}

func FuzzSchema(f *testing.F) {
	f.Add([]byte(`{"$ref":"#/$defs/a_b","$defs":{"a_b":{"items":[{"$ref":"#/$defs/a_b/items/1"},{},true]}},"definitions":{"c":{"allOf":[{"$ref":"#/definitions/d"}]},"d":{}}}`), `[]`)
	f.Add([]byte(`{"properties":{"a":{"pattern":"^\\d+$"},"b":{"items":{"$ref":"#"},"uniqueItems":true}},"not":{"enum":[1]}}`), `{"a":"1","b":[{}]}`)
	for seed := range uint64(8) {
		schema, value := schematest.Generator{Rand: rand.New(rand.NewPCG(seed, 1))}.Example()
		f.Add([]byte(schema), value)
	}
	f.Fuzz(func(t *testing.T, data []byte, text string) {
		var s chat.Schema
		if chat.Decode(data, &s) != nil || len(s) == 0 {
			return
		}
		if d, err := readDocument(s); err != nil || NewGrammar().check(d) != nil {
			return
		}
		if v, err := compile(string(s)); err == nil {
			new(Validation).Validate(v, text)
		}
		if _, err := decode([]byte(text)); bound(t, string(s)).matches(text) && err != nil && !strings.Contains(err.Error(), "duplicate") {
			t.Fatalf("%s allows %q, which is not JSON", s, text)
		}
		if shown := NewGrammar().Shown(s); !jsontext.Value(shown).IsValid() {
			t.Fatalf("%s became %s", s, shown)
		}
	})
}

func TestANumberThatATemplateWouldRoundIsQuoted(t *testing.T) {
	if got := QuoteLongNumbers(`[2.5e-7,0.0000125,12345.67,0.000125,1e9,12345678]`); got != `["2.5e-7","0.0000125","12345.67",0.000125,1e9,12345678]` {
		t.Error(got)
	}
}

func BenchmarkGrammar(b *testing.B) {
	schema, _ := schematest.Generator{Rand: rand.New(rand.NewPCG(3, 1))}.Example()
	for b.Loop() {
		g := NewGrammar()
		g.Root(g.Value(chat.Schema(schema)))
	}
	b.ReportMetric(float64(len(schema)), "schema-bytes")
}

// JSON Schema allows further properties where an object does not mention them, but a small model that may add its own never stops.
func TestAModelIsShownWhichObjectsItsGrammarCloses(t *testing.T) {
	if bound(t, `{"properties":{"a":{}}}`).matches(`{"a":1,"b":2}`) {
		t.Error("the grammar allows a further property")
	}
	// A § stands where the shown schema closes an object.
	for _, want := range []string{
		`{"required":["b"],"properties":{"a":{"type":"number"},"b":{"$ref":"#/$defs/b"}},"$defs":{"b":{"items":{"properties":{"c":{"enum":[1]}}§}}}§}`,
		`{"properties":{"a":{"type":"object"},"b":{"allOf":[{"properties":{"c":{}}},{"properties":{"d":{}}}]}},"additionalProperties":true}`,
		`{"properties":{"a":{"default":{"properties":{"b":1}}}},"additionalProperties":false}`,
	} {
		if got := NewGrammar().Shown(chat.Schema(strings.ReplaceAll(want, "§", ""))); string(got) != strings.ReplaceAll(want, "§", `,"additionalProperties":false`) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// vLLM's time to compile a grammar grows with the largest count of a class, and each chat waits for that.
func TestAnIndentHasUpTo128BlanksWithNoLongCount(t *testing.T) {
	g := NewGrammar()
	grammar := g.Root(g.Value(chat.Schema(`{"type":"array"}`)))
	m := machineOf(t, grammar)
	for blanks := range 140 {
		if got := m.matches("[\n" + strings.Repeat(" \t ", blanks)[:blanks] + "1]"); got != (blanks <= 128) {
			t.Errorf("%d blanks are allowed: %t", blanks, got)
		}
	}
	if long := regexp.MustCompile(`\]\{(\d+,)?\d\d+\}`).FindString(string(grammar)); long != "" {
		t.Errorf("the grammar has a class with the count %s", long)
	}
}
