package openai

import (
	"encoding/json"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"larchmere.example/blindlot/internal/wire/chat"
)

func deltas(each ...string) string {
	var events strings.Builder
	for _, delta := range each {
		events.WriteString(`data: {"choices":[{"delta":` + delta + `}]}` + "\n\n")
	}
	return events.String()
}

// references returns an item that refers to each ID in an answer, as Vercel's SDK sends them back.
func references(answer string) string {
	var items []string
	for _, id := range regexp.MustCompile(`"(msg|rs|fc)_\w+"`).FindAllString(answer, -1) {
		if item := `{"type":"item_reference","id":` + id + `}`; !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return strings.Join(items, ",")
}

func TestAnAnswerGoesBackAsTheModelGaveIt(t *testing.T) {
	const call = `{"tool_calls":[{"id":"x","function":{"name":"f","arguments":"{}"}}]}`
	const called = `,"tool_calls":[{"function":{"arguments":"{}","name":"f"},"id":"call00001","type":"function"}]`
	for name, c := range map[string]struct{ events, want string }{
		"vLLM's name":      {deltas(`{"reasoning":"Weight "}`, `{"reasoning":"first.\n"}`, call), `{"reasoning_content":"Weight first.\n","role":"assistant"` + called + `}`},
		"llama.cpp's name": {deltas(`{"reasoning_content":"Hm."}`, `{"content":"Rest."}`), `{"content":"Rest.","reasoning_content":"Hm.","role":"assistant"}`},
		"in one event":     {deltas(`{"reasoning":"Hm.","content":"Rest."}`, call), `{"content":"Rest.","reasoning_content":"Hm.","role":"assistant"` + called + `}`},
		"by turns": {
			deltas(`{"reasoning":"a"}`, `{"content":"b"}`, `{"reasoning":"c"}`, `{"content":"d"}`, `{"reasoning":"e"}`),
			`{"content":"bd","reasoning_content":"ace","role":"assistant"}`,
		},
	} {
		memory := new(Memory)
		defer memory.Clear()
		out, err := translate(`{"input":"q","stream":true}`, memory, strings.NewReader(c.events+`data: {"choices":[{"finish_reason":"stop"}]}`))
		var last struct {
			Response struct{ Output json.RawMessage }
		}
		if err != nil || json.Unmarshal([]byte(out[strings.LastIndex(out, "data: ")+len("data: "):]), &last) != nil {
			t.Fatalf("%s: got %s, %v", name, out, err)
		}
		for _, input := range []string{string(last.Response.Output), "[" + references(out) + "]"} {
			got, err := asChat(`{"input":`+input+`}`, memory)
			got = regexp.MustCompile(`\[{"text":("\w+\.?"),"type":"text"}]`).ReplaceAllString(got, "$1")
			if got != `{"messages":[`+c.want+`]}` {
				t.Errorf("%s: %s became %s, %v", name, input, got, err)
			}
		}
	}
}

func TestAStoppedAnswerGoesBackAsFarAsItCame(t *testing.T) {
	for events, want := range map[string]string{
		deltas(`{"content":"You "}`, `{"content":"may"}`):      `{"content":"You may","role":"assistant"}`,
		deltas(`{"reasoning":"Let "}`, `{"reasoning":"me"}`):   `{"content":"","reasoning_content":"Let me","role":"assistant"}`,
		deltas(`{"reasoning":"Hm."}`, `{"content":"You may"}`): `{"content":"You may","reasoning_content":"Hm.","role":"assistant"}`,
	} {
		memory := new(Memory)
		defer memory.Clear()
		// The app reads no further, so the translation never sees the answer end.
		r, _, _ := NewResponse([]byte(`{"input":"q","stream":true}`), memory, chat.Caller{})
		from := r.Translate(io.MultiReader(strings.NewReader(events), iotest.ErrReader(io.ErrClosedPipe)))
		var out []byte
		for piece := make([]byte, 1<<12); strings.Count(string(out), `.delta`+"\n") < 2; {
			n, err := from.Read(piece)
			if err != nil {
				t.Fatalf("after %s: %v", out, err)
			}
			out = append(out, piece[:n]...)
		}
		got, err := asChat(`{"input":[`+references(string(out))+`,{"role":"user","content":"No."}]}`, memory)
		if got != `{"messages":[`+want+`,{"content":"No.","role":"user"}]}` {
			t.Errorf("got %s, %v", got, err)
		}
	}
}

func TestAGrowingAnswerStaysWithinTheMemory(t *testing.T) {
	memory := new(Memory)
	defer memory.Clear()
	piece := deltas(`{"content":"` + strings.Repeat("a", maxRemembered/2) + `"}`)
	out, _ := translate(`{"input":"q","stream":true}`, memory, strings.NewReader(piece+piece+words))
	if _, err := asChat(`{"input":[`+references(out[:4096])+`]}`, memory); err == nil || !strings.Contains(err.Error(), "no longer holds") || memory.size != 0 {
		t.Errorf("it holds %d bytes, and a reference gave %v", memory.size, err)
	}
}

// With "store" set to false, LangChain drops an item whose "encrypted_content" is empty.
func TestReasoningCanGoBackWithoutBeingStored(t *testing.T) {
	events := deltas(`{"reasoning":"Hm."}`, `{"content":"Rest."}`) + `data: {"choices":[{"finish_reason":"stop"}]}`
	out, err := translate(`{"input":"q","stream":true,"store":false}`, new(Memory), strings.NewReader(events))
	if err != nil || !strings.Contains(out, `"encrypted_content":"`) || strings.Contains(out, `"encrypted_content":""`) {
		t.Errorf("got %s, %v", out, err)
	}
}

func TestResultsOutOfOrderKeepTheirCalls(t *testing.T) {
	const calls = `{"type":"function_call","id":"fc_w","call_id":"w","name":"weight","arguments":""},{"type":"function_call","id":"fc_a","call_id":"a","name":"age","arguments":""}`
	const want = `{"content":"40","role":"tool","tool_call_id":"call00002"},{"content":"70","role":"tool","tool_call_id":"call00001"}`
	for _, id := range []string{`"call_id":"`, `"call_id":"fc_`, `"tool_call_id":"`, `"id":"`} {
		results := `{"type":"function_call_output",` + id + `a","output":"40"},{"type":"function_call_output",` + id + `w","output":"70"}`
		if got, err := asChat(`{"input":[`+calls+`,`+results+`]}`, new(Memory)); !strings.Contains(got, want) {
			t.Errorf("%s became %s, %v", results, got, err)
		}
	}
}
