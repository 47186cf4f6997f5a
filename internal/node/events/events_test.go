package events

import (
	"bytes"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func FuzzEventsHaveTheBytesOfTheEncoder(f *testing.F) {
	f.Add("chatcmpl-1", "model", " the dose")
	f.Add("\x01\x02", strings.Repeat("m", 512), "\x01\x12\xff\"\\\n<é\u2028")
	f.Add("", "", "")
	f.Fuzz(func(t *testing.T, id, model, text string) {
		choices := []chat.Choice{
			{Delta: &chat.Output{Role: chat.Assistant, Content: &text}},
			{Delta: &chat.Output{Content: &text}},
			{Delta: &chat.Output{Content: &text, Reasoning: text}},
			{Delta: &chat.Output{ReasoningContent: text, Refusal: text}},
			{Delta: &chat.Output{Content: &text}, Logprobs: new(chat.Logprobs)},
			{Delta: &chat.Output{Content: &text, ToolCalls: []chat.OutputCall{{Index: new(0), ID: "call_" + id, Type: "function", Function: chat.OutputFunction{Name: model, Arguments: text}}}}},
			{Delta: &chat.Output{Content: &text}, FinishReason: new("stop")},
		}
		head, usage := chat.Completion{ID: id, Object: "chat.completion.chunk", Created: 7, Model: model}, &chat.Usage{PromptTokens: 3}
		var want []byte
		event := head
		for _, choice := range choices {
			event.Choices = []chat.Choice{choice}
			want = chat.AppendEvent(want, event)
		}
		event.Choices, event.Usage = nil, usage
		want = append(chat.AppendEvent(want, event), "data: [DONE]\n\n"...)
		var got []byte
		w := NewWriter(head)
		for _, choice := range choices {
			got = w.AppendChoice(got, choice)
		}
		if got = w.AppendEnd(got, usage); !bytes.Equal(got, want) {
			t.Errorf("the stream is\n%q, want\n%q", got, want)
		}
	})
}
