package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A script is how a template writes a call, with a bar around each mark. ¶ stands for the tool's name, § for the arguments or a value, and @ for a value's name.
type script struct{ call, argument, between string }

var scripts = map[string]script{
	"JSON":           {call: "|<tool_call>|\n|{||\"name\": \"|¶|\", \"arguments\": |§|}|\n|</tool_call>|", between: "\n"},
	"bare JSON":      {call: `|{||"name": "|¶|", "parameters": |§|}|`},
	"a name first":   {call: "|[TOOL_CALLS]|¶|[ARGS]|§"},
	"tags":           {"|<tool_call>|\n|<function=|¶|>|\n§|</function>|\n|</tool_call>|", "|<parameter=|@|>|\n§\n|</parameter>|\n", "\n"},
	"keys":           {"|<tool_call>|¶§|</tool_call>|", "|<arg_key>|@|</arg_key>||<arg_value>|§|</arg_value>|", ""},
	"keys, on lines": {"|<tool_call>|¶\n§|</tool_call>|", "|<arg_key>|@|</arg_key>|\n|<arg_value>|§|</arg_value>|\n", "\n"},
}

// write returns the pieces of some calls. Those at odd indexes are marks.
func (s script) write(calls ...chat.FunctionCall) []string {
	var written []string
	for _, call := range calls {
		arguments := call.Arguments
		if s.argument != "" {
			in := jsontext.NewDecoder(strings.NewReader(arguments))
			arguments = ""
			for in.ReadToken(); in.PeekKind() != '}'; {
				token, _ := in.ReadToken()
				name := token.String()
				value, _ := in.ReadValue()
				if text, err := jsontext.AppendUnquote(nil, value); err == nil {
					value = text
				}
				arguments += strings.NewReplacer("@", name, "§", string(value)).Replace(s.argument)
			}
		}
		written = append(written, strings.NewReplacer("¶", string(call.Name), "§", arguments).Replace(s.call))
	}
	return strings.Split(strings.Join(written, s.between), "|")
}

// form returns what the node learns of a script, for a request that does not demand a call.
func (s script) form() *callForm {
	return callFormOf(func(calls ...chat.FunctionCall) string { return strings.Join(s.write(calls...), "") }).amongWords()
}

// appGets returns the words and calls of an answer that arrives in pieces of some size, under the node's reader and its checks.
func appGets(form *callForm, parameters, text string, size int) (words string, calls []chat.FunctionCall, _ error) {
	said, _, err := gatherCalls(form, parameters, text, "stop", size)
	if err != nil {
		return "", nil, err
	}
	for _, call := range said.ToolCalls {
		calls = append(calls, chat.FunctionCall{Name: chat.Name(call.Function.Name), Arguments: compact(call.Function.Arguments)})
	}
	return said.Text(), calls, (&terms{binding: &binding{form: form}, tools: []chat.Name{"f", "ff"}}).check(said)
}

const slipSchema = `{"properties":{"drug":{"type":"string"},"mg":{"type":"number"},"note":{"type":["string","null"]},"days":{"type":"array"},"code":{"type":"string"}}}`

// someCalls returns valid calls of f, under slipSchema, and of ff, which takes anything. Their texts quote some marks in mid-line.
func someCalls(dice *rand.Rand, marks []string) (calls []chat.FunctionCall) {
	pick := func(texts ...string) string { return texts[dice.IntN(len(texts))] }
	text := func() (text string) {
		for range dice.IntN(4) {
			text += pick("ibuprofen", " ", "\n", "é", `"`, `\`, "a<5", "b>", "}", "f", "(5)", "x"+pick(append(marks, "")...)+"y")
		}
		return quoted(text)
	}
	for range 1 + dice.IntN(3) {
		pairs := []string{`"drug":` + text(), `"mg":` + pick("200", "5e-05"), `"note":` + pick("null", text()), `"days":[1,` + text() + "]", `"code":` + pick(`"250.10"`, `"null"`, text())}
		dice.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
		call := chat.FunctionCall{Name: "f", Arguments: "{" + strings.Join(pairs[:dice.IntN(len(pairs)+1)], ",") + "}"}
		if dice.IntN(5) == 0 {
			call = chat.FunctionCall{Name: "ff", Arguments: pick("{}", `{"any":[2]}`, `{"any":"a b"}`)}
		}
		calls = append(calls, call)
	}
	return calls
}

// slips returns each text that some pieces come to if one mark is dropped, with or without the line break on either side, or doubled.
func slips(pieces []string) (texts []string) {
	for i := 1; i < len(pieces); i += 2 {
		before, mark, after := strings.Join(pieces[:i], ""), pieces[i], strings.Join(pieces[i+1:], "")
		start, end := strings.TrimSuffix(before, "\n"), strings.TrimPrefix(after, "\n")
		texts = append(texts, before+after, start+after, before+end, start+end, before+mark+mark+after)
		if mark != ">" { // which on a line of its own is a valid start of a text
			texts = append(texts, before+mark+"\n"+mark+after)
		}
	}
	return texts
}

func TestAnAppGetsTheCallsThatWereMeantOrAnError(t *testing.T) {
	for name, s := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			form, slipped, mended := s.form(), 0, 0
			var marks []string
			for i, piece := range s.write(chat.FunctionCall{Name: "f", Arguments: `{"a":1}`}) {
				if i%2 == 1 {
					marks = append(marks, piece)
				}
			}
			for seed := range uint64(150) {
				dice := rand.New(rand.NewPCG(seed, 53))
				quotes, words := seed%3 == 0, []string{"", "I have logged it.\n"}[seed%2]
				meant := someCalls(dice, nil)
				if quotes {
					meant = someCalls(dice, marks)
				}
				pieces := s.write(meant...)
				said, got, err := appGets(form, slipSchema, words+strings.Join(pieces, ""), 1+dice.IntN(9))
				// Only a text between tags that quotes a mark may fail.
				if err == nil && (!slices.Equal(got, meant) || said != strings.TrimSpace(words)) || err != nil && (!quotes || form.tags == nil) {
					t.Fatalf("seed %d: %q came as %q and %v: %v", seed, strings.Join(pieces, ""), said, got, err)
				}
				for _, text := range slips(pieces) {
					_, got, err := appGets(form, slipSchema, words+text, 1+dice.IntN(40))
					if slipped++; err == nil && !slices.Equal(got, meant) {
						t.Fatalf("seed %d: for %v\n%q came as\n%v", seed, meant, words+text, got)
					} else if err == nil {
						mended++
					}
				}
			}
			t.Logf("of %d slips, %d gave the calls that were meant, and the rest an error", slipped, mended)
		})
	}
}

func TestATextBetweenTagsEndsWhereItsModelMeant(t *testing.T) {
	const start, end, fails = "<tool_call>\n<function=f>\n<parameter=drug>", "\n</function>\n</tool_call>", "fails"
	for written, want := range map[string]string{
		"\n</parameter>": "",
		"\nIt says <parameter>20</parameter> mg\n</parameter>":       "It says <parameter>20</parameter> mg",
		"\n<a><function>b</function></a>\n<tool_call>\n</parameter>": "<a><function>b</function></a>\n<tool_call>",
		"on one line</parameter>":                                    "on one line",
		"\n<a>\n</parameter>\n</a>\n</parameter>":                    fails,
		"\nIt says <parameter>20</parameter>":                        fails,
		"\nlast" + end + "\n</parameter>":                            fails,
		"\n    null\n    </parameter>":                               fails,
		"\r\nibuprofen\r\n</parameter>":                              fails,
		"\nibuprofen\n</param>\n<parameter=mg>\n2\n</parameter>":     fails,
	} {
		for size := 1; size <= len(start+written+end); size++ {
			_, got, err := appGets(scripts["tags"].form(), slipSchema, start+written+end, size)
			if (err != nil) != (want == fails) || err == nil && got[0].Arguments != `{"drug":`+quoted(want)+"}" {
				t.Fatalf("%q, %d at a time, came as %v: %v", written, size, got, err)
			}
		}
	}
}

func TestATextBetweenTagsBecomesOnlyAValueThatItsSchemaAllows(t *testing.T) {
	const text, either, fails = `{"type":"string"}`, `{"type":["string","number"]}`, "fails"
	of := func(v string) string { return `{"properties":{"v":` + v + `}}` }
	var record []string
	for i := range 40 {
		record = append(record, fmt.Sprintf(`"z%d":"9021%[1]d"`, i))
	}
	for _, c := range []struct{ parameters, meant, want string }{
		{parameters: `{"patternProperties":{"^z":` + text + `}}`, meant: `{"a":null,` + strings.Join(record, ",") + `}`},
		{parameters: of(`{"anyOf":[` + text + `,{"type":"array","items":` + text + `}]}`), meant: `{"v":"[12]"}`},
		{parameters: of(`{"anyOf":[` + text + `,{"type":"array","items":` + text + `}]}`), meant: `{"v":["12"]}`},
		{parameters: of(`{"anyOf":[` + text + `,{"type":"object","required":["url"]}]}`), meant: `{"v":"{\"dose\": 20}"}`},
		{parameters: of(`{"anyOf":[` + text + `,{"type":"integer","maximum":5}]}`), meant: `{"v":"4711"}`},
		{parameters: of(`{"anyOf":[{"anyOf":[{"not":{}},` + text + `]},{"type":"null"}]}`), meant: `{"v":"250.10"}`},
		{parameters: of(`{"anyOf":[{"anyOf":[{"not":{}},` + text + `]},{"type":"null"}]}`), meant: `{"v":null}`},
		{parameters: of(`{"type":["string","integer"],"not":{"type":"integer"}}`), meant: `{"v":"4711"}`},
		{parameters: of(`{"oneOf":[` + either + `,{"type":"number"}]}`), meant: `{"v":"4711"}`},
		{parameters: `{"anyOf":[{"properties":{"v":` + text + `,"k":{"const":"code"}}},{"properties":{"v":{"type":"number"},"k":{"const":"dose"}}}]}`, meant: `{"v":"250.10","k":"code"}`},
		{parameters: `{"anyOf":[{"properties":{"v":{"enum":["1"]},"k":{"const":"code"}}},{"properties":{"v":{"type":"number"},"k":{"const":"dose"}}}]}`, meant: `{"v":1,"k":"dose"}`},
		{parameters: `{"anyOf":[{"properties":{"v":` + text + `}},{"properties":{"k":{}}}]}`, meant: `{"v":"4711"}`},
		{parameters: `{"properties":{"v":` + either + `,"w":` + either + `},"if":{"required":["w"]},"then":{"properties":{"v":` + text + `,"w":{"type":"number"}}}}`, meant: `{"v":"250.30","w":2}`},
		{parameters: `{"properties":{"v":` + either + `,"k":{}},"dependentSchemas":{"k":{"properties":{"v":` + text + `}}}}`, meant: `{"v":"250.30","k":"a"}`},
		// A tool that is not strict may have a careless schema.
		{parameters: `{"properties":{"v":{"type":"STRING"},"w":{"type":"str"},"x":{"type":"INTEGER"}}}`, meant: `{"v":"4711","w":"true","x":5}`},
		{parameters: `{"properties":{"v":{"type":["string","null"],"required":true},"w":{"format":"date-time","ge":1}}}`, meant: `{"v":null,"w":"soon"}`},
		{of(`{"type":"Code"}`), `{"v":"E11"}`, ""},
		{of(`{"type":"Code"}`), `{"v":"4711"}`, fails},
		{of(`"string"`), `{"v":"4711"}`, fails},
		{`{"unevaluatedProperties":` + text + `}`, `{"v":"4711"}`, fails},
		{of(`{"type":["string","number"],"maximum":5,"maxLength":1}`), `{"v":"4711"}`, fails},
	} {
		for _, s := range []script{scripts["tags"], scripts["keys"]} {
			written, got := strings.Join(s.write(chat.FunctionCall{Name: "f", Arguments: c.meant}), ""), fails
			_, calls, err := appGets(s.form(), c.parameters, written, 3)
			if err == nil {
				got = calls[0].Arguments
			}
			if got != cmp.Or(c.want, c.meant) {
				t.Errorf("under %s, %s came as %s: %v", c.parameters, c.meant, got, err)
			}
		}
	}
}

func TestAStreamGetsATextAsItComesAndTheLastBraceOnlyWithTheCallsEnd(t *testing.T) {
	reader := scripts["tags"].form().reader(map[chat.Name]schema.Parameters{"f": schema.NewGrammar().Parameters(chat.Schema(slipSchema))})
	for _, step := range [][2]string{
		{"<tool_call>\n<function=f>\n<parameter=drug>\nibu", `{"drug":"ibu`},
		{"profen\n</parameter>\n<parameter=note>\nnull\n</parameter>\n<parameter=mg>\n2\n</parameter>\n</fun", `profen"`},
		{"ction>", `,"note":null,"mg":2}`},
	} {
		if out, err := reader.read(step[0]); err != nil || out.ToolCalls[0].Function.Arguments != step[1] {
			t.Fatalf("%q gave %+v: %v", step[0], out, err)
		}
	}
}

func TestAnExampleOfACallIsNotMade(t *testing.T) {
	const call = "<function=f>\n<parameter=mg>\n200\n</parameter>\n</function>"
	for text, made := range map[string]bool{
		call + "\n</tool_call>":                                            true,
		"I have logged it.\n" + call + "\n</tool_call>":                    true,
		"I will not log it. If you ask me to, I write:\n" + call:           false,
		"It would be:\n```xml\n" + call + "\n</tool_call>\n```":            false,
		"It would be:\n```xml\n" + call + "\n```":                          false,
		"It would be `" + call + "`":                                       false,
		"The tool with no arguments is called as <function=ff></function>": false,
	} {
		for size := 1; size <= len(text); size++ {
			if _, got, err := appGets(scripts["tags"].form(), slipSchema, text, size); (err == nil) != made || made && len(got) != 1 {
				t.Errorf("%q, %d at a time, came as %v: %v", text, size, got, err)
				break
			}
		}
	}
	// Some SDKs run a tool as soon as its streamed arguments are JSON.
	reader := scripts["tags"].form().reader(map[chat.Name]schema.Parameters{"f": schema.NewGrammar().Parameters(chat.Schema(slipSchema))})
	if out, _ := reader.read(call); strings.HasSuffix(argumentsOf(out), "}") {
		t.Errorf("a stream got %s of a call with neither mark", argumentsOf(out))
	}
}
