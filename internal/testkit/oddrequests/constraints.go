package oddrequests

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"larchmere.example/blindlot/internal/testkit/schematest"
)

// addConstraint gives most requests a schema, pattern, grammar, choices or tools.
func (g generator) addConstraint(r object) {
	switch g.IntN(12) {
	case 0:
		r["response_format"] = object{"type": "json_object"}
	case 1, 2:
		r["json_schema"] = g.schema()
	case 3, 4:
		r["structured_outputs"] = object{"regex": g.pattern()}
	case 5:
		r["structured_outputs"] = object{"choice": several(pick(g, 1, 1, 3, 1000), g.phrase)}
	case 6:
		r["grammar"] = fmt.Sprintf("root ::= item%s %s\nitem ::= %s | %s", g.count(), pick(g, `""`, `"."`, `"\u0004"`), pick(g, `[a-z ]`, `[^"]`, `.`, `"薬"`), pick(g, `"ab"`, `[0-9]`))
	case 7, 8:
		var tools []object
		for i := range pick(g, 1, 1, 3, 128) {
			parameters := object{"type": "object"}
			if i < 3 {
				parameters["properties"] = object{g.phrase(): g.schema()}
			}
			tools = append(tools, object{"type": "function", "function": object{"name": fmt.Sprint("tool", i), "description": g.phrase(), "strict": g.oneIn(2), "parameters": parameters}})
		}
		r["tools"], r["tool_choice"], r["parallel_tool_calls"] = tools, pick(g, "auto", "required", "required", "none"), g.oneIn(2)
	default:
		return
	}
	// A phone refuses these beside a constraint.
	delete(r, "ignore_eos")
	delete(r, "min_tokens")
}

func (g generator) schema() any {
	usual := schematest.Generator{Rand: g.Rand, Used: map[string]bool{}}
	size := pick(g, 1, 3, 30, 400)
	switch g.IntN(10) {
	case 0:
		return object{"enum": several(10*size, g.phrase)}
	case 1:
		return object{"type": "array", "prefixItems": several(100*size, func() object { return object{} })}
	case 2:
		return object{"type": "string", "pattern": pick(g, "^", "") + g.pattern() + pick(g, "$", "")}
	case 3:
		properties := object{}
		for i := range size {
			properties[fmt.Sprint(g.phrase(), i)] = object{"type": pick(g, "string", "integer", "array")}
		}
		return object{"type": "object", "properties": properties, "additionalProperties": g.oneIn(2)}
	case 4:
		least := pick(g, 0, 1, 999, 1<<30)
		return object{"type": pick(g, "string", "array", "integer"), "minLength": least, "minItems": least, "minimum": pick(g, -1e308, 5e-324, 1e18), "maxItems": least + size}
	case 5, 6:
		return json.RawMessage(usual.Schema(1 + g.IntN(3)))
	default:
		schema, _ := usual.Example()
		return json.RawMessage(schema)
	}
}

func (g generator) count() string {
	return pick(g, "", "", "?", "+", "*", "{2}", "{1,8}", "{1,30}", "{1,200}", "{0,1000}")
}

func (g generator) pattern() string {
	field := func() string {
		class := pick(g, `\d`, `\w`, `\S`, `.`, `[a-z ]`, `[\p{L} ]`, `\p{Han}`, `[^a-z]`, `[\x01-\x08]`, `[\x{40000}-\x{40010}]`, `[\x{d7ff}-\x{e000}]`, `[\x{d800}-\x{dfff}]`,
			"("+regexp.QuoteMeta(g.phrase())+")", `(\w+\s?)`, `(.|ab)`, `(yes|no)`)
		return class + g.count()
	}
	return pick(g, "", "", "(?i)", "(?s)") + strings.Join(several(pick(g, 1, 1, 2, 4, 30), field), pick(g, ",", ",", "", "|"))
}
