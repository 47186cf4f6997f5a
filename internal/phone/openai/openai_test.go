package openai

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/phototest"
	"larchmere.example/blindlot/internal/wire/chat"
)

// asChat returns a request as a node would get it.
func asChat(body string, memory *Memory) (string, error) {
	_, translated, err := NewResponse([]byte(body), memory, chat.Caller{})
	if err != nil {
		return "", err
	}
	r, err := chat.Parse(translated)
	if err != nil {
		return "", err
	}
	return string(r.Encode()), nil
}

var fullRequest = `{"model":"m","instructions":"Be brief.","user":"ann","store":false,"max_output_tokens":9,"reasoning":{"effort":"low"},
	"input":[{"role":"user","content":[{"type":"input_text","text":"q"},{"type":"input_image","detail":"low","image_url":"` + strings.Replace(phototest.URL(phototest.JPEG("a", "\xff\xfe\x00\x05GPS")), "image/jpeg", "", 1) + `"}]},
	{"type":"reasoning","id":"rs_1","summary":[]},{"type":"message","id":"msg_1","role":"assistant","content":[{"type":"output_text","text":"a","annotations":[]}]},
	{"type":"function_call","call_id":"x","name":"f","arguments":"{}"},{"type":"function_call_output","call_id":"x","output":"1"}],
	"tools":[{"type":"function","name":"f","parameters":{"properties":{"z":{},"a":{}}}}],"tool_choice":{"type":"function","name":"f"},
	"text":{"format":{"type":"json_schema","name":"s","schema":{"type":"object"}}}}`

func TestARequestBecomesAChat(t *testing.T) {
	want := `{"max_tokens":9,"messages":[{"content":"Be brief.","role":"system"},{"content":[{"text":"q","type":"text"},` +
		`{"image_url":{"detail":"low","url":"` + phototest.URL(phototest.JPEG("a")) + `"},"type":"image_url"}],"role":"user"},` +
		`{"content":[{"text":"a","type":"text"}],"role":"assistant","tool_calls":[{"function":{"arguments":"{}","name":"f"},"id":"call00001","type":"function"}]},` +
		`{"content":"1","role":"tool","tool_call_id":"call00001"}],"model":"m","reasoning_effort":"low",` +
		`"response_format":{"json_schema":{"name":"s","schema":{"type":"object"}},"type":"json_schema"},"tool_choice":{"function":{"name":"f"},"type":"function"},` +
		`"tools":[{"function":{"name":"f","parameters":{"properties":{"z":{},"a":{}}}},"type":"function"}]}`
	if got, err := asChat(fullRequest, new(Memory)); err != nil || got != want {
		t.Errorf("got %s, %v", got, err)
	}
	for body, want := range map[string]string{
		`{"input":"q","previous_response_id":"resp_1"}`:                                           "no node keeps",
		`{"input":"q","conversation":"c"}`:                                                        `"conversation"`,
		`{"input":[{"type":"item_reference","id":"msg_1"}]}`:                                      "no longer holds",
		`{"input":"q","tools":[{"type":"web_search"}]}`:                                           "tools[0]",
		`{"input":[{"role":"user","content":[{"type":"input_file","file_id":"f"}]}]}`:             "input[0].content[0]",
		`{"input":[{"role":"user","content":[{"type":"input_image","image_url":"http://a.b"}]}]}`: "remote",
	} {
		if _, err := asChat(body, new(Memory)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", body, err, want)
		}
	}
}

func translate(request string, memory *Memory, answer io.Reader) (string, error) {
	r, _, _ := NewResponse([]byte(request), memory, chat.Caller{})
	out, err := io.ReadAll(r.Translate(answer))
	return string(out), err
}

const words = `data: {"choices":[{"delta":{"content":"You may"}}]}` + "\n\n"

func TestOnlyAWholeAnswerIsCompleted(t *testing.T) {
	const stopped, cut = `data: {"choices":[{"finish_reason":"stop"}]}` + "\n\ndata: [DONE]\n\n", `data: {"choices":[{"finish_reason":"length"}]}` + "\n\n"
	for name, c := range map[string]struct {
		answer io.Reader
		last   string
		err    error
	}{
		"whole":             {strings.NewReader(words + stopped), "response.completed", nil},
		"cut at the limit":  {strings.NewReader(words + cut), "response.incomplete", nil},
		"no end":            {strings.NewReader(words), "response.output_text.delta", ErrNotChat},
		"an unsealed end":   {io.MultiReader(strings.NewReader(words+stopped), iotest.ErrReader(io.ErrClosedPipe)), "response.output_text.delta", io.ErrClosedPipe},
		"something unknown": {strings.NewReader("data: ?\n\n"), "response.in_progress", ErrNotChat},
	} {
		out, err := translate(`{"input":"q","stream":true,"store":false}`, nil, c.answer)
		if last := out[strings.LastIndex(out, "event: "):]; !errors.Is(err, c.err) || !strings.HasPrefix(last, "event: "+c.last+"\n") {
			t.Errorf("%s: it ends with %s, %v", name, last, err)
		}
	}
}

func TestAnAnswerCanBeReferredToForAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := new(Memory)
		refer := func(request string) func() (string, error) {
			out, _ := translate(request, memory, strings.NewReader(`{"choices":[{"message":{"content":"Rest."},"finish_reason":"stop"}]}`))
			id := regexp.MustCompile(`msg_\w+`).FindString(out)
			return func() (string, error) { return asChat(`{"input":[{"id":"`+id+`"}]}`, memory) }
		}
		kept, unkept := refer(`{"input":"q"}`), refer(`{"input":"q","store":false}`)
		if got, err := kept(); got != `{"messages":[{"content":"Rest.","role":"assistant"}]}` {
			t.Errorf("got %s, %v", got, err)
		}
		if _, err := unkept(); err == nil {
			t.Error("an answer was kept against the app's word")
		}
		time.Sleep(rememberFor + time.Second)
		if _, err := kept(); err == nil {
			t.Error("an answer was kept for over an hour")
		}
	})
}

func TestACompressedBodyIsBoundedByItsRealSize(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write(make([]byte, 1000))
	w.Close()
	for limit, fits := range map[int64]bool{1000: true, 999: false} {
		req := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(packed.Bytes()))
		req.Header.Set("Content-Encoding", "gzip")
		if body, err := ReadBody(req, limit); (err == nil) != fits || fits && len(body) != 1000 {
			t.Errorf("under a limit of %d: %d bytes, %v", limit, len(body), err)
		}
	}
}

func FuzzResponse(f *testing.F) {
	f.Add(fullRequest, `{"choices":[{"message":{"tool_calls":[{"function":{"name":"f"}}]},"finish_reason":"tool_calls"}],"usage":{}}`)
	f.Add(`{"input":"q","stream":true}`, words+"data: [DONE]\n\n")
	f.Fuzz(func(_ *testing.T, request, answer string) {
		memory := new(Memory)
		defer memory.Clear()
		if _, err := asChat(request, memory); err == nil {
			translate(request, memory, strings.NewReader(answer))
		}
	})
}

func TestOnlyItsSenderMayReferToAnItem(t *testing.T) {
	memory := new(Memory)
	defer memory.Clear()
	r, _, _ := NewResponse([]byte(`{"input":"q","user":"ann"}`), memory, chat.Caller{Lasting: "key", Passing: "1"})
	id := r.open("msg_", item{}).id
	for _, c := range []struct {
		user    string
		headers chat.Caller
		may     bool
	}{{"ann", chat.Caller{Lasting: "key", Passing: "2"}, true}, {"bob", chat.Caller{Lasting: "key"}, false}, {"ann", chat.Caller{Lasting: "other"}, false}} {
		body := `{"user":"` + c.user + `","input":[{"type":"item_reference","id":"` + string(id) + `"}]}`
		if _, _, err := NewResponse([]byte(body), memory, c.headers); (err == nil) != c.may {
			t.Errorf("%+v got %v", c, err)
		}
	}
}

func TestNoSchemaIsDroppedFromText(t *testing.T) {
	if got, err := asChat(`{"input":"q","text":{"verbosity":"low","format":{"type":"json_object","schema":{"required":["a"]}}}}`, nil); !strings.Contains(got, `"schema":{"required":["a"]}`) {
		t.Errorf("got %s, %v", got, err)
	}
	if got, err := asChat(`{"input":"q","text":{"schema":{"required":["a"]}}}`, nil); err == nil {
		t.Errorf("a schema that is one level too high gave %s", got)
	}
}
