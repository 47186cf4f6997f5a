package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node/model/ranges"
	"larchmere.example/blindlot/internal/testkit/oddrequests"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	oddFor   = flag.Duration("odd-for", 0, "how long to play odd requests, in place of the first few seeds")
	oddFirst = flag.Uint64("odd-first", 1, "the first seed of odd requests")
	oddStall = flag.Duration("odd-stall", 0, "how long an answer of the steady chat may take beside odd requests; by default any time")
	oddGGUF  = flag.String("odd-gguf", "", "a model of SmolLM2's 49,152 tokens for llama.cpp, in place of the tiny one")
)

// A short run ends at this many seeds, or after this time on slow cores.
const shortOddSeeds, shortOddTime = 120, 30 * time.Second

// oddTemplate has Qwen 3's forms of reasoning and calls.
const oddTemplate = `{%- for t in tools or [] %}{{ '<|im_start|>system\n' + (t | tojson) + '<|im_end|>\n' }}{% endfor %}
{%- for m in messages %}{{ '<|im_start|>' + m.role + '\n' }}
{%- if m.reasoning_content %}{{ '<think>\n' + m.reasoning_content + '\n</think>\n\n' }}{% endif %}
{%- if m.content is string %}{{ m.content }}{% endif %}
{%- for c in m.tool_calls or [] %}
{{- ('' if loop.first else '\n') + '<tool_call>\n{"name": "' + c.function.name + '", "arguments": ' + (c.function.arguments | tojson) + '}\n</tool_call>' }}
{%- endfor %}{{ '<|im_end|>\n' }}
{%- endfor %}
{%- if add_generation_prompt %}{{ '<|im_start|>assistant\n' + ('<think>\n\n</think>\n\n' if enable_thinking is false else '') }}{% endif %}`

var (
	placeInList = regexp.MustCompile(`\[\d+\]`)
	errGivenUp  = errors.New("given up")
)

func TestOddRequestsEndNoLlama(t *testing.T) {
	weights, projector, vocabulary := tinymodel.WriteBytePairs(t, "<think>", "</think>", "<tool_call>", "</tool_call>")
	template := writeTemp(t, []byte(oddTemplate))
	server, args := oddrequests.Server{Server: ranges.Llama, Vocabulary: vocabulary, Photos: true}, "--ctx-size 20480 --mmproj "+projector
	if *oddGGUF != "" {
		weights, args, server.Vocabulary, server.Photos = *oddGGUF, "--ctx-size 2560", 49152, false
	}
	model := llamaModel(t, weights, args+" --parallel 5 --threads 1 --chat-template-file "+template)
	model.Files, model.MaxTokens = append(model.Files, measured(t, projector), measured(t, template)), 48
	model.Test.FirstToken = config.Duration(patience)
	takeTurn(t)
	f := prepareFleet(t, 1)
	f.start("--node-config", writeTemp(t, chat.Encode(struct {
		Slots int          `json:"slots"`
		Model launch.Model `json:"model"`
	}{4, model}, 0)))
	playOddRequests(t, f, server, descendant(f.up.Process.Pid, model.Server.Path))
}

// playOddRequests has two phones send odd requests, and give some up, while a third chats. The server's process must live, and the chat get each answer.
func playOddRequests(t *testing.T, f *fleet, server oddrequests.Server, pid int) {
	if pid == 0 {
		t.Fatal("found no model server")
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var steady, odd sync.WaitGroup
	chatting := f.client()
	steady.Go(func() { chatSteadily(ctx, t, chatting) })

	var mu sync.Mutex
	outcomes := map[string][]string{}
	note := func(name string, body []byte, err error, allowed ...problem.Code) {
		outcome := "answered"
		if err != nil {
			outcome = fmt.Sprintf("%.80s", placeInList.ReplaceAllString(err.Error(), "[]"))
			if !errors.Is(err, errGivenUp) && !slices.ContainsFunc(allowed, func(code problem.Code) bool { return errors.Is(err, code) }) {
				t.Errorf("%s got %v: %.2000s", name, err, body)
			}
		}
		if !alive(pid) {
			t.Errorf("the model server ended at about %s: %.2000s", name, body)
			stop()
		}
		mu.Lock()
		defer mu.Unlock()
		outcomes[outcome] = append(outcomes[outcome], name)
	}
	ends, seeds := server.Ends(), uint64(shortOddSeeds)
	var nextEnd, played atomic.Uint64
	until := sync.OnceValue(func() time.Time { return time.Now().Add(max(*oddFor, shortOddTime)) })
	if *oddFor > 0 {
		seeds = 1 << 62
	}
	for range 2 {
		phone := f.client()
		odd.Go(func() {
			for i := nextEnd.Add(1) - 1; i < uint64(len(ends)) && ctx.Err() == nil; i = nextEnd.Add(1) - 1 {
				// The first token may end an answer, and one without a limit could take minutes.
				note(fmt.Sprint("end ", i), ends[i], postChat(ctx, phone, ends[i], 1), problem.EmptyAnswer)
			}
			for i := played.Add(1) - 1; i < seeds && ctx.Err() == nil && time.Now().Before(until()); i = played.Add(1) - 1 {
				seed, wait := *oddFirst+i, 15*time.Second
				if dice := rand.New(rand.NewPCG(seed, 1)); dice.IntN(8) == 0 {
					wait = time.Duration(dice.Int64N(int64(200 * time.Millisecond)))
				}
				// This is a cancel, since a phone that knows its deadline may give up a moment before it.
				body := server.Request(seed)
				asking, giveUp := context.WithCancel(t.Context())
				timer := time.AfterFunc(wait, giveUp)
				err := postChat(asking, phone, body, 1<<30)
				if giveUp(); !timer.Stop() && err != nil {
					err = errGivenUp
				}
				// A model of noise, or one under wild biases, often writes what is no text.
				note(fmt.Sprint("seed ", seed), body, err, problem.Rejected, problem.Truncated, problem.EmptyAnswer, problem.ModelFailed, problem.Busy)
			}
		})
	}
	odd.Wait()
	stop()
	steady.Wait()
	if err := postChat(t.Context(), chatting, []byte(steadyJSON), 1<<30); err != nil || !alive(pid) {
		t.Errorf("after the last request the server lives: %v, and a question got %v", alive(pid), err)
	}
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		names := outcomes[outcome]
		t.Logf("%6d %s, such as %s", len(names), outcome, strings.Join(names[:min(len(names), 3)], ", "))
	}
}

// No model ends these answers by itself, so each is whole only if the server works.
const (
	steadyWords = `{"messages":[{"role":"user","content":"Count to 12."}],"temperature":0,"max_tokens":4,"ignore_eos":true}`
	steadyJSON  = `{"messages":[{"role":"user","content":"Count to 12."}],"temperature":0,"max_tokens":1,"reasoning_effort":"none","response_format":{"type":"json_object"}}`
)

// chatSteadily asks for words and for JSON in turn, since a server can stall on grammars alone.
func chatSteadily(ctx context.Context, t *testing.T, phone http.RoundTripper) {
	var longest time.Duration
	var count int
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		asking, giveUp := context.WithTimeout(t.Context(), patience)
		began := time.Now()
		err := postChat(asking, phone, []byte([]string{steadyWords, steadyJSON}[count%2]), 1<<30)
		giveUp()
		took := time.Since(began)
		if count, longest = count+1, max(longest, took); err != nil || *oddStall > 0 && took > *oddStall {
			t.Errorf("at %s, the steady chat's question %d took %v, and got %v", began.Format(time.TimeOnly), count, took, err)
		}
	}
	t.Logf("the steady chat asked %d questions, and waited at most %v", count, longest)
}

// postChat reads up to so many bytes of a request's answer, and returns its error.
func postChat(ctx context.Context, phone http.RoundTripper, body []byte, enough int64) error {
	req := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://any.invalid"+chat.Path, bytes.NewReader(body)))
	req.Header.Set("Content-Type", chat.JSONType)
	resp, err := phone.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(resp.Body, enough))
	if err == nil && resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", resp.Status, strings.TrimSpace(string(answer)))
	}
	return err
}
