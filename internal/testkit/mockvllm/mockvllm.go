// Package mockvllm stands in for vLLM at a GPU's rates. It passes the node's checks, and its events have the bytes of vLLM 0.36.0's.
//
// Like a continuous batch, it takes steps of one token for each open answer. A request joins at the next step, and has its first token at the
// end of that one. An [Order] at the end of the last message decides the answer. With tools that is a call to the first, and under a schema it is JSON.
// A node that reads calls itself learns their form from /tokenize and /detokenize, and gets them as text.
//
// It reads the time from package time, and runs on any listener, so it works on a simulated clock. The folder mockvllm has the program.
package mockvllm

import (
	"cmp"
	"context"
	"encoding/json"
	"hash/maphash"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Model is the name that the mock lists.
	Model         = "meta-llama/Llama-3.1-8B-Instruct"
	contextTokens = 131072
)

// A Server is the mock's http.Handler. Its zero value is ready. Set its fields before the first request.
type Server struct {
	// Step is the time between an answer's tokens. The default is 20 ms.
	Step time.Duration
	// EachToken ignores a request's "stream_interval", so that each token has an event, as on llama.cpp.
	EachToken bool
	// Script, if set, may answer a chat in place of its Order. It returns when the first token is due, with all the tokens
	// and the time between them. With no tokens it leaves the chat to the Server.
	Script func(ctx context.Context, received time.Time, salt string, messages []json.RawMessage) (tokens []string, step time.Duration) `json:"-"`

	answers, probes, tokens, sent atomic.Int64
	// renderings are the latest prompts that were tokenized, and rendered counts them all.
	renderings [1024]atomic.Pointer[string]
	rendered   atomic.Uint64
	// cache has a digest of each salt with each run of first messages.
	cache sync.Map
}

// Counts say what a Server has done. GET /counts returns them too.
type Counts struct {
	// Probes are the requests for one token, and Answers all others.
	Answers int64 `json:"answers"`
	Probes  int64 `json:"probes"`
	Tokens  int64 `json:"tokens"`
	// Bytes are those of the events.
	Bytes int64 `json:"bytes"`
}

// Counts returns the totals so far.
func (s *Server) Counts() Counts {
	return Counts{s.answers.Load(), s.probes.Load(), s.tokens.Load(), s.sent.Load()}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/v1/chat/completions":
		s.complete(w, r)
	case "/v1/models":
		writeJSON(w, map[string][]map[string]any{"data": {{"id": Model, "owned_by": "vllm", "max_model_len": contextTokens}}})
	case "/tokenize":
		s.tokenize(w, r)
	case "/detokenize":
		s.detokenize(w, r)
	case "/counts":
		writeJSON(w, s.Counts())
	default:
		http.NotFound(w, r)
	}
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // which fails only if the client has gone
}

type request struct {
	prompt
	Choice   any    `json:"tool_choice"`
	Format   any    `json:"response_format"`
	Limit    int    `json:"max_tokens"`
	Salt     string `json:"cache_salt"`
	Interval int    `json:"stream_interval"`
	Options  struct {
		UsageInEach bool `json:"continuous_usage_stats"`
	} `json:"stream_options"`
	Bound *struct {
		Grammar string
		Tag     string `json:"structural_tag"`
	} `json:"structured_outputs"`
}

// literalGrammar matches the grammar of one text, with which a node tries the server.
var literalGrammar = regexp.MustCompile(`^root ::= ("[^"]*")\n#`)

func (r *request) grammar() string {
	if r.Bound == nil {
		return ""
	}
	var tag struct{ Format struct{ Grammar string } }
	_ = json.Unmarshal([]byte(r.Bound.Tag), &tag) // most requests have no tag
	return r.Bound.Grammar + tag.Format.Grammar
}

// answer returns the tokens that the model writes. If the server is to read them as a call's arguments, it also returns the tool's name.
func (r *request) answer() (tokens []string, tool string) {
	order := orderIn(r.Messages[len(r.Messages)-1])
	switch literal := literalGrammar.FindStringSubmatch(r.grammar()); {
	case literal != nil:
		text, _ := strconv.Unquote(literal[1])
		return []string{text}, ""
	case len(r.Tools) > 0 && r.Choice != "none":
		return order.object(), r.Tools[0].Function.Name
	case len(r.Tools) > 0 && r.Bound != nil:
		tokens = order.object()
		tokens[0] = callStart(r.Tools[0].Function.Name) + tokens[0]
		tokens[len(tokens)-1] += callEnd
		return tokens, ""
	case r.Format != nil || r.Bound != nil:
		return order.object(), ""
	default:
		return order.words(), ""
	}
}

var cacheSeed = maphash.MakeSeed()

// read returns the prompt's tokens, and how many of them were cached.
func (s *Server) read(r *request) (tokens, cached int) {
	var h maphash.Hash
	h.SetSeed(cacheSeed)
	h.WriteString(r.Salt)
	for i, length := range r.lengths() {
		h.Write(r.Messages[i])
		if _, known := s.cache.LoadOrStore(h.Sum64(), true); known {
			cached = length
		}
		tokens = length
	}
	return tokens, cached
}

func (s *Server) complete(w http.ResponseWriter, req *http.Request) {
	var r request
	received := time.Now()
	if json.NewDecoder(req.Body).Decode(&r) != nil || len(r.Messages) == 0 {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if r.Limit == 1 {
		s.probes.Add(1)
	} else {
		s.answers.Add(1)
	}
	a := s.newStream(&r)
	w.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
	flusher := http.NewResponseController(w)
	_ = flusher.Flush() // the next write fails too, if the client has gone
	step := cmp.Or(s.Step, 20*time.Millisecond)
	joined, timer := time.Now().Truncate(step).Add(step), time.NewTimer(0)
	defer timer.Stop()
	if s.Script != nil {
		if tokens, own := s.Script(req.Context(), received, r.Salt, r.Messages); tokens != nil {
			a.tokens, step, joined = tokens, own, time.Now().Add(-own)
		}
	}
	var events []byte
	for a.at < len(a.tokens) {
		before := a.at
		events = a.appendNext(events[:0])
		timer.Reset(time.Until(joined.Add(time.Duration(a.at) * step)))
		select {
		case <-timer.C:
		case <-req.Context().Done():
			return
		}
		s.tokens.Add(int64(a.at - before))
		s.sent.Add(int64(len(events)))
		if _, err := w.Write(events); err != nil || flusher.Flush() != nil {
			return
		}
	}
}
