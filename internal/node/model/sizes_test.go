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
	pending []byte
	weight  int
	rooms   []int
}

func (f *flushes) WriteHeader(int, http.Header) {}

func (f *flushes) Write(p []byte) (int, error) {
	if f.pending = append(f.pending, p...); f.rooms == nil {
		f.tick(false)
	}
	return len(p), nil
}

func (f *flushes) Finish(p []byte) error {
	f.pending = append(f.pending, p...)
	f.tick(true)
	return nil
}

func (f *flushes) tick(last bool) {
	size, least := max(len(bhttp.AppendContent(nil, f.pending, last)), f.weight), 256
	if f.rooms == nil {
		head := bhttp.Response{Status: 200, Header: bhttp.Fields{{Name: "content-type", Value: chat.StreamType}, {Name: envelope.KeptField, Value: envelope.Kept{}.String()}}}
		size += len(head.AppendHead(nil, bhttp.Indeterminate))
	} else {
		least = f.rooms[len(f.rooms)-1]
	}
	f.pending, f.weight, f.rooms = nil, 0, append(f.rooms, layout.Bucket(size, least))
}

// roomsOf returns the room of each flush of an answer that has one token, and then so many in each tick.
func roomsOf(t *testing.T, s *standIn, model string, phrases bool, perTick int, delta func(first bool) string) []int {
	out := new(flushes)
	event := func(first bool) string {
		return fmt.Sprintf(`data: {"id":"chatcmpl-%032d","created":1800000000,"model":%q,"choices":[{"delta":%s}]}`+"\n\n", 0, model, delta(first))
	}
	s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
		send(w, event(true))
		for tick := range 6 {
			if synctest.Wait(); tick > 0 {
				out.tick(false)
			}
			var events strings.Builder
			for range perTick {
				events.WriteString(event(false))
			}
			send(w, events.String())
		}
		send(w, ended("length")+done)
	}
	q := &node.Question{Method: "POST", Path: chat.Path, Body: []byte(chatOf("q", `"stream":true`)), Phrases: phrases, Pad: func(n int) { out.weight += n }}
	if err := s.Answer(t.Context(), q, out); err != nil {
		t.Fatal(err)
	}
	return out.rooms
}

func TestSizesShowNeitherAnAnswersScriptNorThatItIsACall(t *testing.T) {
	kinds := map[string]func(text string, first bool) string{
		"words": func(text string, _ bool) string { return `{"content":"` + text + `"}` },
		"reasoning": func(text string, first bool) string {
			return `{"` + map[bool]string{true: "content", false: "reasoning_content"}[first] + `":"` + text + `"}`
		},
		"a call": func(text string, first bool) string {
			text = text[:min(len(text), 9)] // Beside a long name, the least room holds 16 tokens of that size.
			name := map[bool]string{true: `"name":"record_a_medicine_and_its_usual_dose",`}[first]
			return `{"tool_calls":[{"index":0,"function":{` + name + `"arguments":"` + text + `"}}]}`
		},
	}
	simulate(t, func(t *testing.T, s *standIn) {
		for _, model := range []string{"m", "meta-llama/Llama-3.1-8B-Instruct"} {
			for _, phrases := range []bool{false, true} {
				// A tick of over 40 tokens takes several reads, and so several events. Without phrases their frames count.
				for perTick := 1; perTick <= 40 || phrases && perTick <= 130; perTick += 1 + perTick/8 {
					var want []int
					for kind, delta := range kinds {
						for _, letter := range []string{"a", "द"} {
							got := roomsOf(t, s, model, phrases, perTick, func(first bool) string { return delta(strings.Repeat(letter, 2+rand.N(3)), first) })
							if want == nil {
								want = got
							}
							if !slices.Equal(got, want) || phrases && perTick <= 16 && got[len(got)-2] != 256 {
								t.Fatalf("%s of %s in %q, at %d tokens a tick and phrases %v, has the rooms %v, and another answer %v", kind, model, letter, perTick, phrases, got, want)
							}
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
