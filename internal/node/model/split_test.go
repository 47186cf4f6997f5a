package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A writtenToken has the spelling in its entry, and what it adds to the reasoning or the text.
type writtenToken struct{ spelled, thought, text string }

// mergedEvents writes tokens as vLLM does, with as many in each event as size says.
func mergedEvents(tokens []writtenToken, size func() int) (events string) {
	for at := 0; at < len(tokens); {
		var thought, text string
		var entries []string
		for end := min(at+size(), len(tokens)); at < end; at++ {
			thought, text = thought+tokens[at].thought, text+tokens[at].text
			entries = append(entries, fmt.Sprintf(`{"token":%s,"logprob":-%d}`, quoted(tokens[at].spelled), at))
		}
		reason := "null"
		if at == len(tokens) {
			reason = `"stop"`
		}
		events += fmt.Sprintf(`data: {"choices":[{"delta":{"reasoning":%s,"content":%s},"logprobs":{"content":[%s]},"finish_reason":%s}],`+
			`"usage":{"prompt_tokens":5,"completion_tokens":%d,"total_tokens":%d}}`+"\n\n", quoted(thought), quoted(text), strings.Join(entries, ","), reason, at, 5+at)
	}
	return events + done
}

func TestAnAnswerIsTheSameHoweverVLLMMergesItsEvents(t *testing.T) {
	// The parser takes out a mark, two tokens make one character, one is spelled without its space, and one is hidden.
	tokens := []writtenToken{{"Hm", "Hm", ""}, {".", ".", ""}, {"</think>", "", ""}, {"\n\n", "", "\n\n"}}
	for range 3 {
		tokens = append(tokens, []writtenToken{
			{"Take", "", "Take"}, {"5", "", " 5"}, {" \ufffd", "", ""}, {"\ufffd", "", " µ"}, {"g", "", "g"}, {"<|pad|>", "", ""}, {".", "", "."}, {" ", "", " "},
		}...)
	}
	v := new(vLLMStandIn)
	withVLLM(t, v, func(t *testing.T, e *Engine) {
		for fields, want := range map[string]struct {
			text    string
			written int
		}{
			`"stop":".","logprobs":true`:                    {"Take 5 µg", 11},
			`"stop":"g. T"`:                                 {"Take 5 µ", 13},
			`"stop":"5"`:                                    {"Take ", 6},
			`"stop":".","min_tokens":12`:                    {"Take 5 µg. Take 5 µg", 19},
			`"stop":"Take","min_tokens":13,"logprobs":true`: {"Take 5 µg. Take 5 µg. ", 21},
			`"stop":"none","logprobs":true`:                 {strings.Repeat("Take 5 µg. ", 3), 28},
		} {
			var first string
			for seed := range uint64(40) {
				random := rand.New(rand.NewPCG(seed, 0))
				v.events = mergedEvents(tokens, func() int { return 1 + random.IntN(int(seed)+1) })
				a, err := put(t, e, chat.Path, chatOf("q", fields))
				if err != nil || string(v.asked["logprobs"]) != "true" {
					t.Fatalf("%s gave %v, for %s", fields, err, v.asked)
				}
				first = cmp.Or(first, a.String())
				got := hear(t, a.Bytes())
				if a.String() != first || got.text != want.text || got.usage.CompletionTokens != want.written || (len(got.tokens) > 0) != strings.Contains(fields, "logprobs") {
					t.Fatalf("with %s, seed %d gave\n%s, against\n%s", fields, seed, a, first)
				}
			}
		}
	})
}

func TestOneEventMayHoldThousandsOfTokensWithTheirLogProbabilities(t *testing.T) {
	const count = 3000
	tokens := make([]writtenToken, count)
	for i := range tokens {
		tokens[i] = writtenToken{strings.Repeat("a", 500), "", strings.Repeat("a", 500)}
	}
	withVLLM(t, &vLLMStandIn{events: mergedEvents(tokens, func() int { return count })}, func(t *testing.T, e *Engine) {
		a, err := put(t, e, chat.Path, chatOf("q", `"logprobs":true,"stream":true`))
		if err != nil || len(hear(t, a.Bytes()).tokens) != count {
			t.Errorf("got %d bytes, %v", a.Len(), err)
		}
	})
}
