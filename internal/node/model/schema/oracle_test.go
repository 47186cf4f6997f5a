package schema

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"larchmere.example/blindlot/internal/testkit/schematest"
)

func oracleFor(schema string, draft *jsonschema.Draft) (*jsonschema.Schema, error) {
	c := jsonschema.NewCompiler()
	c.DefaultDraft(draft)
	c.AssertFormat()
	parsed, err := jsonschema.UnmarshalJSON(strings.NewReader(schema))
	if err == nil {
		err = c.AddResource("urn:schema", parsed)
	}
	if err != nil {
		return nil, err
	}
	return c.Compile("urn:schema")
}

func TestAnIndependentValidatorAgreesOnRandomSchemasAndValues(t *testing.T) {
	used, verdicts := map[string]bool{"nullable": true}, map[string]int{} // that one is OpenAPI's
	for seed := range uint64(4000) {
		g, draft := schematest.Generator{Rand: rand.New(rand.NewPCG(seed, 11)), Draft7: seed%4 == 0, Used: used}, jsonschema.Draft2020
		if g.Draft7 {
			draft = jsonschema.Draft7
		}
		schema := g.Schema(1 + g.IntN(3))
		oracle, err := oracleFor(schema, draft)
		v, ours := compile(schema)
		if err != nil || ours != nil {
			t.Fatalf("seed %d: %s: %v, %v", seed, schema, err, ours)
		}
		for range 40 {
			text := g.Value(2)
			value, _ := jsonschema.UnmarshalJSON(strings.NewReader(text))
			want, got := oracle.Validate(value), new(Validation).Validate(v, text)
			if (want == nil) != (got == nil) {
				t.Fatalf("seed %d: %s\nwith %s\ngot %v, want %v", seed, schema, text, got, want)
			}
			verdicts[fmt.Sprint(got)]++
		}
	}
	t.Logf("%d of 160000 values were valid", verdicts["<nil>"])
	readByOthers := []string{"$ref", "allOf", "then", "else", "minContains", "maxContains", "nullable"}
	for keyword := range keywords {
		if !used[keyword] || verdicts[fmt.Sprintf("it breaks the schema's %q", keyword)] == 0 && !slices.Contains(readByOthers, keyword) {
			t.Errorf("%q has decided no case", keyword)
		}
	}
}
