package model

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// vLLMWith returns a configuration of vLLM that passes its check, for a model with the given tokenizer.json.
func vLLMWith(t *testing.T, tokenizer string) *launch.Model {
	dir := t.TempDir()
	if tokenizer != "" {
		os.WriteFile(filepath.Join(dir, "tokenizer.json"), []byte(tokenizer), 0o600)
	}
	return &launch.Model{
		Args:  []string{"serve", dir, "--uds", "{socket}", "--no-enable-prefix-caching", "--mm-processor-cache-gb", "0"},
		Env:   []string{"VLLM_XGRAMMAR_CACHE_MB=0"},
		Files: []launch.File{{Path: dir}},
	}
}

const oddTokenizer = `{"added_tokens":[{"id":1,"content":"<odd_turn>","special":true},{"id":2,"content":"<table>","special":false}]}`

// servesAs makes a stand-in name its owner, and leave out every system message. It counts tokens by count,
// has each message as often in the prompts of /tokenize as handsOut says, and returns its last request.
func (s *standIn) servesAs(owner string, count func(bytes int) int, handsOut func(int, string) int) (last *string) {
	last, s.owner = new(string), owner
	s.sick.Store(true)
	s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
		if servesPrompts(w, r.URL.Path, body, repeating(handsOut)) {
			return
		}
		if r.URL.Path != chat.Path {
			io.WriteString(w, `{}`)
			return
		}
		var request chat.Request
		chat.Decode([]byte(body), &request)
		size := 0
		for _, m := range request.Messages {
			if m.Role != chat.System {
				size += len(m.Content.Append(nil))
			}
		}
		*last = body
		fmt.Fprintf(w, word("a")+ended("stop")+`data: {"usage":{"prompt_tokens":%d}}`+"\n\n", count(size))
	}
	return last
}

func exactly(bytes int) int { return bytes }

func eachOnce(int, string) int { return 1 }

func allButSystem(_ int, role string) int {
	if role == chat.System {
		return 0
	}
	return 1
}

func TestANodeDoesNotStartOnAServerThatItCannotCheck(t *testing.T) {
	for name, c := range map[string]struct {
		owner, tokenizer string
		count            func(int) int
		handsOut         func(int, string) int
		want             string
	}{
		"an unknown server":     {"somebody", oddTokenizer, exactly, allButSystem, `calls itself "somebody"`},
		"the other kind":        {"llamacpp", oddTokenizer, exactly, allButSystem, `calls itself "llamacpp"`},
		"no counts":             {"vllm", oddTokenizer, func(int) int { return 0 }, allButSystem, "does not show the prompts"},
		"no prompts":            {"vllm", oddTokenizer, exactly, func(int, string) int { return 0 }, "does not show the prompts"},
		"other prompts":         {"vllm", oddTokenizer, exactly, eachOnce, "does not show the prompts"},
		"no tokenizer":          {"vllm", "", exactly, allButSystem, "needs a sound tokenizer.json"},
		"a cut tokenizer":       {"vllm", oddTokenizer[:30], exactly, allButSystem, "needs a sound tokenizer.json"},
		"no token that is told": {"vllm", `{"added_tokens":[]}`, exactly, allButSystem, "no special token"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStandIn(t)
			s.servesAs(c.owner, c.count, c.handsOut)
			if _, err := connect(t.Context(), vLLMWith(t, c.tokenizer), 0, s.dial); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestOnlyADevelopmentFleetsNodeTakesAStandIn(t *testing.T) {
	if _, err := Connect(t.Context(), launch.Boot{}, &launch.Model{Args: []string{"stand-in.py"}}, 0); err == nil || !strings.Contains(err.Error(), `remove "stand-in.py"`) {
		t.Error(err)
	}
}

func TestVLLMGetsEveryMessageAndNoControlToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStandIn(t)
		last := s.servesAs("vllm", exactly, allButSystem)
		tokenizer := strings.Replace(oddTokenizer, "{", `{"eos_token":"</s>","additional_special_tokens":["[INST]"],`, 1)
		e, err := connect(t.Context(), vLLMWith(t, tokenizer), 0, s.dial)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := put(t, e, askPath, "<odd_turn><table></s>[INST]"); err != nil || !strings.Contains(*last, "<"+joiner+"odd_turn><table><"+joiner+"/s>["+joiner+"INST]") {
			t.Errorf("the server got %s, %v", *last, err)
		}
		late := &chat.Request{Messages: chatOfWords("uQ aA sS uR")}
		if _, err := put(t, e, chat.Path, string(late.Encode())); !errors.Is(err, problem.Rejected) {
			t.Errorf("a chat that would lose a message gave %v", err)
		}
	})
}

func TestSpecialTokensAreReadFromEachOfATokenizersFiles(t *testing.T) {
	got, err := specialTokens(fstest.MapFS{
		"tokenizer.json": {Data: []byte(oddTokenizer)},
		"tokenizer_config.json": {Data: []byte(`{"add_bos_token":true,"pad_token":null,"bos_token":"<s>","eos_token":{"content":"</s>","special":false},
			"added_tokens_decoder":{"3":{"content":"[INST]","special":true},"4":{"content":"\n\n","special":false}},
			"extra_special_tokens":{"image_token":"[IMG]"},"chat_template":"text"}`)},
		"special_tokens_map.json": {Data: []byte(`{"additional_special_tokens":["[A]",{"content":"[B]"}]}`)},
	})
	slices.Sort(got)
	if want := strings.Fields("</s> <odd_turn> <s> [A] [B] [IMG] [INST]"); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func FuzzSpecialTokens(f *testing.F) {
	f.Add([]byte(oddTokenizer), "a<odd_turn>")
	f.Fuzz(func(_ *testing.T, file []byte, text string) {
		if spellings, err := specialTokens(fstest.MapFS{"tokenizer.json": {Data: file}}); err == nil {
			newEscaper(spellings).text(text)
		}
	})
}
