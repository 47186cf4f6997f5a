package openai

import (
	"errors"
	"io"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func TestNoSchemaIsTooDeepToRefuse(t *testing.T) {
	for depth := 9990; depth < 10_000; depth++ {
		schema := strings.Repeat(`{"a":`, depth-1) + "{}" + strings.Repeat("}", depth-1)
		if _, _, err := NewResponse([]byte(`{"input":"q","tools":[{"type":"function","name":"f","parameters":`+schema+`}]}`), new(Memory), chat.Caller{}); err == nil {
			t.Errorf("a schema %d deep passed", depth)
		}
	}
}

func TestAnItemWhoseTextWouldBeDroppedIsRefused(t *testing.T) {
	for item, named := range map[string]string{
		`{"role":"assistant","content":"","tool_calls":[{"id":"a","function":{"name":"f"}}]}`: `"tool_calls"`,
		`{"role":"assistant","content":"","function_call":{"name":"f","arguments":"{}"}}`:     `"function_call"`,
		`{"role":"tool","tool_call_id":"a","content":"70"}`:                                   "function_call_output",
		`{"type":"message","role":"function","name":"f","content":"70"}`:                      "function_call_output",
		`{"type":"function_call_output","call_id":"a","content":"70"}`:                        `"output"`,
		`{"type":"function_call_output","call_id":"a","result":"70"}`:                         `"output"`,
		`{"type":"function_call","call_id":"a","name":"f","args":"{\"mg\":5}"}`:               `"arguments"`,
		`{"role":"user","text":"Is it safe?"}`:                                                `"content"`,
	} {
		if _, _, err := NewResponse([]byte(`{"input":[`+item+`]}`), new(Memory), chat.Caller{}); err == nil || !strings.Contains(err.Error(), named) {
			t.Errorf("%s: %v", item, err)
		}
	}
	for _, output := range []string{`""`, `null`, `[]`} {
		if _, err := asChat(`{"input":[{"type":"function_call_output","call_id":"a","output":`+output+`}]}`, new(Memory)); err != nil {
			t.Errorf("the output %s: %v", output, err)
		}
	}
}

func TestAResponseWithNoFinishReasonIsNotCompleted(t *testing.T) {
	r, _, _ := NewResponse([]byte(`{"input":"q","stream":true}`), new(Memory), chat.Caller{})
	got, err := io.ReadAll(r.Translate(strings.NewReader(`data: {"choices":[{"delta":{"content":"You may"}}]}` + "\n\ndata: [DONE]\n\n")))
	if !errors.Is(err, ErrNotChat) || strings.Contains(string(got), "response.completed") {
		t.Errorf("got %s, %v", got, err)
	}
}
