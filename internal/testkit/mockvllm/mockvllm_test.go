package mockvllm

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
)

func TestAnOrderDecidesTheAnswerAndItsTime(t *testing.T) {
	const tools = `,"tools":[{"function":{"name":"f"}}]`
	order := Order{Tokens: 17, Seed: 3}
	for _, c := range []struct {
		fields, want string
		events       int
	}{
		{``, order.Text(), 20},
		{`,"stream_interval":8`, order.Text(), 5},
		{`,"response_format":{}`, order.JSON(), 20},
		{tools, "f" + order.JSON(), 21},
		{tools + `,"tool_choice":"none","structured_outputs":{"grammar":"root ::= x"}`, callStart("f") + order.JSON() + callEnd, 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			body := fmt.Sprintf(`{"messages":[{"role":"user","content":"Why?%v"}]%s}`, order, c.fields)
			w, began := httptest.NewRecorder(), time.Now()
			new(Server).ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), "POST", chat.Path, strings.NewReader(body)))
			var whole gather.Answer
			events := 0
			for line := range bytes.Lines(w.Body.Bytes()) {
				if data, ok := chat.EventData(line); ok && string(data) != chat.Done {
					event, err := chat.ParseCompletion(data)
					if err != nil {
						t.Fatalf("%s: %v", data, err)
					}
					if events++; len(event.Choices) > 0 {
						whole.Add(event.Choices[0])
					}
				}
			}
			got := whole.Choice().Message.Text()
			for _, call := range whole.Choice().Message.ToolCalls {
				got += call.Function.Name + call.Function.Arguments
			}
			if took := time.Since(began); got != c.want || events != c.events || took != 18*20*time.Millisecond {
				t.Errorf("%s: %d events in %v say %q, want %d that say %q", c.fields, events, took, got, c.events, c.want)
			}
		})
	}
	if order.Text() == (Order{Tokens: 17, Seed: 4}).Text() {
		t.Error("the seed changes nothing")
	}
}
