package model

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// templated makes a stand-in show each message as often as times says, and count a token for each byte if counts is set.
func (s *standIn) templated(counts bool, times func(message int) int) (requests *int) {
	requests = new(int)
	s.answer = func(w http.ResponseWriter, _ *http.Request, body string) {
		var r chat.Request
		chat.Decode([]byte(body), &r)
		tokens := 0
		for i, m := range r.Messages {
			tokens += times(i) * len(m.Content.Text)
		}
		*requests++
		io.WriteString(w, word("a")+ended("stop"))
		if counts {
			fmt.Fprintf(w, `data: {"usage":{"prompt_tokens":%d}}`+"\n\n", 1+tokens)
		}
	}
	return requests
}

func TestCountsShowWhichMessagesATemplateLeavesOut(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 5))
			times := make([]int, 2+random.IntN(200))
			for i := range times {
				times[i] = 1
			}
			times[0] += random.IntN(3) // as a system message may be repeated
			dropped := random.IntN(4) * random.IntN(len(times)) / 3
			for range dropped {
				times[random.IntN(len(times))] = 0
			}
			requests := s.templated(true, func(i int) int { return times[i] })
			r := &chat.Request{Messages: chatOfWords(strings.Repeat("uQ ", len(times)))}
			o, err := (&template{prompts: counter{server: &s.server, unit: len("-1")}}).outlineOf(t.Context(), r, r.Messages)
			if err != nil || (o.trouble != nil) != (dropped > 0) || *requests > maxCounts+2 || dropped == 0 && times[0] == 1 && *requests != 2 {
				t.Fatalf("seed %d: %v and %+v after %d requests", seed, err, o, *requests)
			}
			for i, shown := range times {
				if shown == 0 && !o.muted[i] || dropped == 1 && times[0] < 2 && shown > 0 && o.muted[i] {
					t.Fatalf("seed %d: message %d is shown %d times, and lost: %t", seed, i, shown, o.muted[i])
				}
			}
		}
	})
}

func TestARepeatedMessageHidesNoLostOne(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.templated(true, func(i int) int { return []int{1, 1, 2, 0, 1}[i] })
		s.sick.Store(true) // so that the test question is counted too
		prompts, err := learnCounter(t.Context(), &s.server, "")
		if err != nil || prompts == nil {
			t.Fatal(err)
		}
		for words, loses := range map[string]bool{"uQ aA uR": false, "uQ aA uR aB uT": true} {
			r := &chat.Request{Messages: chatOfWords(words)}
			if o, err := (&template{prompts: prompts}).outlineOf(t.Context(), r, r.Messages); err != nil || (o.trouble != nil) != loses || o.muted[3] != loses {
				t.Errorf("%s: %+v, %v", words, o, err)
			}
		}
	})
}

// Some gateways report a quarter of the letters as tokens.
func TestAStandInsEstimatedCountsRefuseNoChat(t *testing.T) {
	for offset := range 4 {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(w http.ResponseWriter, _ *http.Request, body string) {
				fmt.Fprintf(w, word("a")+ended("stop")+`data: {"usage":{"prompt_tokens":%d}}`+"\n\n", (offset+len(body))/4)
			}
			s.sick.Store(true) // so that the test question is counted too
			var err error
			if s.dialect, err = learnDialect(t.Context(), &s.server, listedModel{OwnedBy: launch.VLLM}, new(launch.Model), true); err == nil {
				_, err = put(t, s.Engine, chat.Path, string((&chat.Request{Messages: chatOfWords("sS uQ aA uR aB uT")}).Encode()))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// The replies are those of vLLM 0.10.2.
func TestTheMarksOfVLLMsTemplateStayText(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
			switch {
			case strings.Contains(body, `"system"`):
				w.WriteHeader(http.StatusBadRequest)
			case r.URL.Path == "/tokenize":
				io.WriteString(w, `{"count":2,"max_model_len":8192,"tokens":[4,7],"token_strs":null}`)
			case r.URL.Path == "/detokenize" && strings.Contains(body, "[4,7]"):
				io.WriteString(w, `{"prompt":"<odd_turn>a<think>"}`)
			default:
				w.WriteHeader(http.StatusBadRequest)
			}
		}
		d, err := learnDialect(t.Context(), &s.server, listedModel{OwnedBy: launch.VLLM}, new(launch.Model), true)
		for text, want := range map[string]bool{"<odd_turn>": true, "<think>": false, "<record>": false} {
			if escaped := d.escaper.text(text) != text; err != nil || escaped != want {
				t.Errorf("%s is escaped: %t, %v", text, escaped, err)
			}
		}
	})
}
