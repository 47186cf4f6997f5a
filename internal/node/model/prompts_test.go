package model

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/testkit/mockvllm"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// servesPrompts answers /tokenize and /detokenize as vLLM does, with a token for each letter of a chat's prompt. It reports whether the request was for those.
func servesPrompts(w http.ResponseWriter, path, body string, prompt func(*chat.Request, promptEnding) string) bool {
	var in struct {
		chat.Request
		promptEnding
		Tokens []rune `json:"tokens"`
	}
	chat.Decode([]byte(body), &in)
	switch path {
	case "/tokenize":
		json.NewEncoder(w).Encode(map[string]any{"tokens": []rune(prompt(&in.Request, in.promptEnding))})
	case "/detokenize":
		json.NewEncoder(w).Encode(map[string]any{"prompt": string(in.Tokens)})
	default:
		return false
	}
	return true
}

// repeating returns a template that shows each message as often as times says.
func repeating(times func(message int, role string) int) func(*chat.Request, promptEnding) string {
	return func(r *chat.Request, _ promptEnding) (prompt string) {
		for i, m := range r.Messages {
			prompt += strings.Repeat(wordsOf(m), times(i, m.Role))
		}
		return prompt
	}
}

func TestVLLMsPromptShowsJustWhichMessagesATemplateLeavesOut(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.server.isVLLM = true
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 5))
			times := make([]int, 2+random.IntN(200))
			for i := range times {
				times[i] = 1 + random.IntN(8)/6 // so that a repeated message could make up for a lost one
			}
			dropped := random.IntN(4) * random.IntN(len(times)) / 3
			for range dropped {
				times[random.IntN(len(times))] = 0
			}
			s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
				if !servesPrompts(w, r.URL.Path, body, repeating(func(i int, _ string) int { return times[i] })) {
					t.Errorf("seed %d: the node asked for %s", seed, r.URL.Path)
				}
			}
			r := &chat.Request{Messages: chatOfWords(strings.Repeat("uQ ", len(times)))}
			o, err := (&template{prompts: &renderer{server: &s.server}}).outlineOf(t.Context(), r, r.Messages)
			if err != nil || (o.trouble != nil) != (dropped > 0) {
				t.Fatalf("seed %d: %v and %+v", seed, err, o)
			}
			for i, shown := range times {
				if o.muted[i] != (shown == 0) {
					t.Fatalf("seed %d: message %d is shown %d times, and lost: %t", seed, i, shown, o.muted[i])
				}
			}
		}
	})
}

func TestAQuestionIsVLLMsOnlyInferenceAndAPlainChatItsOnlyRequest(t *testing.T) {
	v := &vLLMStandIn{events: word("a") + ended("stop")}
	withVLLM(t, v, func(t *testing.T, e *Engine) {
		const outlined = "/tokenize /detokenize " + chat.Path
		for words, want := range map[string]string{
			"sq uQ":                             chat.Path,
			"uq" + strings.Repeat(" aA uQ", 31): chat.Path,
			"uq" + strings.Repeat(" aA uQ", 32): outlined,
			"uq a:x t1:x":                       outlined,
		} {
			for _, fields := range []string{`"n":1`, toolOfDose} {
				v.paths = nil
				body := string((&chat.Request{Messages: chatOfWords(words)}).Encode())
				if _, err := put(t, e, chat.Path, "{"+fields+","+body[1:]); err != nil || strings.Join(v.paths, " ") != want {
					t.Errorf("%.20s with %.8s made the requests %q: %v", words, fields, v.paths, err)
				}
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

func TestTheMockOfVLLMShowsToolsAndParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTimedServer(t, false)
		question := `{"role":"user","content":[{"type":"text","text":"` + mockvllm.Order{Tokens: 9}.String() + `"}]}`
		if a, err := put(t, s.Engine, chat.Path, `{"messages":[`+question+`],"tools":[{"type":"function","function":{"name":"f"}}]}`); err != nil {
			t.Errorf("got %s, %v", a, err)
		}
	})
}

func TestAMessageThatIsLeftOutOnlyUnderAnEffortOfReasoningIsCaught(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.server.isVLLM = true
		for _, effort := range []chat.Name{"none", "low", "high"} {
			s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
				shown := eachOnce
				if strings.Contains(body, fmt.Sprintf(`"reasoning_effort":%q`, effort)) {
					shown = allButSystem
				}
				servesPrompts(w, r.URL.Path, body, repeating(shown))
			}
			prompts, err := newRenderer(t.Context(), &s.server)
			if err != nil {
				t.Fatal(err)
			}
			r := &chat.Request{Messages: chatOfWords("sS uQ"), ReasoningEffort: effort}
			if o, err := (&template{prompts: prompts}).outlineOf(t.Context(), r, r.Messages); err != nil || !o.muted[0] || r.ChatTemplateKwargs != nil {
				t.Errorf("with the effort %s: %+v, %v", effort, o, err)
			}
		}
	})
}
