package model

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// flushes pads an answer as a node does: its first output at once, with all the fields that a node adds, and then what each tick has brought.
type flushes struct {
	node.Answer
	node.Padding
	pending int
	rooms   []int
	// waited is the most output that a flush has left for the next.
	waited int
}

func (f *flushes) WriteHeader(int, http.Header) {}

func (f *flushes) Write(p []byte) (int, error) {
	if f.pending += len(p); f.rooms == nil {
		f.tick(false)
	}
	return len(p), nil
}

func (f *flushes) Finish(p []byte) error {
	f.pending += len(p)
	f.tick(true)
	return nil
}

func (f *flushes) tick(last bool) {
	var plain []byte
	if f.rooms == nil {
		head := bhttp.Response{Status: 200, Header: bhttp.Fields{{Name: "content-type", Value: chat.StreamType}, envelope.FieldOf(envelope.Kept{})}}
		plain = head.AppendHead(nil, bhttp.Indeterminate)
	}
	room, taken := f.Next(len(plain), f.pending, last)
	f.pending -= taken
	f.waited = max(f.waited, f.pending)
	f.rooms = append(f.rooms, layout.Bucket(len(bhttp.AppendContent(plain, make([]byte, taken), last)), room))
}

const sizedTicks = 20

// flushesOf plays an answer that has one token, and then so many in each tick.
func flushesOf(t *testing.T, s *standIn, model, reason string, perTick int, delta func(tick int) string) *flushes {
	out := new(flushes)
	event := func(tick int) string {
		return fmt.Sprintf(`data: {"id":"chatcmpl-%032d","created":1800000000,"model":%q,"choices":[{"delta":%s}]}`+"\n\n", 0, model, delta(tick))
	}
	s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
		send(w, event(0))
		for tick := 1; tick <= sizedTicks; tick++ {
			if synctest.Wait(); tick > 1 {
				out.tick(false)
			}
			var events strings.Builder
			for range perTick {
				events.WriteString(event(tick))
			}
			send(w, events.String())
		}
		send(w, ended(reason)+`data: {"choices":[],"usage":{"prompt_tokens":99999,"completion_tokens":9999,"total_tokens":109998}}`+"\n\n"+done)
	}
	q := &node.Question{Method: "POST", Path: chat.Path, Body: []byte(chatOf("q", `"stream":true,"stream_options":{"include_usage":true}`)), Pad: out.Add}
	if err := s.Answer(t.Context(), q, out); err != nil {
		t.Fatal(err)
	}
	return out
}

func TestSizesShowNeitherAnAnswersScriptNorThatItIsACall(t *testing.T) {
	kinds := map[string]func(text string, first bool) string{
		"words": func(text string, _ bool) string { return `{"content":"` + text + `"}` },
		"reasoning": func(text string, first bool) string {
			return `{"` + map[bool]string{true: "content", false: "reasoning_content"}[first] + `":"` + text + `"}`
		},
		"reasoning first": func(text string, first bool) string {
			return `{"` + map[bool]string{true: "reasoning_content", false: "content"}[first] + `":"` + text + `"}`
		},
		"a call": func(text string, first bool) string {
			name := map[bool]string{true: `"name":"record_a_medicine_and_its_usual_dose",`}[first]
			return `{"tool_calls":[{"index":0,"function":{` + name + `"arguments":"` + text + `"}}]}`
		},
	}
	scripts := map[string]func(tick int) string{
		"English": func(int) string { return strings.Repeat("a", 1+rand.N(8)) },
		"Hindi":   func(int) string { return strings.Repeat("द", 2+rand.N(4)) },
		"a table": func(tick int) string { return strings.Repeat("-", max(1, map[int]int{0: 64, 2: 64}[tick])) },
	}
	simulate(t, func(t *testing.T, s *standIn) {
		for _, model := range []string{"m", "meta-llama/Llama-3.1-8B-Instruct"} {
			for perTick := 1; perTick <= 130; perTick += 1 + perTick/16 {
				var want []int
				for kind, delta := range kinds {
					for script, token := range scripts {
						reason := []string{"length", "content_filter"}[rand.N(2)]
						got := flushesOf(t, s, model, reason, perTick, func(tick int) string { return delta(token(tick), tick == 0) })
						if want == nil {
							want = got.rooms
						}
						if !slices.Equal(got.rooms, want) || perTick <= 14 && got.rooms[sizedTicks-1] != 512 {
							t.Fatalf("%s in %s by %q, at %d tokens a tick, has the rooms %v, and another answer %v", kind, script, model, perTick, got.rooms, want)
						}
						if script == "English" && got.waited > 0 {
							t.Fatalf("%d bytes of %s by %q have waited a tick, at %d tokens a tick", got.waited, kind, model, perTick)
						}
					}
				}
			}
		}
	})
}

func TestTokensThatWereHeldBackDoNotSwellAFlush(t *testing.T) {
	e := ending{terms: new(terms)}
	out := &wholeReply{}
	for _, text := range []string{"", "", "a"} {
		if err := e.take(&chat.Completion{Tokens: 20, Choices: chat.List[chat.Choice]{{Delta: contentDelta(text)}}}, out); err != nil {
			t.Fatal(err)
		}
	}
	if e.unsent != 20 {
		t.Errorf("an event counts for %d tokens", e.unsent)
	}
}
