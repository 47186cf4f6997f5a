// Package oddrequests makes seeded chat requests that test a model server at its edges: extreme numbers, long runs, odd characters and large patterns.
// A phone takes nearly all of them, and a node most. Package e2e plays them against the real llama.cpp and vLLM.
package oddrequests

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/node/model/ranges"
)

// A Server is what the requests are made for.
type Server struct {
	ranges.Server
	// Vocabulary is how many tokens its model has.
	Vocabulary int
	// Photos says that its model reads them.
	Photos bool
}

type object = map[string]any

// Ends returns short, streamed requests that each have an option at one end of its range for the server, or next to 0. The node must answer all.
func (s Server) Ends() (requests [][]byte) {
	add := func(fields object) {
		r := object{"messages": []object{{"role": "user", "content": "Count."}}, "max_tokens": 2, "stream": true}
		maps.Copy(r, fields)
		requests = append(requests, encode(r))
	}
	for _, option := range s.Options() {
		for _, value := range endsOf(option) {
			if option.Field != "max_tokens" && option.Field != "max_completion_tokens" || value != 0 {
				add(object{option.Field: value, "logprobs": option.Field == "top_logprobs"})
			}
		}
	}
	for _, seed := range seeds {
		add(object{"seed": seed})
	}
	for _, effort := range s.Efforts {
		add(object{"reasoning_effort": effort})
	}
	for _, bias := range []int{-100, 100} {
		biases := object{}
		for _, token := range s.lastTokens(s.Biases) {
			biases[strconv.Itoa(token)] = bias
		}
		add(object{"logit_bias": biases, "response_format": object{"type": "json_object"}})
	}
	if s.StopTokens > 0 {
		add(object{"stop_token_ids": s.lastTokens(s.StopTokens)})
		add(object{"stop_token_ids": s.lastTokens(s.HeldStopTokens), "min_tokens": 2})
	}
	return requests
}

// endsOf returns an option's least and greatest value, and the least positive ones of float32 and float64 if it may have them.
func endsOf(option ranges.Option) []float64 {
	if option.Least <= 0 && option.Most > 0 && option.Most <= 10 {
		return []float64{option.Least, option.Most, math.SmallestNonzeroFloat64, math.SmallestNonzeroFloat32, 1e-5}
	}
	return []float64{option.Least, option.Most}
}

func (s Server) lastTokens(count int) (tokens []int) {
	for token := max(s.Vocabulary-count, 0); token < s.Vocabulary; token++ {
		tokens = append(tokens, token)
	}
	return tokens
}

var seeds = []json.Number{"0", "-1", "4294967295", "-4294967297", "9223372036854775807", "-9223372036854775808", "18446744073709551615", "-18446744073709551615"}

// Request returns the request of a seed.
func (s Server) Request(seed uint64) []byte {
	g := generator{s, rand.New(rand.NewPCG(seed, 0))}
	r := object{"max_tokens": pick(g, 1, 2, 8, 8, 24), "stream": g.oneIn(2), "messages": g.messages()}
	g.addOptions(r)
	g.addConstraint(r)
	return encode(r)
}

func encode(v any) []byte {
	body, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return body
}

type generator struct {
	Server
	*rand.Rand
}

func (g generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func several[T any](count int, item func() T) (items []T) {
	for range count {
		items = append(items, item())
	}
	return items
}

func (g generator) addOptions(r object) {
	for _, option := range g.Options() {
		if g.oneIn(6) && (!strings.HasPrefix(option.Field, "max_") || g.oneIn(8)) {
			r[option.Field] = pick(g, append(endsOf(option), 1)...)
		}
	}
	if r["repeat_penalty"] != nil { // The two are one option.
		delete(r, "repetition_penalty")
	}
	if g.MinTokens == 0 {
		delete(r, "min_tokens")
	}
	r["logprobs"] = r["top_logprobs"] != nil || g.oneIn(8)
	for _, option := range []struct {
		field string
		value func() any
	}{
		{"seed", func() any { return pick(g, seeds...) }},
		{"ignore_eos", func() any { return g.oneIn(2) }},
		{"stop", func() any { return several(pick(g, 1, 2, 16), g.word) }},
		{"reasoning_effort", func() any { return pick(g, "none", "low", "high", "max", "unheard-of") }},
		{"chat_template_kwargs", func() any { return object{pick(g, "enable_thinking", "thinking"): g.oneIn(2)} }},
		{"logit_bias", g.biases},
		{"stop_token_ids", func() any { return several(min(pick(g, 1, g.HeldStopTokens, 128), g.StopTokens), g.token) }},
	} {
		if g.oneIn(5) {
			r[option.field] = option.value()
		}
	}
}

// token favours the ends of the vocabulary, where the control tokens and single bytes are.
func (g generator) token() int {
	return pick(g, g.IntN(4), g.IntN(min(300, g.Vocabulary)), g.IntN(g.Vocabulary), g.Vocabulary-1-g.IntN(8))
}

func (g generator) biases() any {
	biases, sign := object{}, pick(g, -1.0, 1.0)
	for range pick(g, 1, 1, 3, 300) {
		biases[strconv.Itoa(g.token())] = sign * pick(g, 100, 100, 1, 1e-45)
	}
	if g.oneIn(4) {
		clear(biases)
		for _, token := range g.lastTokens(g.Biases + g.IntN(2)) {
			biases[strconv.Itoa(token)] = sign * 100
		}
	}
	return biases
}

var oddWords = []string{
	"dose", " 5 mg", "é", "e\u0301", "薬", "ก็", "😀", "👩‍⚕️", "\u0004", "\u001b", "\u007f", "\u0085", "\u00a0", "\u2028", "\u202e", "\u2060", "\ufeff", "\ufffd", "\uffff",
	"\U00040000", "\U0010ffff", " ", "\n", "\r\n", "\t", `"`, `\`, `\u0041`, "'", "{", "}", "[", "{{ x }}", "{% raw %}", "%s", "-", "0", "1e999", "null",
	"<think>", "</think>", "<tool_call>", "</tool_call>", "<|im_end|>", "<|im_start|>", "</s>", "<__media__>", "<image>",
}

func (g generator) word() string { return pick(g, oddWords...) }

func (g generator) phrase() string { return strings.Join(several(1+g.IntN(4), g.word), "") }

func (g generator) text() string {
	if g.oneIn(16) {
		return g.phrase() + strings.Repeat(pick(g, g.word(), "ACGT", "a", " ", "="), pick(g, 100, 2000, 7990, 40_000, 300_000)) + g.phrase()
	}
	return g.phrase() + pick(g, "", " What is the dose? ") + g.phrase()
}

func (g generator) messages() (messages []object) {
	if g.oneIn(4) {
		messages = append(messages, object{"role": pick(g, "system", "developer"), "content": g.text()})
	}
	for turn := range pick(g, 0, 0, 0, 1, 1, 2, 12) {
		answer := object{"role": "assistant", "content": g.text(), "reasoning_content": pick(g, "", g.text())}
		messages = append(messages, g.question(), answer)
		if id := fmt.Sprint("call", turn); g.oneIn(3) {
			answer["tool_calls"] = []object{{"id": id, "type": "function", "function": object{"name": "tool0", "arguments": g.arguments()}}}
			messages = append(messages, object{"role": "tool", "tool_call_id": id, "content": g.arguments()})
		}
	}
	if messages = append(messages, g.question()); g.oneIn(8) {
		start := pick(g, "", "{", `{"a":`, `["`, "<tool_call>\n", "<tool_call>\n"+`{"name": "tool0", "arguments": {`, "<think>\n")
		messages = append(messages, object{"role": "assistant", "content": start + pick(g, "", g.text())})
	}
	return messages
}

func (g generator) question() object {
	if !g.oneIn(5) {
		return object{"role": "user", "content": g.text()}
	}
	return object{"role": "user", "name": pick(g, "a", "b"), "content": several(pick(g, 1, 2, 5), func() object {
		if g.Photos && g.oneIn(2) {
			return object{"type": "image_url", "image_url": object{"url": g.photo()}}
		}
		return object{"type": "text", "text": g.text()}
	})}
}

func (g generator) photo() string {
	bounds := image.Rect(0, 0, pick(g, 1, 2, 33, 4000), pick(g, 1, 3, 64))
	var file bytes.Buffer
	_ = png.Encode(&file, pick[image.Image](g, image.NewGray(bounds), image.NewGray16(bounds), image.NewNRGBA(bounds))) // a buffer takes everything
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(file.Bytes())
}

func (g generator) arguments() string {
	depth := pick(g, 1, 60, 250)
	return pick(g, string(encode(object{g.phrase(): g.text()})), string(encode(g.text())), g.text(), "", "null", "[1]", `{"a":1,"a":2}`, `{"a":"\ud800"}`,
		`{"a":1e999}`, `{"a":`+strings.Repeat("9", 5000)+"}", `{"a":`+strings.Repeat("[", depth)+strings.Repeat("]", depth)+"}")
}
