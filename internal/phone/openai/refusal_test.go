package openai

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestNoSchemaIsTooDeepToRefuse(t *testing.T) {
	for depth := 9990; depth < 10_000; depth++ {
		schema := strings.Repeat(`{"a":`, depth-1) + "{}" + strings.Repeat("}", depth-1)
		if _, _, err := NewResponse([]byte(`{"input":"q","tools":[{"type":"function","name":"f","parameters":`+schema+`}]}`), new(Memory)); err == nil {
			t.Errorf("a schema %d deep passed", depth)
		}
	}
}

func TestAChatsCallsAreNotDroppedFromTheInput(t *testing.T) {
	const body = `{"input":[{"role":"assistant","content":"","tool_calls":[{"id":"a","function":{"name":"f"}}]}]}`
	if _, _, err := NewResponse([]byte(body), new(Memory)); err == nil || !strings.Contains(err.Error(), "tool_calls") {
		t.Error(err)
	}
}

func TestAResponseWithNoFinishReasonIsNotCompleted(t *testing.T) {
	r, _, _ := NewResponse([]byte(`{"input":"q","stream":true}`), new(Memory))
	got, err := io.ReadAll(r.Translate(strings.NewReader(`data: {"choices":[{"delta":{"content":"You may"}}]}` + "\n\ndata: [DONE]\n\n")))
	if !errors.Is(err, ErrNotChat) || strings.Contains(string(got), "response.completed") {
		t.Errorf("got %s, %v", got, err)
	}
}
