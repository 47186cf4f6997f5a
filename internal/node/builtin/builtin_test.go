package builtin

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/problem"
)

type recorder struct{ bytes.Buffer }

func (r *recorder) WriteHeader(int, http.Header) {}
func (r *recorder) Finish(p []byte) error        { _, err := r.Write(p); return err }
func (r *recorder) Pull(next func([]byte) ([]byte, bool)) error {
	for {
		out, last := next(nil)
		if r.Write(out); last {
			return nil
		}
	}
}

func answer(t *testing.T, target, body string) (*recorder, error) {
	method, path, _ := strings.Cut(target, " ")
	r := &recorder{}
	return r, Engine{Rounds: 1}.Answer(t.Context(), &node.Question{Method: method, Path: path, Body: []byte(body)}, r)
}

// hello is SHA-256(SHA-256("hello")).
const hello = "9595c9df90075148eb06860365df33584b75bff782a510c6cd4883a419833d50"

func TestEveryRouteGivesTheSameDigest(t *testing.T) {
	if r, err := answer(t, "POST /v1/ask", "hello"); err != nil || r.String() != hello {
		t.Errorf("ask: %q, %v", r, err)
	}
	var completion struct {
		Choices []struct{ Message, Delta struct{ Content string } }
	}
	const messages = `"messages": [{"role": "user", "content": "old"}, {"role": "assistant", "content": null},
		{"role": "user", "content": [{"type": "text", "text": "hel"}, {"type": "text", "text": "lo"}]}]`
	r, err := answer(t, "POST /v1/chat/completions", "{"+messages+"}")
	if err != nil || json.Unmarshal(r.Bytes(), &completion) != nil || completion.Choices[0].Message.Content != hello {
		t.Errorf("chat: %s, %v", r, err)
	}

	r, err = answer(t, "POST /v1/chat/completions", `{"stream": true, "stream_options": {"include_usage": true}, `+messages+"}")
	events, ended := strings.CutSuffix(r.String(), "\n\ndata: [DONE]\n\n")
	text := ""
	for event := range strings.SplitSeq(events, "\n\n") {
		completion.Choices = nil
		if err := json.Unmarshal([]byte(strings.TrimPrefix(event, "data: ")), &completion); err != nil {
			t.Fatal(err)
		}
		for _, choice := range completion.Choices {
			text += choice.Delta.Content
		}
	}
	if err != nil || !ended || text != hello || !strings.Contains(events, "total_tokens") {
		t.Errorf("streamed chat: %s, %v", r, err)
	}
}

func TestAnEmbeddingIsTheTextsDigest(t *testing.T) {
	// SHA-256("hello") starts with 0x2c and 0xf2.
	for format, want := range map[string]string{"float": "[0.171875,0.9453125]", "base64": `"AAAwPgAAcj8="`} {
		r, err := answer(t, "POST /v1/embeddings", `{"input":"hello","dimensions":2,"encoding_format":"`+format+`"}`)
		if err != nil || !strings.Contains(r.String(), `"embedding":`+want) {
			t.Errorf("%s: %s, %v", format, r, err)
		}
	}
}

func TestBadRequestsAreTheCallersFault(t *testing.T) {
	for _, body := range []string{"", "{}", `{"messages": [{"role": "user", "content": 1}]}`,
		`{"messages": [{"role": "user", "content": [1]}]}`, `{"messages": [{"role": "user", "content": [{"text": 1}]}]}`} {
		if _, err := answer(t, "POST /v1/chat/completions", body); !errors.Is(err, problem.Rejected) {
			t.Errorf("%q: %v", body, err)
		}
	}
	if _, err := answer(t, "GET /v1/other", ""); !errors.Is(err, problem.NotFound) {
		t.Error(err)
	}
}

func FuzzChat(f *testing.F) {
	f.Add(`{"stream": true, "stream_options": {"include_usage": true}, "messages": [{"role": "user", "content": "hello"}]}`)
	f.Add(`{"model": "m", "messages": [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:;base64,AA=="}}]}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		r, err := answer(t, "POST /v1/chat/completions", body)
		if errors.Is(err, problem.Rejected) {
			return
		}
		if err != nil || (!json.Valid(r.Bytes()) && strings.Count(r.String(), "\ndata: [DONE]\n") != 1) {
			t.Fatalf("%q: %q, %v", body, r, err)
		}
	})
}
