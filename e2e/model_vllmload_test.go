package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// vllmMetric returns the sum of one of vLLM's metrics over its labels.
func vllmMetric(t *testing.T, direct http.RoundTripper, name string) (sum float64) {
	resp := must(direct.RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://any.invalid/metrics", nil))))
	defer resp.Body.Close()
	for _, match := range regexp.MustCompile(`\nvllm:`+name+`\{.*\} (\S+)`).FindAllSubmatch(must(io.ReadAll(resp.Body)), -1) {
		sum += must(strconv.ParseFloat(string(match[1]), 64))
	}
	return sum
}

func fieldsOf(t *testing.T, request string) (fields map[string]json.RawMessage) {
	ok(t, json.Unmarshal([]byte(request), &fields))
	return fields
}

func takesOneInference(t *testing.T, f *fleet, direct http.RoundTripper) {
	const (
		question = `{"role":"user","content":"What is the capital of France?"}`
		tools    = `"tools":[{"type":"function","function":{"name":"now","parameters":{"type":"object","properties":{}}}}],`
		round    = `{"role":"assistant","tool_calls":[{"id":"c","type":"function","function":{"name":"now","arguments":"{}"}}]},{"role":"tool","tool_call_id":"c","content":"noon"}`
	)
	fabric := f.client()
	for name, request := range map[string]string{
		"a system message": `{"messages":[{"role":"system","content":"Be brief."},` + question + `]}`,
		"a part":           `{"messages":[{"role":"user","content":[{"type":"text","text":"Count to 12."}]}]}`,
		"34 turns":         `{"messages":[` + strings.Repeat(`{"role":"user","content":"Q"},{"role":"assistant","content":"A"},`, 33) + question + `]}`,
		"tools":            `{` + tools + `"messages":[` + question + `]}`,
		"a round of tools": `{` + tools + `"messages":[` + question + `,` + round + `]}`,
	} {
		// The node's test question may come between two counts, but only with a prompt of its own, and not each time.
		var extra []float64
		for len(extra) < 5 && !slices.Contains(extra, 0) {
			before := vllmMetric(t, direct, "prompt_tokens_total")
			got := outcomeOf(t, fabric, fieldsOf(t, request))
			extra = append(extra, vllmMetric(t, direct, "prompt_tokens_total")-before-float64(got.prompt))
			if got.prompt == 0 {
				t.Fatalf("%s gave %q", name, got.text)
			}
		}
		if !slices.Contains(extra, 0) {
			t.Errorf("beside a chat with %s, vLLM was given %v more tokens to read", name, extra)
		}
	}
}

// readsShortPromptsFirst asks three prompts that each take five steps, and a short one once the server is at work.
func readsShortPromptsFirst(t *testing.T, f *fleet, direct http.RoundTripper) {
	ended := make(chan string, 4)
	var all sync.WaitGroup
	ask := func(via http.RoundTripper, name, text string) {
		all.Go(func() {
			began := time.Now()
			if got := outcomeOf(t, via, fieldsOf(t, `{"max_tokens":1,"chat_template_kwargs":{"enable_thinking":false},"messages":[{"role":"user","content":"`+text+`"}]}`)); got.prompt == 0 {
				t.Errorf("a %s prompt gave %q", name, got.text)
			}
			t.Logf("a %s prompt took %v", name, time.Since(began))
			ended <- name
		})
	}
	phones := []http.RoundTripper{f.client(), f.client(), f.client(), f.client()}
	for _, phone := range phones {
		outcomeOf(t, phone, fieldsOf(t, `{"messages":[{"role":"user","content":"What is the capital of France?"}]}`)) // which connects, and buys tokens
	}
	for _, phone := range phones[:3] {
		ask(phone, "long", "WORDS")
	}
	for vllmMetric(t, direct, "num_requests_running") == 0 && len(ended) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	ask(phones[3], "short", "What is the capital of France?")
	all.Wait()
	if order := []string{<-ended, <-ended, <-ended, <-ended}; !slices.Contains(order[:2], "short") {
		t.Errorf("the prompts were read in the order %v", order)
	}
}
