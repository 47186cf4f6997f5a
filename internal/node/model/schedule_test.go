package model

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A readingVLLM takes a second over the first token of a question that says "read", and then writes for a minute. It never reads one that says "hang".
type readingVLLM struct {
	*Engine
	vLLMStandIn
	percentUsed atomic.Int64
}

func withReadingVLLM(t *testing.T, test func(*testing.T, *readingVLLM)) {
	synctest.Test(t, func(t *testing.T) {
		v, s, config := new(readingVLLM), newStandIn(t), vLLMWith(t, oddTokenizer)
		config.Args, v.afterThought = append(config.Args, "--reasoning-parser=any"), severalMarks
		os.WriteFile(filepath.Join(config.Args[1], "config.json"), []byte(`{}`), 0o600)
		s.owner, s.answer = "vllm", func(w http.ResponseWriter, r *http.Request, body string) {
			switch {
			case r.URL.Path == "/metrics": // These lines are from vLLM 0.36, with fewer labels.
				fmt.Fprintf(w, "# TYPE vllm:kv_cache_usage_perc gauge\nvllm:kv_cache_usage_perc{engine=\"0\",model_name=\"clinic\"} %v\n"+
					"vllm:cache_config_info{block_size=\"128\",kv_cache_size_tokens=\"232960\",num_gpu_blocks=\"1820\"} 1.0\n", float64(v.percentUsed.Load())/100)
			case strings.Contains(body, `"hang`):
				<-r.Context().Done()
			case strings.Contains(body, `"read`):
				time.Sleep(time.Second)
				io.WriteString(w, word("a"))
				w.(http.Flusher).Flush()
				time.Sleep(time.Minute)
				io.WriteString(w, ended("stop")+done)
			default:
				v.serve(w, r, body)
			}
		}
		s.sick.Store(true)
		var err error
		if v.Engine, err = connect(t.Context(), config, 0, s.dial); err != nil {
			t.Fatal(err)
		}
		test(t, v)
	})
}

// firstOutput is an answer that notes when it began.
type firstOutput struct {
	recorded
	at time.Time
}

func (a *firstOutput) WriteHeader(int, http.Header) { a.at = time.Now() }

// firstTokens asks each question in turn, with so many more bytes, and returns how long each waited for its first token. One that never gets any is given up after 30 s.
func (v *readingVLLM) firstTokens(ctx context.Context, questions []string, sizes ...int) string {
	waits, began := make([]string, len(questions)), time.Now()
	var all sync.WaitGroup
	for i, text := range questions {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			a := new(firstOutput)
			v.Answer(ctx, &node.Question{Method: "POST", Path: askPath, Body: []byte(text + strings.Repeat(".", sizes[i]))}, a)
			if waits[i] = a.at.Sub(began).String(); a.at.IsZero() {
				waits[i] = "never"
			}
		})
		synctest.Wait()
	}
	all.Wait()
	return strings.Join(waits, " ")
}

func TestVLLMGetsLongPromptsOneAtATimeAndShortOnesAtOnce(t *testing.T) {
	withReadingVLLM(t, func(t *testing.T, v *readingVLLM) {
		if got := v.firstTokens(t.Context(), []string{"read", "read", "read", "read"}, 9000, 90_000, 9000, 900); got != "1s 3s 2s 1s" {
			t.Errorf("the first tokens took %s", got)
		}
		if got := v.firstTokens(t.Context(), []string{"hang", "hang", "read"}, 9000, 9000, 9000); got != "never never 11s" {
			t.Errorf("behind prompts that hang, the first tokens took %s", got)
		}
		if got := v.firstTokens(t.Context(), []string{"read"}, 9000); got != "1s" {
			t.Errorf("after those were cancelled, the first token took %s", got)
		}
	})
}

func TestVLLMsGaugeOfMemoryTurnsNewChatsAwayAndIsNoSignOfWork(t *testing.T) {
	withReadingVLLM(t, func(t *testing.T, v *readingVLLM) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go v.watchMemory(ctx)
		go v.Answer(ctx, &node.Question{Method: "POST", Path: askPath, Body: []byte("hang"), Chat: secretOf(1)}, new(recorded))
		for percent, want := range map[int64]bool{50: false, 95: true} {
			v.percentUsed.Store(percent)
			time.Sleep(2 * balance.MemoryPoll)
			if v.Crowded() != want || v.TurnsAway(secretOf(2)) != want || v.TurnsAway(secretOf(1)) || v.server.progress.worked.within(time.Second+balance.MemoryPoll) {
				t.Errorf("at %d%%, crowded: %t, and worked lately: %t", percent, v.Crowded(), v.server.progress.worked.within(time.Second+balance.MemoryPoll))
			}
		}
	})
}

func TestAPhotoOrRecordingIsNotTakenForALongText(t *testing.T) {
	data := make([]byte, 1<<20)
	parts := []chat.Part{
		{Type: chat.ImagePart, ImageURL: testPhoto()}, {Type: chat.AudioPart, InputAudio: &chat.Audio{Data: data, Format: "wav"}},
		{Type: chat.TextPart, Text: new(strings.Repeat("word", 500))},
	}
	parts[0].ImageURL.URL.Data = data
	r := chat.Request{Messages: []chat.Message{{Role: chat.User, Content: &chat.Content{Parts: parts}}}}
	if got := estimateTokens(&node.Question{Path: chat.Path, Body: r.Encode()}); got < 2548 || got > 2648 {
		t.Errorf("a chat has about %d tokens", got)
	}
	if got := estimateTokens(&node.Question{Path: askPath, Body: append([]byte(aPhoto()), data...)}); got != 1024 {
		t.Errorf("a photo has about %d tokens", got)
	}
}

// vLLM compiles a chat's grammar before it reads the prompt, and its GPU is free meanwhile.
func TestAPromptWhoseGrammarIsBeingCompiledHoldsUpNoOther(t *testing.T) {
	withReadingVLLM(t, func(t *testing.T, v *readingVLLM) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		body := `{"messages":[{"role":"user","content":"hang` + strings.Repeat(".", 9000) + `"}],"response_format":{"type":"json_object"}}`
		go v.Answer(ctx, &node.Question{Method: "POST", Path: chat.Path, Body: []byte(body)}, new(recorded))
		synctest.Wait()
		if got := v.firstTokens(t.Context(), []string{"read"}, 9000); got != "1s" {
			t.Errorf("the first token took %s", got)
		}
	})
}
