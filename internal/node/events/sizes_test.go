package events

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// rooms returns the room of each flush of an answer that has so many tokens in each tick. Its first flush has all the fields that a node adds.
func rooms(perTick int, short bool, delta func(text string, first bool) *chat.Output) (rooms []int) {
	w := NewWriter(chat.Completion{ID: "chatcmpl-0123456789abcdef", Created: 1 << 31, Model: "meta-llama/Llama-3.1-8B-Instruct"}, short)
	head := bhttp.Response{Status: 200, Header: bhttp.Fields{{Name: "content-type", Value: chat.StreamType}, {Name: envelope.KeptField, Value: envelope.Kept{}.String()}}}
	least, longest := 256, 1+rand.N(14)
	for tick := range 20 {
		var plain []byte
		text := strings.Repeat("a", 1+rand.N(8))
		if tick == 0 {
			plain = head.AppendHead(nil, bhttp.Indeterminate)
		}
		for range min(tick, 1) * (perTick - 1) {
			text += strings.Repeat("a", 1+rand.N(longest))
		}
		weight := w.Weight(1 + min(tick, 1)*(perTick-1))
		events := w.AppendChoice(nil, chat.Choice{Delta: delta(text, tick == 0)})
		if tick == 19 {
			end := w.AppendEnd(w.AppendChoice(nil, chat.Choice{Delta: new(chat.Output), FinishReason: new("tool_calls")}), &chat.Usage{PromptTokens: 99999, TotalTokens: 99999})
			events, weight = append(events, end...), weight+len(end)
		}
		least = layout.Bucket(max(len(bhttp.AppendContent(plain, events, tick == 19)), len(plain)+weight), least)
		rooms = append(rooms, least)
	}
	return rooms
}

// Sizes show neither the tokens' lengths, nor whether they are words, reasoning or a call. With phrases and up to 16 tokens a tick, only the last flush may grow.
func TestTheSizesOfFlushesFollowOnlyTheNumberOfTokens(t *testing.T) {
	type pace struct {
		perTick int
		short   bool
	}
	seen := map[pace][]int{}
	role := map[bool]string{true: chat.Assistant}
	for kind, delta := range map[string]func(string, bool) *chat.Output{
		"words": func(text string, first bool) *chat.Output { return &chat.Output{Role: role[first], Content: &text} },
		"reasoning": func(text string, first bool) *chat.Output {
			return &chat.Output{Role: role[first], ReasoningContent: text}
		},
		"a call": func(text string, first bool) *chat.Output {
			call := chat.OutputCall{Index: new(0), Function: chat.OutputFunction{Arguments: text}}
			if first {
				call.ID, call.Type, call.Function.Name = "call_"+strings.Repeat("A", 26), "function", "record_a_medicine"
			}
			return &chat.Output{Role: role[first], ToolCalls: []chat.OutputCall{call}}
		},
	} {
		for perTick := 1; perTick <= 130; perTick += 1 + perTick/16 {
			for _, short := range []bool{false, true} {
				got, at := rooms(perTick, short, delta), pace{perTick, short}
				if seen[at] == nil {
					seen[at] = got
				}
				if !slices.Equal(got, seen[at]) || short && perTick <= 16 && got[18] != 256 {
					t.Fatalf("%s at %+v has the rooms %v, and another answer %v", kind, at, got, seen[at])
				}
			}
		}
	}
}
