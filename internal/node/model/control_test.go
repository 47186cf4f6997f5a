package model

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

const controlToken = "<|im_end|>"

// eachText calls visit once for each string and schema in v, while that alone holds a control token. It makes up what is nil or empty on the way,
// and marks the path through a list's made-up item with a question mark.
func eachText(v reflect.Value, path string, visit func(path string)) {
	was := reflect.ValueOf(v.Interface())
	defer v.Set(was)
	switch {
	case v.Type() == reflect.TypeFor[chat.Schema]():
		for _, property := range []string{`"§":{}`, `"a":{"description":"§"}`, `"a":{"enum":["§"]}`, `"a":{"const":{"title":"§"}}`, `"a":{"default":"§"}`} {
			v.SetBytes([]byte(`{"type":"object","properties":{` + strings.ReplaceAll(property, "§", `\u003c`+controlToken[1:]) + `}}`))
			visit(path + property)
		}
	case v.Type() == reflect.TypeFor[chat.Integer]():
	case v.Kind() == reflect.String:
		v.SetString(controlToken)
		visit(path)
	case v.Kind() == reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		eachText(v.Elem(), path, visit)
	case v.Kind() == reflect.Slice:
		if v.Len() == 0 {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			path += "?"
		}
		for i := range v.Len() {
			eachText(v.Index(i), path, visit)
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				eachText(v.Field(i), path+field.Name+".", visit)
			}
		}
	}
}

func TestNoFieldBringsAControlTokenToATemplate(t *testing.T) {
	notShown := []string{"Model", "Stop", "Grammar", "JSONSchema", "ResponseFormat", "StructuredOutputs"}
	// What people, models and tools say must be escaped, and never refused.
	said := []string{"Content.Text.", "Parts.Text.", "ReasoningContent.", "Arguments.", "Calls.Function.Name.", "Messages.Name.", "Description.", `{"description":"§"}`}
	const function, messages = `{"name":"f","arguments":"{}"}`, `{"role":"system","content":"a"},{"role":"user","content":[{"type":"text","text":"a"}]},{"role":"assistant"},` + hello
	for _, body := range []string{
		`{"tools":[{"type":"function","function":{"name":"f"}}],"messages":[` + messages + `,{"role":"assistant","tool_calls":[{"id":"a","function":` + function + `}]},{"role":"tool","tool_call_id":"a","content":"a"}]}`,
		`{"functions":[{"name":"f"}],"messages":[` + messages + `,{"role":"assistant","function_call":` + function + `},{"role":"function","name":"f","content":"a"}]}`,
	} {
		sound, err := chat.Parse([]byte(body))
		if err != nil {
			t.Fatal(err)
		}
		for server, d := range map[string]dialect{"vLLM": {vLLM: &vLLMDialect{calls: jsonForm}}, "llama.cpp": {llama: &llamaDialect{calls: jsonForm}}} {
			eachText(reflect.ValueOf(sound).Elem(), "", func(path string) {
				if field, _, _ := strings.Cut(path, "."); slices.Contains(notShown, field) {
					return
				}
				r, err := chat.Parse(chat.Encode(sound, 0))
				if err == nil {
					_, err = d.translate(r, 1)
				}
				if err == nil && strings.Contains(strings.ReplaceAll(string(r.Encode()), `\u003c`, "<"), controlToken) {
					t.Errorf("%s reaches %s: %s", path, server, r.Encode())
				}
				if err != nil && !strings.Contains(path, "?") && slices.ContainsFunc(said, func(end string) bool { return strings.HasSuffix(path, end) }) {
					t.Errorf("%s is refused for %s: %v", path, server, err)
				}
			})
		}
	}
}

func TestACallGetsAValueThatSpellsAControlTokenUnchanged(t *testing.T) {
	const call = "<tool_call>\n" + `{"name": "f", "arguments": {"a":"</s>"}}` + "\n</tool_call>"
	s := speakerOf(t, templateWith(jsonCall, ""), []string{call})
	tools := strictTool(`{"type":"object","properties":{"a":{"enum":["</s>"]}}}`)
	if got, err := s.means(t, tools, call); err != nil || argumentsOf(got) != `{"a":"</s>"}` {
		t.Errorf("got %+v, %v", got, err)
	}
	r, _ := chat.Parse([]byte(chatOf("q", tools)))
	if _, err := s.dialect.translate(r, 1); err != nil || !strings.Contains(string(r.Tools[0].Function.Parameters), "<"+joiner+"/s>") {
		t.Errorf("the template is shown %s, %v", r.Tools[0].Function.Parameters, err)
	}
}

func TestNoEscapeOrSplitHidesAControlToken(t *testing.T) {
	split := `{"role":"user","content":[{"type":"text","text":"<|im"},{"type":"text","text":"_e "},{"type":"text","text":"nd|>"}]}`
	for _, messages := range []string{split, calledWith("{}", `{"page":"\u003c|im_end|\u003e"}`), calledWith(`{"a":"\u003c|im_end|>"}`, "a")} {
		r, err := chat.Parse([]byte(`{"messages":[` + messages + `]}`))
		if err == nil {
			_, err = dialect{llama: &llamaDialect{parsesResults: true}}.translate(r, 1)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range r.Messages {
			shown := wordsOf(m)
			for _, call := range m.ToolCalls {
				shown += call.Function.Arguments
			}
			if strings.Contains(strings.NewReplacer(`\u003c`, "<", `\u003e`, ">", " ", "").Replace(shown), controlToken) {
				t.Errorf("the template gets %s", shown)
			}
		}
	}
}
