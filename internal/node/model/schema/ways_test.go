package schema

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func TestOnlyExpressionsThatWouldHoldUpAServerAreRefused(t *testing.T) {
	regex := func(text string) any { return map[string]any{"structured_outputs": map[string]any{"regex": text}} }
	grammar := func(text string) any { return map[string]any{"grammar": text} }
	union := func(members int, pattern string) any {
		list := make([]any, members)
		for i := range list {
			list[i] = map[string]any{"type": "string", "pattern": pattern}
		}
		return map[string]any{"json_schema": map[string]any{"anyOf": list}}
	}
	var codes, words []string
	for i := range 400 {
		codes, words = append(codes, fmt.Sprintf("A%03d", i)), append(words, string([]rune{0x4e00 + rune(i), '痛'}))
	}
	drugs := func(count int) string { // not sorted, and some are the start of others
		var list []string
		for i := range count {
			list = append(list, fmt.Sprintf(`"%c%cmo%c"`, 'a'+i%26, 'a'+i/2%23, 'a'+i%7))
			if i%10 == 0 {
				list = append(list, list[len(list)-1][:6]+`, oral"`)
			}
		}
		return "\ndrug ::= " + strings.Join(list, " | ")
	}
	for i, c := range []struct {
		fields any
		passes bool
	}{
		{grammar("root ::= " + strings.Repeat("b ", 140) + "\nb ::= " + strings.Repeat("c ", 100) + "\nc ::= [a-z]?"), false},
		{regex(strings.Repeat(".?", 1000)), false},
		{regex(strings.Repeat("(a|)", 500)), false},
		{regex(strings.Repeat(".{0,999}", 200)), false},
		{regex(strings.Repeat(".{1,999}a", 20)), false},
		{union(1, "^"+strings.Repeat("a?", 1000)+"$"), false},
		{union(100, `^\d{1,4} ?(mg|ml)$`), true},
		{union(1, "^("+strings.Join(codes, "|")+")$"), true},
		{regex(strings.Repeat(`.{0,999}\n`, 100)), true},
		{regex(`(\w{1,20} ?){1,50}`), true},
		{regex(`.{1,200}, .{1,200}: .{1,500}`), true},
		{regex(`[^@]{1,64}@.{1,255}\.[a-z]{2,63}`), true},
		{grammar(`root ::= "{" ` + strings.Repeat(`s ":" ws s "," ws `, 30) + `"}"` + "\n" + `s ::= "\"" [^"]{0,500} "\""` + "\nws ::= [ \\n]{0,20}"), true},
		{grammar(`root ::= "` + strings.Join(words, `" | "`) + `"`), true},
		{grammar(`root ::= "` + strings.Repeat("ab", 7000) + `"`), true},
		{grammar(`root ::= drug` + drugs(1200)), true},
		{grammar(`root ::= drug (", " drug){0,9}` + drugs(1200)), true},
		{grammar(`root ::= (drug " "?)+ [0-9]+ " mg"` + drugs(1200)), true},
		{grammar(`root ::= drug` + strings.ReplaceAll(drugs(500), ` "`, ` " "? "`)), true},
	} {
		fields, _ := json.Marshal(c.fields)
		err := parseAndCheck(`{"messages":[{"role":"user","content":"a"}],` + string(fields[1:]))
		if (err == nil) != c.passes || err != nil && !strings.Contains(err.Error(), "too many ways") {
			t.Errorf("case %d, %.80s: %v", i, fields, err)
		}
	}
}

func TestNoSchemaHasLlamaFollowTooManyWays(t *testing.T) {
	list := func(count int, item string) string {
		items := make([]string, count)
		for i := range items {
			items[i] = strings.ReplaceAll(item, "§", fmt.Sprint(i))
		}
		return strings.Join(items, ",")
	}
	lists := func(count int, item string) string {
		return `{"$defs":{"a":` + item + `},"anyOf":[` + list(count, `{"items":{"$ref":"#/$defs/a"},"maxItems":1§}`) + `]}`
	}
	codes := func(count int) string {
		return `{"type":["string","null"],"enum":[null,` + list(count, `"code-§"`) + `]}`
	}
	var chinese []string
	for i := range rune(9000) {
		chinese = append(chinese, `"`+string([]rune{0x4e00 + i%1500, 0x4e00 + i, '痛'})+`"`)
	}
	tagged := func(count int, more string) string {
		return `{"anyOf":[` + list(count, `{"required":["t"],"properties":{"t":{"enum":["a§","b§"]},"c":{"items":{"$ref":"#"}}}`+more+`}`) + `]}`
	}
	nested := func(before, value, after string) string {
		return strings.Repeat(before, 40) + value + strings.Repeat(after, 40)
	}
	for name, c := range map[string]struct{ schema, value string }{
		"15,000 codes":                   {codes(15000), `"code-14999"`},
		"9,000 words in Chinese":         {`{"enum":[` + strings.Join(chinese, ",") + `]}`, `"\u4e00一痛"`},
		"9,000 first letters":            {`{"enum":[` + regexp.MustCompile(`"[^",]`).ReplaceAllString(strings.Join(chinese, ","), `"`) + `]}`, `"一痛"`},
		"lists of codes":                 {lists(40, codes(5000)), `["code-1",null]`},
		"lists of numbers":               {lists(40, `{"enum":[`+list(5000, "§")+`]}`), `[4999,1]`},
		"lists of codes under allOf":     {lists(40, `{"allOf":[`+codes(5000)+`]}`), `["code-1"]`},
		"lists of optional properties":   {lists(400, `{"properties":{`+list(500, `"p§":{}`)+`}}`), `[{"p499":1,"p0":2}]`},
		"lists of a tagged union":        {lists(100, `{"anyOf":[`+list(1000, `{"required":["t"],"properties":{"t":{"const":§}}}`)+`]}`), `[{"t":999}]`},
		"lists of wide ranges":           {lists(1000, `{"type":"integer","minimum":-123456789012345,"maximum":987654321098765}`), `[987654321098765]`},
		"many ranges":                    {`{"anyOf":[` + list(1000, `{"type":"integer","minimum":-1§,"maximum":98765432109§}`) + `]}`, `9876543210`},
		"doubling at every third level":  {`{"anyOf":[` + list(2, `{"items":{"items":{"items":{"$ref":"#"}}},"maxItems":1§}`) + `]}`, nested("[", "", "]")},
		"a union that lies deep":         {strings.Repeat(`{"items":`, 40) + `{"anyOf":[` + list(9, `{"enum":[`+list(1000, "§")+`]}`) + `]}` + strings.Repeat("}", 40), nested("[", "7", "]")},
		"tags that come last":            {`{"anyOf":[` + list(2, `{"required":["t"],"properties":{"c":{"$ref":"#"},"t":{"const":§}}}`) + `]}`, nested(`{"c":`, `{"t":0}`, `,"t":1}`)},
		"tags that only seem to differ":  {`{"anyOf":[` + list(2, `{"required":["t"],"properties":{"t":{"const":"a","enum":["§","a"]},"c":{"$ref":"#"}}}`) + `]}`, nested(`{"t":"a","c":`, "1", `}`)},
		"tags that a later part lists":   {`{"anyOf":[` + list(2, `{"allOf":[{"required":["t"],"properties":{"t":{"const":§},"c":{"$ref":"#"}}},{"properties":{"t":{"enum":[0,1]}}}]}`) + `]}`, nested(`{"t":1,"c":`, "1", `}`)},
		"tags that a merge undoes":       {`{"allOf":[{"properties":{"a":{}}},` + tagged(2, "") + `]}`, nested(`{"a":1,"c":[`, "", `],"t":"b1"}`)},
		"a tagged tree":                  {tagged(200, ""), nested(`{"c":[`, "", `],"t":"b7"}`)},
		"a tagged tree that allows more": {tagged(200, `,"additionalProperties":{"$ref":"#"}`), nested(`{"t":"a1","d":`, "1", `}`)},
		"a name that may be escaped":     {`{"properties":{"é":{"$ref":"#"}},"additionalProperties":{"$ref":"#"}}`, nested(`{"\u00e9":`, "1", `}`)},
		"a tree with a name for each":    {`{"anyOf":[` + list(20, `{"properties":{"p§":{"$ref":"#"}}}`) + `]}`, nested(`{"p7":`, "1", `}`)},
		"5,000 names":                    {`{"anyOf":[` + list(1000, `{"properties":{"a§":{},"b§":{},"c§":{},"d§":{},"e§":{}}}`) + `]}`, `{"e7":1}`},
		"a code under a name for each":   {`{"$defs":{"a":` + codes(500) + `},"anyOf":[` + list(50, `{"properties":{"p§":{"$ref":"#/$defs/a"}}}`) + `]}`, `{"p7":"code-7"}`},
		"any JSON":                       {`{"anyOf":[{"type":["string","number","object"]},{"items":{"$ref":"#"}},{"additionalProperties":{"$ref":"#"}}]}`, nested(`[{"a":`, "1", `}]`)},
		"1,000 constants with titles":    {`{"oneOf":[` + list(1000, `{"const":"c§","title":"a"}`) + `]}`, `"c999"`},
		"5,000 listed objects":           {`{"enum":[` + list(5000, `{"a":[§],"b":§}`) + `]}`, `{"a":[7],"b":7}`},
		"many costly patterns":           {`{"anyOf":[` + list(100, `{"type":"string","pattern":"^`+strings.Repeat("a?", 100)+`§$"}`) + `]}`, `"aaa7"`},
		"900 equal alternatives":         {`{"pattern":"^(` + strings.Repeat("a|", 900) + `a){1000}$"}`, `"` + strings.Repeat("a", 1000) + `"`},
	} {
		if err := parseAndCheck(withSchema(c.schema)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		g := NewGrammar()
		grammars := []chat.Grammar{g.Root(g.Value(chat.Schema(c.schema)))}
		if g = NewGrammar(); c.value[0] == '{' {
			grammars = append(grammars, g.Root(g.Parameters(chat.Schema(c.schema)).JSON()))
		}
		if err := parseAndCheck(with(`"tools":[{"type":"function","function":{"name":"f","parameters":` + c.schema + `}}]`)); err != nil {
			t.Errorf("%s, as a tool: %v", name, err)
		}
		for _, grammar := range grammars {
			m := machineOf(t, grammar)
			if allowed := m.matches(c.value); !allowed || m.ways > maxWays || len(grammar) > 5<<20 {
				t.Errorf("%s: a grammar of %d bytes has %d ways, and allows the value: %t", name, len(grammar), m.ways, allowed)
			}
		}
	}
}

func TestATreeMatchesJustItsWords(t *testing.T) {
	letters := []rune("ab\"\\\n\x01é😀")
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 3))
		words := make([]string, 120)
		for i := range words {
			for range random.IntN(4) {
				words[i] += string(letters[random.IntN(len(letters))])
			}
		}
		schema, _ := json.Marshal(map[string]any{"enum": words[:40]})
		tree := bound(t, string(schema))
		for _, word := range words {
			if quoted, _ := json.Marshal(word); tree.matches(string(quoted)) != slices.Contains(words[:40], word) {
				t.Fatalf("%s and its grammar differ on %q", schema, word)
			}
		}
	}
}

// Go's own machine for an expression has the same places, so running it shows whether a shape's counts are bounds.
func TestAShapeBoundsThePlacesThatATextReaches(t *testing.T) {
	letters := []rune("aaaAB1 .\"é\n")
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		pattern := aPattern(random, 2) + aPattern(random, 1)
		if checkExpression(pattern) != nil {
			continue
		}
		parsed, _ := parseExpression(pattern)
		if seed%2 == 0 {
			parsed = asTree(parsed)
		}
		s := shapeOf(parsed)
		machine, _ := syntax.Compile(parsed.Simplify())
		var follow func(at uint32, places map[uint32]bool)
		follow = func(at uint32, places map[uint32]bool) {
			switch step := machine.Inst[at]; step.Op {
			case syntax.InstAlt, syntax.InstAltMatch:
				follow(step.Out, places)
				follow(step.Arg, places)
			case syntax.InstCapture, syntax.InstNop, syntax.InstEmptyWidth:
				follow(step.Out, places)
			case syntax.InstMatch, syntax.InstFail:
			default:
				places[at] = true
			}
		}
		for range 30 {
			for live, bound := []uint32{uint32(machine.Start)}, s.starts; len(live) > 0; bound = s.moves {
				next, moves := map[uint32]bool{}, 0
				for _, at := range live {
					own := map[uint32]bool{}
					follow(at, own)
					maps.Copy(next, own)
					moves += len(own)
				}
				if float64(len(live)) > max(s.live, 1) || float64(moves) > bound {
					t.Fatalf("%s: %d places make %d moves, but the bounds are %v and %v", pattern, len(live), moves, s.live, bound)
				}
				letter := letters[random.IntN(len(letters))]
				live = nil
				for _, at := range slices.Sorted(maps.Keys(next)) {
					if step := machine.Inst[at]; step.MatchRune(letter) {
						live = append(live, step.Out)
					}
				}
				if random.IntN(40) == 0 {
					break
				}
			}
		}
	}
}
