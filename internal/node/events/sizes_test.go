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
func rooms(perTick int, delta func(text string, first bool) *chat.Output) (rooms []int) {
	w := NewWriter(chat.Completion{ID: "chatcmpl-0123456789abcdef", Created: 1 << 31, Model: "meta-llama/Llama-3.1-8B-Instruct"}, true)
	head := bhttp.Response{Status: 200, Header: bhttp.Fields{{Name: "content-type", Value: chat.StreamType}, {Name: envelope.KeptField, Value: envelope.Kept{}.String()}}}
	least := 256
	for tick := range 100 {
		var plain []byte
		text := strings.Repeat("a", 1+rand.N(12))
		if tick == 0 {
			plain = head.AppendHead(nil, bhttp.Indeterminate)
		}
		for range min(tick, 1) * (perTick - 1) {
			text += strings.Repeat("a", 1+rand.N(12))
		}
		events := w.AppendChoice(nil, chat.Choice{Delta: delta(text, tick == 0)})
		if tick == 99 {
			events = w.AppendEnd(w.AppendChoice(events, chat.Choice{Delta: new(chat.Output), FinishReason: new("tool_calls")}), &chat.Usage{PromptTokens: 99999, TotalTokens: 99999})
		}
		least = layout.Bucket(len(bhttp.AppendContent(plain, events, tick == 99)), least)
		rooms = append(rooms, least)
	}
	return rooms
}

// Up to 100 tokens a second, the sizes show neither the tokens' number and lengths, nor whether they are words, reasoning or a call.
func TestEveryFlushOfAnOrdinaryAnswerHasTheLeastRoom(t *testing.T) {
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
		for perTick := 1; perTick <= 15; perTick++ {
			if got := rooms(perTick, delta); slices.Max(got) != 256 {
				t.Errorf("%s at %d tokens a tick has the rooms %v", kind, perTick, got)
			}
		}
	}
}
