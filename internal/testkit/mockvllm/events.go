package mockvllm

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// A stream writes one answer's events. A call's are those of vLLM's hermes parser.
type stream struct {
	head   string
	tokens []string
	// at counts the tokens that have been written. Each event but the first and the last has interval of them.
	at, interval   int
	tool, reason   string
	prompt, cached int
	usageInEach    bool
}

func (s *Server) newStream(r *request) *stream {
	a := &stream{interval: max(r.Interval, 1), reason: "stop", usageInEach: r.Options.UsageInEach}
	a.head = fmt.Sprintf(`data: {"id":"chatcmpl-%016x","object":"chat.completion.chunk","created":%d,"model":"%s","choices":[`, rand.Uint64(), time.Now().Unix(), Model)
	a.prompt, a.cached = s.read(r)
	if s.EachToken {
		a.interval = 1
	}
	if a.tokens, a.tool = r.answer(); a.tool != "" {
		a.reason = "tool_calls"
	}
	if r.Limit > 0 && r.Limit < len(a.tokens) {
		a.tokens, a.reason = a.tokens[:r.Limit], "length"
	}
	return a
}

const goesOn = `},"logprobs":null,"finish_reason":null,"token_ids":null}]`

// appendNext appends the events that the server writes at once, up to the next one with tokens.
func (a *stream) appendNext(b []byte) []byte {
	n := min(a.interval, len(a.tokens)-a.at)
	if a.at == 0 {
		n = 1
		b = append(a.begin(b), `"role":"assistant","content":""},"logprobs":null,"finish_reason":null}],"prompt_token_ids":null,"prompt_text":null}`+"\n\n"...)
		if a.tool != "" {
			b = a.end(fmt.Appendf(a.begin(b), `"content":null,"tool_calls":[{"id":"chatcmpl-tool-%016x","type":"function","index":0,"function":{"name":"%s"}}]`, rand.Uint64(), a.tool), goesOn)
		}
	}
	text := strings.Join(a.tokens[a.at:a.at+n], "")
	a.at += n
	if a.tool == "" {
		b = strconv.AppendQuote(append(a.begin(b), `"content":`...), text)
	} else {
		b = append(strconv.AppendQuote(append(a.begin(b), `"content":null,"tool_calls":[{"index":0,"function":{"arguments":`...), text), `}}]`...)
	}
	if a.at < len(a.tokens) {
		return a.end(b, goesOn)
	}
	// The token that ends a turn has an event of its own, unless others wait for theirs.
	if a.reason != "length" && a.interval == 1 {
		if b = a.begin(a.end(b, goesOn)); a.tool == "" {
			b = append(b, `"content":""`...)
		}
	}
	b = a.end(b, `},"logprobs":null,"finish_reason":"`+a.reason+`","stop_reason":null,"token_ids":null,"weight_versions":null}]`)
	b = a.appendUsage(append(append(b, a.head...), ']'))
	return append(b, `,"system_fingerprint":"vllm-0.36.0-00000000"}`+"\n\ndata: [DONE]\n\n"...)
}

func (a *stream) begin(b []byte) []byte {
	return append(append(b, a.head...), `{"index":0,"delta":{`...)
}

func (a *stream) end(b []byte, choiceEnd string) []byte {
	if b = append(b, choiceEnd...); a.usageInEach {
		b = a.appendUsage(b)
	}
	return append(b, `,"kv_transfer_params":null}`+"\n\n"...)
}

func (a *stream) appendUsage(b []byte) []byte {
	return fmt.Appendf(b, `,"usage":{"prompt_tokens":%d,"total_tokens":%d,"completion_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d,"created_cache_tokens":0}}`,
		a.prompt, a.prompt+a.at, a.at, a.cached)
}
