// Package ranges has the range of each sampling option that a model server gets. llama.cpp and vLLM crash on some values, or answer wrongly.
// A phone refuses what lies outside the ranges of both, so that no token is spent on it. Package testkit/oddrequests puts the ends of each range to the real servers.
package ranges

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// nearZero is the least temperature or top_p that a server gets, other than 0. Some SDKs cannot send 0, and send the least float32.
// Logits that are divided by it overflow, and llama.cpp then picks a poor token, or aborts.
const nearZero = 1e-5

// An Option is a numeric field of a request, with both ends of its range.
type Option struct {
	Field       string
	Least, Most float64
	// of returns the option's value, or nil if a request leaves it out.
	of func(*chat.Request) *float64
}

// A Server is what one kind of model server takes.
type Server struct {
	// Temperature is the highest, and Biases is how many tokens "logit_bias" may name.
	Temperature float64
	Biases      int
	// StopTokens is how many "stop_token_ids" there may be, and HeldStopTokens how many beside "min_tokens".
	StopTokens, HeldStopTokens int
	// MinTokens is the most that "min_tokens" may be, and TypicalP the least for "typical_p". A server that does not read one takes only its default.
	MinTokens, TypicalP float64
	// SeedBits is how many of a seed's low bits the server keeps.
	SeedBits int
	// Efforts lists the values of "reasoning_effort" that the server knows, unless it takes any.
	Efforts []chat.Name
}

var (
	// Llama is llama.cpp's build 9222.
	Llama = Server{Temperature: 10, Biases: 2048, SeedBits: 32}
	// VLLM is vLLM 0.36. Its engine dies on over 1,024 biases, and on over 128 stop tokens beside "min_tokens", with the model's own.
	VLLM = Server{
		Temperature: 2, Biases: 1024, StopTokens: 128, HeldStopTokens: 96, MinTokens: math.MaxInt32, TypicalP: 1, SeedBits: 64,
		Efforts: []chat.Name{"none", "minimal", "low", "medium", "high", "xhigh", "max"},
	}
)

// Options returns each numeric option but "n" and "seed".
func (s Server) Options() []Option {
	return []Option{
		{"frequency_penalty", -2, 2, func(r *chat.Request) *float64 { return r.FrequencyPenalty }},
		{"presence_penalty", -2, 2, func(r *chat.Request) *float64 { return r.PresencePenalty }},
		{"repeat_penalty", 0.01, 10, func(r *chat.Request) *float64 { return r.RepeatPenalty }},
		{"repetition_penalty", 0.01, 10, func(r *chat.Request) *float64 { return r.RepetitionPenalty }},
		{"temperature", 0, s.Temperature, func(r *chat.Request) *float64 { return r.Temperature }},
		{"top_p", 0, 1, func(r *chat.Request) *float64 { return r.TopP }},
		{"min_p", 0, 1, func(r *chat.Request) *float64 { return r.MinP }},
		{"typical_p", s.TypicalP, 1, func(r *chat.Request) *float64 { return r.TypicalP }},
		{"top_k", -math.MaxInt32, math.MaxInt32, func(r *chat.Request) *float64 { return asFloat(r.TopK) }},
		{"top_logprobs", 0, 20, func(r *chat.Request) *float64 { return asFloat(r.TopLogprobs) }},
		{"min_tokens", 0, s.MinTokens, func(r *chat.Request) *float64 { return asFloat(&r.MinTokens) }},
		// llama.cpp's apps write -1 for no limit of their own.
		{"max_tokens", -1, math.MaxInt32, func(r *chat.Request) *float64 { return asFloat(r.MaxTokens) }},
		{"max_completion_tokens", -1, math.MaxInt32, func(r *chat.Request) *float64 { return asFloat(r.MaxCompletionTokens) }},
	}
}

func asFloat(n *int) *float64 {
	if n == nil {
		return nil
	}
	return new(float64(*n))
}

// Fit brings a request's options within the server's ranges. It rewrites a value that has a plain meaning, and refuses any other by its field's name.
func (s Server) Fit(r *chat.Request) error {
	for _, option := range s.Options() {
		switch value := option.of(r); {
		case value == nil || option.Least <= *value && *value <= option.Most:
		case option.Least == option.Most:
			return unsupported(option.Field)
		default:
			return fmt.Errorf("with this model server, %q must lie between %v and %v", option.Field, option.Least, option.Most)
		}
	}
	switch {
	case len(r.StopTokenIDs) > 0 && s.StopTokens == 0:
		return unsupported("stop_token_ids")
	case len(r.StopTokenIDs) > s.StopTokens:
		return fmt.Errorf(`with this model server, "stop_token_ids" may name %d tokens`, s.StopTokens)
	case len(r.LogitBias) > s.Biases:
		return fmt.Errorf(`with this model server, "logit_bias" may name %d tokens`, s.Biases)
	case r.MinTokens > 0 && len(r.StopTokenIDs) > s.HeldStopTokens:
		return fmt.Errorf(`with this model server, "stop_token_ids" may name %d tokens beside "min_tokens"`, s.HeldStopTokens)
	}
	// Either asks for the likeliest token.
	if r.TopP != nil && *r.TopP < nearZero {
		r.Temperature, r.TopP = new(0.0), nil
	}
	if r.Temperature != nil && *r.Temperature < nearZero {
		r.Temperature = new(0.0)
	}
	if r.TopK != nil && *r.TopK < 0 { // which means no limit, as 0 does
		r.TopK = new(0)
	}
	if s.Efforts != nil && !slices.Contains(s.Efforts, r.ReasoningEffort) { // It is only a hint.
		r.ReasoningEffort = ""
	}
	r.Seed = s.seed(r.Seed)
	return nil
}

// seed returns the low bits of a seed, as a signed number if there are 64. Both servers take all ones for "any seed", which apps mean by -1 alone.
func (s Server) seed(seed chat.Integer) chat.Integer {
	if seed == "" || seed == "-1" {
		return seed
	}
	digits, negative := strings.CutPrefix(string(seed), "-")
	bits, _ := strconv.ParseUint(digits, 10, 64) // as chat.Integer has checked
	if negative {
		bits = -bits
	}
	allOnes := uint64(math.MaxUint64) >> (64 - s.SeedBits)
	if bits &= allOnes; bits == allOnes {
		bits = 0
	}
	return chat.Integer(strconv.FormatInt(int64(bits), 10))
}

func unsupported(field string) error {
	return fmt.Errorf("this model server does not support %q", field)
}
