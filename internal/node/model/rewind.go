package model

import (
	"context"
	"errors"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/chat"
)

// llama.cpp must read at least one token of each prompt. If it has the whole prompt already, in a slot or a checkpoint, it takes the last token back.
// A recurrent or hybrid model cannot do that, and the server then aborts. So with such a model, only a prompt of another length may reuse a slot.

// rewinds reports whether the server was seen to take back tokens that it had read, or is an encoder, which keeps none.
// A model with a sliding window shows that only in a prompt that is longer than its window.
func (s *server) rewinds(ctx context.Context) (bool, error) {
	words, err := tokenize(ctx, s, "a 1", false)
	if err != nil || len(words) == 0 {
		return err == nil, err
	}
	// reused has the server read a prompt that ends in another token than the rest, so that it begins no other.
	reused := func(before int) int {
		var answer struct {
			Timings struct {
				Cached int `json:"cache_n"`
			} `json:"timings"`
		}
		if prompt := append(slices.Repeat(words[:1], before), words[len(words)-1]); err == nil {
			err = s.fetch(ctx, "/completion", chat.Encode(map[string]any{"prompt": prompt, "n_predict": 0, "grammar": oneLetter, "cache_prompt": true, "id_slot": 0}, 0), &answer)
		}
		return answer.Timings.Cached
	}
	if err = s.overwriteSlot(ctx, 0); errors.Is(err, errEncoder) {
		return true, nil
	}
	for length := 20; length <= 1280 && err == nil; length *= 4 {
		// One step back could be to a checkpoint.
		if reused(length); reused(length-1) == length-1 && reused(length-2) == length-2 {
			return true, nil
		}
	}
	if errors.Is(err, errContextExceeded) {
		return false, nil
	}
	return false, err
}

// An extent says how many tokens a slot or one of its checkpoints may hold: any number up to one bound, or exactly another.
// A photo counts as its mark in the prompt, which shifts two prompts with the same photos alike.
type extent struct {
	prompt, upTo, exactly int
	// uncounted says that the slot's latest request was answering the prompt, and ended without the server's count of tokens.
	uncounted bool
}

func (e extent) covers(tokens int) bool { return tokens <= e.upTo || tokens == e.exactly }

// extentOf returns the extent of a slot that has begun to answer a request.
func (s *server) extentOf(ctx context.Context, r *chat.Request) (extent, error) {
	plain := *r
	plain.Logprobs, plain.TopLogprobs = false, nil // which the server refuses beside tools
	prompt, err := render(ctx, s, plain.Encode())
	if err != nil {
		return extent{}, err
	}
	tokens, err := tokenize(ctx, s, prompt, true)
	return extent{prompt: len(tokens), upTo: len(tokens) + *r.MaxTokens}, err
}

// note narrows the extent by an event of the answer. The server may write on after the node has ended an answer, so only its own count is final.
func (e *extent) note(event *chat.Completion) {
	if e.uncounted = e.upTo > e.prompt; event.Usage != nil && len(event.Choices) == 0 {
		e.count(event.Usage.CompletionTokens)
	}
}

func (e *extent) count(written int) {
	*e = extent{prompt: e.prompt, upTo: e.prompt, exactly: e.prompt + written - 1} // The server never reads the last token that it writes.
}

// recount narrows the extent of a slot whose answer has ended with no count, once the server has stopped writing there.
// If the server does not say how far it got, the extent stays wide.
func (s *server) recount(ctx context.Context, slot int, e *extent) {
	if !e.uncounted {
		return
	}
	e.uncounted = false // A later count could be of another request.
	for began := time.Now(); time.Since(began) < s.stall; {
		var slots []struct {
			Busy   bool `json:"is_processing"`
			Latest [1]struct {
				Written int `json:"n_decoded"`
			} `json:"next_token"`
		}
		if s.fetch(ctx, "/slots", nil, &slots) != nil || slot >= len(slots) || slots[slot].Latest[0].Written == 0 {
			return
		}
		if !slots[slot].Busy {
			e.count(slots[slot].Latest[0].Written)
			return
		}
		_ = sleep.For(ctx, 50*time.Millisecond) // The next request fails if ctx has ended.
	}
}
