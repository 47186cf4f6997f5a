package model

import (
	"errors"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// llama.cpp holds back text that may begin a stop string. It never streams that text if the answer then meets its limit,
// and it drops or merges the log probabilities of the tokens that it held. vLLM looks in the reasoning too, and takes only four.
// So a server gets no "stop", and the node looks for them.

// errStopped ends the reading of an answer that has come to a stop string. The server stops work when the node hangs up.
var errStopped = errors.New("the answer has come to a stop string")

// A stopper ends one answer's text before the first of some strings. It gets each event once the reasoning has been moved out of the text.
type stopper struct {
	stops []string
	// minTokens is how many tokens the answer has before a stop counts.
	minTokens int
	// held is the end of the text, which may begin a stop, and tokens are those that begin in it.
	held   string
	tokens []heldToken
}

type heldToken struct {
	at       int // in the held text
	logprobs []jsontext.Value
}

// rewrite leaves in an event only what is known to come before any stop. It reports whether the answer has come to one.
func (s *stopper) rewrite(event *chat.Completion) (stopped bool) {
	if len(s.stops) == 0 || len(event.Choices) == 0 || s.minTokens > 0 && event.Usage != nil && event.Usage.CompletionTokens <= s.minTokens {
		return false
	}
	choice, said := &event.Choices[0], output(event)
	if choice.Logprobs != nil {
		s.tokens = append(s.tokens, heldToken{len(s.held), choice.Logprobs.Content})
	}
	s.held += said.Text()
	end, doubtful := len(s.held), 0
	for _, stop := range s.stops {
		if at := strings.Index(s.held, stop); at >= 0 {
			end, stopped = min(end, at), true
		}
		doubtful = max(doubtful, overlap(s.held, stop))
	}
	if stopped {
		choice.FinishReason, said.ToolCalls = new("stop"), nil
	} else if finishReason(event) == "" && len(said.ToolCalls) == 0 {
		end -= doubtful
	}
	said.Content, choice.Logprobs = s.release(end, !stopped && end == len(s.held))
	choice.Delta, choice.Message = &said, nil
	return stopped
}

// release returns the held text up to end, with the log probabilities of the tokens that begin there, or of all.
func (s *stopper) release(end int, all bool) (text *string, logprobs *chat.Logprobs) {
	kept := s.tokens[:0]
	for _, token := range s.tokens {
		if token.at -= end; token.at < 0 || all {
			logprobs = appendLogprobs(logprobs, token.logprobs)
		} else {
			kept = append(kept, token)
		}
	}
	if end > 0 {
		text = new(s.held[:end])
	}
	s.held, s.tokens = s.held[end:], kept
	return text, logprobs
}

// appendLogprobs takes and gives nil for no entries.
func appendLogprobs(to *chat.Logprobs, entries []jsontext.Value) *chat.Logprobs {
	switch {
	case len(entries) == 0:
		return to
	case to == nil:
		return &chat.Logprobs{Content: entries}
	default:
		return &chat.Logprobs{Content: append(to.Content, entries...)}
	}
}

// usageSoFar counts an answer's tokens up to one of llama.cpp's events. The server's own count would come only after the last.
func usageSoFar(event []byte) *chat.Usage {
	var in struct {
		Timings *struct {
			Cached  int `json:"cache_n"`
			Read    int `json:"prompt_n"`
			Written int `json:"predicted_n"`
		} `json:"timings"`
	}
	if json.Unmarshal(event, &in, jsontext.AllowInvalidUTF8(true)) != nil || in.Timings == nil {
		return nil
	}
	t := in.Timings
	usage := &chat.Usage{PromptTokens: t.Cached + t.Read, CompletionTokens: t.Written, TotalTokens: t.Cached + t.Read + t.Written}
	usage.PromptDetails.CachedTokens = t.Cached
	return usage
}
