package model

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/testkit/schematest"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	schemaSeeds = flag.Uint64("schemas", 50, "how many seeded schemas to try on llama.cpp")
	schemaSuite = flag.String("schema-suite", "", "a folder of the JSON Schema Test Suite, such as tests/draft2020-12")
)

// templateWith returns a chat template that has reasoning, writes each call c in the given way, and ends the prompt with more.
func templateWith(call, more string) string {
	return `{%- for t in tools or [] %}{{ t | tojson }}{% endfor %}
{%- for m in messages %}{{ '<|im_start|>' + m.role + '\n' }}
{%- if m.reasoning_content %}{{ '<think>\n' + m.reasoning_content + '\n</think>\n\n' }}{% endif %}{{ m.content or '' }}
{%- for c in m.tool_calls or [] %}{{ '\n' if m.content or not loop.first }}` + call + `{% endfor %}{{ '<|im_end|>\n' }}
{%- endfor %}{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}` + more + `{% endif %}`
}

// Ways in which templates write a call.
const (
	jsonCall   = `{{ '<tool_call>\n{"name": "' + c.function.name + '", "arguments": ' + (c.function.arguments | tojson) + '}\n</tool_call>' }}`
	bareCall   = `{{ '{"name": "' + c.function.name + '", "parameters": ' + (c.function.arguments | tojson) + '}' }}`
	namedCall  = `{{ '[TOOL_CALLS]' + c.function.name + '[ARGS]' + (c.function.arguments | tojson) }}`
	callWithID = `{{ '<tool_call>{"name": "' + c.function.name + '", "arguments": ' + (c.function.arguments | tojson) + ', "id": "' + c.id + '"}</tool_call>' }}`
	taggedCall = `{{ '<tool_call>\n<function=' + c.function.name + '>\n' }}{% for k, v in c.function.arguments | items %}` +
		`{{ '<parameter=' + k + '>\n' + (v if v is string else 'None' if v is none else v | tojson) + '\n</parameter>\n' }}{% endfor %}{{ '</function>\n</tool_call>' }}`
	keyedCall = `{{ '<tool_call>' + c.function.name }}{% for k, v in c.function.arguments | items %}` +
		`{{ '<arg_key>' + k + '</arg_key><arg_value>' + (v if v is string else v | tojson) + '</arg_value>' }}{% endfor %}{{ '</tool_call>' }}`
)

// A speaker is real llama.cpp with a model that has a token for each of some texts. It says one of them if its grammar lets it.
type speaker struct {
	*Engine
	texts []string
}

func speakerOf(t *testing.T, template string, texts []string, args ...string) speaker {
	texts = slices.Compact(slices.Sorted(slices.Values(texts)))
	model, _ := tinymodel.Write(t, texts...)
	file := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(file, []byte(template), 0o600)
	e := llama(t, append(args, "--model", model, "--chat-template-file", file)...)
	e.server.transport.RegisterProtocol("http", prompter{e.server.transport.Clone()})
	return speaker{e, texts}
}

// A prompter adds a context's biases to a request that has left the node, since they stand for what the model itself wants.
type prompter struct{ next *http.Transport }

type biasKey struct{}

func (p prompter) RoundTrip(r *http.Request) (*http.Response, error) {
	if bias, ok := r.Context().Value(biasKey{}).(map[int]int); ok && r.Method == http.MethodPost {
		body, _ := io.ReadAll(r.Body)
		body = fmt.Appendf(nil, `{"logit_bias":%s,%s`, chat.Encode(bias, 0), body[1:])
		r = r.Clone(r.Context())
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	return p.next.RoundTrip(r)
}

// means returns the answer of a model that wants to say any one of some texts, and then to stop.
func (s speaker) means(t *testing.T, fields string, texts ...string) (chat.Output, error) {
	return s.meansAfter(t, hello, fields, texts...)
}

func (s speaker) meansAfter(t *testing.T, messages, fields string, texts ...string) (chat.Output, error) {
	bias := map[int]int{endToken: 70}
	for _, text := range texts {
		bias[s.tokenOf(text)] = 100
	}
	return s.answers(t, bias, fmt.Sprintf(`{"messages":[%s],"temperature":0,"repeat_penalty":2,%s}`, messages, fields))
}

const endToken = 2

func (s speaker) tokenOf(text string) int { return 260 + '~' - ' ' + slices.Index(s.texts, text) }

func (s speaker) answers(t *testing.T, bias map[int]int, body string) (chat.Output, error) {
	a := new(recorded)
	err := s.Answer(context.WithValue(t.Context(), biasKey{}, bias), &node.Question{Method: http.MethodPost, Path: chat.Path, Body: []byte(body)}, a)
	if err != nil {
		return chat.Output{}, err
	}
	whole, _ := chat.ParseCompletion(a.Bytes())
	if finishReason(whole) == "length" {
		err = errTruncated
	}
	return output(whole), err
}

func strictTool(parameters string) string {
	return `"tools":[{"type":"function","function":{"name":"f","description":"","strict":true,"parameters":` + parameters + `}}]`
}

// argumentsOf returns the arguments of all calls, with their numbers as they are, and their texts in one spelling.
func argumentsOf(out chat.Output) (all string) {
	for _, call := range out.ToolCalls {
		all += compact(call.Function.Arguments)
	}
	return all
}

func compact(text string) string {
	formatted, _ := jsontext.AppendFormat(nil, []byte(text))
	return string(formatted)
}

// asTags writes a call as taggedCall does.
func asTags(arguments string) (tags string) {
	in := jsontext.NewDecoder(strings.NewReader(arguments))
	for in.ReadToken(); in.PeekKind() != '}'; {
		name, _ := in.ReadToken()
		tags += "<parameter=" + name.String() + ">\n"
		value, _ := in.ReadValue()
		text := string(value)
		json.Unmarshal(value, &text)
		tags += text + "\n</parameter>\n"
	}
	return "<tool_call>\n<function=f>\n" + tags + "</function>\n</tool_call>"
}

func TestLlamaLetsAModelWriteEachValidValueUnchanged(t *testing.T) {
	asCall := func(value string) string {
		return "<tool_call>\n" + `{"name": "f", "arguments": ` + value + "}\n</tool_call>"
	}
	var schemas, values, plain, withTags []string
	for seed := range *schemaSeeds {
		s, value := schematest.Generator{Rand: rand.New(rand.NewPCG(seed, 51))}.Example()
		schemas, values = append(schemas, s), append(values, value)
		plain, withTags = append(plain, value, asCall(value)), append(withTags, asTags(value))
	}
	// The largest schemas would fill the usual context.
	inJSON := speakerOf(t, templateWith(jsonCall, ""), plain, "--ctx-size", "32768")
	tagged := speakerOf(t, templateWith(taggedCall, ""), withTags, "--ctx-size", "32768")
	for seed, value := range values {
		for _, field := range []string{`"json_schema":` + schemas[seed], `"response_format":{"type":"json_object"}`} {
			if got, err := inJSON.means(t, field, value); err != nil || got.Text() != value {
				t.Fatalf("seed %d: under %s\n%s came as\n%s: %v", seed, field, value, got.Text(), err)
			}
		}
		tool := strictTool(schemas[seed]) + `,"tool_choice":` + []string{`"auto"`, `"required"`}[seed%2]
		for call, s := range map[string]speaker{asCall(value): inJSON, asTags(value): tagged} {
			if got, err := s.means(t, tool, call); err != nil || argumentsOf(got) != compact(value) {
				t.Fatalf("seed %d: under %s\n%s came as\n%s: %v", seed, tool, call, argumentsOf(got), err)
			}
		}
	}
}

// A validCase is a schema, and one value in each order of its properties.
type validCase struct {
	schema string
	orders []string
}

// validCaseOf returns none if the node refuses the schema or the value.
func validCaseOf(s, value string) []validCase {
	s = schematest.Inviting(s)
	r, err := chat.Parse([]byte(withSchema(s)))
	if err != nil || strings.Count(value, `":`) > 5 {
		return nil
	}
	if v, err := schema.Check(r); err != nil || new(schema.Validation).Validate(v.Text, value) != nil || refuseNUL(r, nil) != nil {
		return nil
	}
	c := validCase{schema: s}
	for _, order := range schematest.Orders(value) {
		c.orders = append(c.orders, order+" ") // a digit by itself is a token already
	}
	return []validCase{c}
}

func tryValidCases(t *testing.T, cases []validCase) {
	var texts []string
	for _, c := range cases {
		texts = append(texts, c.orders...)
	}
	s := speakerOf(t, toolTemplate, texts)
	for _, c := range cases {
		if got, err := s.means(t, `"json_schema":`+c.schema, c.orders...); err != nil || !slices.Contains(c.orders, got.Text()) {
			t.Errorf("under %s\n%s came as %s: %v", c.schema, c.orders[0], got.Text(), err)
		}
	}
	if t.Logf("tried %d values", len(cases)); len(cases) < 50 {
		t.Error("those are too few")
	}
}

func TestLlamaLetsAModelMeetAnyMixOfKeywords(t *testing.T) {
	var cases []validCase
	for seed := range *schemaSeeds {
		g := schematest.Generator{Rand: rand.New(rand.NewPCG(seed, 52)), Draft7: seed%4 == 0, Used: map[string]bool{}}
		for s, try := g.Schema(3), 0; try < 4; try++ {
			cases = append(cases, validCaseOf(s, g.Value(2))...)
		}
	}
	tryValidCases(t, cases)
}

func TestLlamaLetsAModelWriteTheValidCasesOfThePublicSuite(t *testing.T) {
	if *schemaSuite == "" {
		t.Skip("name a folder of the JSON Schema Test Suite with -schema-suite")
	}
	var cases []validCase
	files, _ := filepath.Glob(filepath.Join(*schemaSuite, "*.json"))
	for _, file := range files {
		var groups []struct {
			Schema json.RawMessage
			Tests  []struct {
				Data  json.RawMessage
				Valid bool
			}
		}
		data, _ := os.ReadFile(file)
		json.Unmarshal(data, &groups)
		for _, group := range groups {
			for _, test := range group.Tests {
				if test.Valid {
					cases = append(cases, validCaseOf(compact(string(group.Schema)), string(test.Data))...)
				}
			}
		}
	}
	tryValidCases(t, cases)
}

func TestTheNodeReadsCallsInEachTemplatesForm(t *testing.T) {
	const arguments = `{"dose":5e-05,"note":" a"}`
	for template, call := range map[string]string{
		jsonCall:   "<tool_call>{\n \"name\":\"f\",\n \"arguments\":" + arguments + "\n}</tool_call>",
		bareCall:   `{"name": "f", "parameters": ` + arguments + `}`,
		namedCall:  `[TOOL_CALLS]f[ARGS]` + arguments,
		taggedCall: asTags(arguments),
		keyedCall:  `<tool_call>f<arg_key>dose</arg_key><arg_value>5e-05</arg_value><arg_key>note</arg_key><arg_value> a</arg_value></tool_call>`,
	} {
		text := "<think>\nWhy?\n</think>\n\n" + call + "\n" + call
		mention := "I need no <tool_call> for this, and no [TOOL_CALLS] either. I would write <tool_call>{...}</tool_call>."
		s := speakerOf(t, templateWith(template, ""), []string{text, mention})
		if got, err := s.means(t, strings.Replace(strictTool("{}"), `"f"`, `"fetch"`, 1), mention); err != nil || got.Text() != mention || got.ToolCalls != nil {
			t.Errorf("beside %s, words came as %+v: %v", call, got, err)
		}
		got, err := s.means(t, strictTool(`{"properties":{"dose":{"type":"number"},"note":{"type":"string"}}}`)+`,"tool_choice":"required"`, text)
		if err != nil || argumentsOf(got) != arguments+arguments || got.Text() != "" || !strings.Contains(got.Thought(), "Why?") {
			t.Errorf("%s came as %+v: %v", text, got, err)
		}
	}
}

func TestBareCallsAreToldFromWordsWithBraces(t *testing.T) {
	const arguments = `{"dose":5e-05,"unit":"mg\/ml"}`
	const call = `{"name": "f", "parameters": ` + arguments + `}`
	words := []string{"Use f{a} now.", `{"dose": 5}`, `{"name": "f"}`, `I would send {"name": "f"} with {...} if you agree.`, "The sign is {"}
	s := speakerOf(t, templateWith(bareCall, ""), append(words, call, "Sure. "+call))
	for _, text := range s.texts {
		want, wantArguments := text, ""
		if !slices.Contains(words, text) {
			want, wantArguments = strings.TrimSpace(strings.TrimSuffix(text, call)), compact(arguments)
		}
		if got, err := s.means(t, strictTool(`{"type":"object"}`), text); err != nil || got.Text() != want || argumentsOf(got) != wantArguments {
			t.Errorf("%s came as %q and %s: %v", text, got.Text(), argumentsOf(got), err)
		}
	}
}

func TestACallInAnotherFormDoesNotPassForWords(t *testing.T) {
	for template, texts := range map[string][]string{
		jsonCall:  {`Done. <tool_call>{"arguments": {"mg": 5}, "name": "f"}</tool_call>`, `<tool_call>{{"name": "f", "arguments": {}}}`, "<tool_call>f(mg=5)</tool_call>"},
		keyedCall: {"<tool_call>g</tool_call>", "<tool_call>g<arg_key>mg</arg_key><arg_value>5</arg_value>"},
		bareCall: {
			`Both: {"name": "f", "parameters": {}}; {"name": "f", "parameters": {}}`, `Ok {"name": "f", "parameters": {"mg": 5`,
			`I would send {"name": "f", "parameters": {"dose":5e-05,"unit":"mg\/ml"}} if you agree.`,
			`{"name": "g", "parameters": {}}`, `{"type": "function", "name": "f", "arguments": {}}`,
		},
	} {
		s := speakerOf(t, templateWith(template, ""), texts)
		for _, text := range texts {
			if got, err := s.means(t, strictTool("{}"), text); !errors.Is(err, problem.Rejected) {
				t.Errorf("%s came as %q: %v", text, got.Text(), err)
			}
		}
	}
}

func TestAStopStringThatCutsACallAfterItsMarkFailsTheAnswer(t *testing.T) {
	const text = "Done. <tool_call>\n" + `{"name": "f", "arguments": {}}` + "\n</tool_call>"
	if got, err := speakerOf(t, templateWith(jsonCall, ""), []string{text}).means(t, strictTool("{}")+`,"stop":"\n"`, text); !errors.Is(err, problem.Truncated) {
		t.Errorf("it came as %q: %v", got.Text(), err)
	}
}

func TestACallThatGivesAnArgumentTwiceFails(t *testing.T) {
	const text = "<tool_call>\n" + `{"name": "f", "arguments": {"dose":5,"dose":50}}` + "\n</tool_call>"
	s := speakerOf(t, templateWith(jsonCall, ""), []string{text})
	got, err := s.means(t, `"tools":[{"type":"function","function":{"name":"f","parameters":{"type":"object","additionalProperties":true}}}]`, text)
	if !errors.Is(err, problem.Rejected) {
		t.Errorf("it came as %+v: %v", got, err)
	}
}

func TestAGrammarLeavesAModelItsReasoning(t *testing.T) {
	const thought, answer = "Is it </thin {a} <\n</think>\n\n", `{"a":1}`
	texts := []string{"<think>\n" + thought + answer, thought + answer, answer}
	free := speakerOf(t, templateWith(jsonCall, ""), texts)
	opened := speakerOf(t, templateWith(jsonCall, `{{ '<think>\n' }}{{ '\n</think>\n\n' if enable_thinking is false }}`), texts)
	for _, field := range []string{`"response_format":{"type":"json_object"}`, `"json_schema":{"required":["a"]}`, `"structured_outputs":{"regex":"\\{.a.:\\d\\}"}`} {
		for _, c := range []struct {
			speaker
			options, text string
		}{
			{free, "", texts[0]}, {free, "", answer}, {opened, `,"chat_template_kwargs":{"enable_thinking":true}`, texts[1]}, {opened, `,"reasoning_effort":"none"`, answer},
		} {
			if got, err := c.means(t, field+c.options, c.text); err != nil || got.Text() != answer || (got.Thought() == "") != (c.text == answer) {
				t.Errorf("under %s, %q came as %q after %q: %v", field+c.options, c.text, got.Text(), got.Thought(), err)
			}
		}
	}
}

func TestToolsWhoseCallsTheNodeCannotReadAreRefused(t *testing.T) {
	// llama.cpp's own reader would abort the server at the first text, and drop the end of the second and the start of the third.
	texts := []string{"<tool_call>?", "The sign is <to", "    return x"}
	s := speakerOf(t, templateWith(callWithID, ""), texts)
	for _, text := range texts {
		for _, fields := range []string{`"tool_choice":"auto"`, `"tool_choice":"required"`, `"logprobs":true`} {
			if got, err := s.means(t, strictTool("{}")+","+fields, text); !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), errUnreadCalls.Error()) {
				t.Errorf("with %s, %q came as %q: %v", fields, text, got.Text(), err)
			}
		}
		if got, err := s.means(t, strictTool("{}")+`,"tool_choice":"none"`, text); err != nil || got.Text() != text {
			t.Errorf("with no call allowed, %q came as %q: %v", text, got.Text(), err)
		}
	}
}

func TestLlamasModelMayQuoteAClosingTag(t *testing.T) {
	const quotes = `{"note":"It says <a><parameter>20</parameter></a> mg"}`
	texts := []string{asTags(quotes), asTags(`{"note":"<a>\n</parameter>\n</a>"}`)}
	s, tool := speakerOf(t, templateWith(taggedCall, ""), texts), strictTool(`{"properties":{"note":{"type":"string"}}}`)
	if got, err := s.means(t, tool, texts[0]); err != nil || argumentsOf(got) != quotes {
		t.Errorf("in mid-line, it came as %s: %v", argumentsOf(got), err)
	}
	if got, err := s.means(t, tool, texts[1]); !errors.Is(err, errMarkInText) {
		t.Errorf("on a line of its own, it came as %s: %v", argumentsOf(got), err)
	}
}

func TestACallWithoutItsOpeningMarkIsMadeUnlessACallIsRequired(t *testing.T) {
	call := asTags(`{"mg":200}`)
	markless := "I have logged it.\n" + strings.TrimPrefix(call, "<tool_call>")
	s, tool := speakerOf(t, templateWith(taggedCall, ""), []string{markless, markless + call}), strictTool(`{"properties":{"mg":{"type":"integer"}}}`)
	if got, err := s.means(t, tool, markless); err != nil || argumentsOf(got) != `{"mg":200}` || got.Text() != "I have logged it." {
		t.Errorf("it came as %q and %s: %v", got.Text(), argumentsOf(got), err)
	}
	// The grammar lets such an answer end only after a call with the mark, which may repeat the first.
	if got, err := s.means(t, tool+`,"tool_choice":"required"`, markless+call); !errors.Is(err, errHiddenCall) {
		t.Errorf("a required call came as %q and %s: %v", got.Text(), argumentsOf(got), err)
	}
}

// llama.cpp's own compiler loops for ever on the second pattern, and crashes on the third. It is only shown them.
func TestLlamaIsLedByAPatternOrElseLeftFree(t *testing.T) {
	const arguments = `{"name":"Zoë O'Néil"}`
	const call = "<tool_call>\n" + `{"name": "f", "arguments": ` + arguments + "}\n</tool_call>"
	s := speakerOf(t, templateWith(jsonCall, ""), []string{call})
	for pattern, strict := range map[string]bool{`^[\p{L} '-]+$`: true, `^a]|(?i)\bzOË`: true, `^{,3}$`: false, `^(?!a)(a*)*$`: false} {
		tool := strings.Replace(strictTool(`{"properties":{"name":{"type":"string","pattern":`+quoted(pattern)+`}}}`), "true", fmt.Sprint(strict), 1)
		if got, err := s.means(t, tool+`,"tool_choice":"required"`, call); err != nil || argumentsOf(got) != arguments {
			t.Errorf("under %s, it came as %s: %v", pattern, argumentsOf(got), err)
		}
	}
}
