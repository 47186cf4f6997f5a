package events

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/phrases"
)

func expand(stream []byte, piece int) (whole []byte) {
	var e phrases.Expander
	for len(stream) > 0 {
		n := min(piece, len(stream))
		out, rest := e.Expand(stream[:n])
		whole, stream = append(whole, out...), stream[n-len(rest):]
	}
	return whole
}

func FuzzBothFormsGiveTheBytesOfTheEncoder(f *testing.F) {
	f.Add("chatcmpl-1", "model", " the dose", uint8(1))
	f.Add("\x01\x02", strings.Repeat("m", phrases.MaxHead), "\x01\x12\xff\"\\\n<é\u2028"+strings.Join(phrases.Table[:], ""), uint8(200))
	for size := range 100 {
		f.Add("", strings.Repeat("m", phrases.MaxHead-size), "", uint8(size))
	}
	f.Fuzz(func(t *testing.T, id, model, text string, piece uint8) {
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
		for _, short := range []bool{false, true} {
			var got []byte
			w := NewWriter(head, short)
			for _, choice := range choices {
				got = w.AppendChoice(got, choice)
			}
			if got = w.AppendEnd(got, usage); bytes.Equal(got, want) == short || !bytes.Equal(expand(got, int(piece)+1), want) {
				t.Errorf("with phrases %v the stream is\n%q, want\n%q", short, got, want)
			}
		}
	})
}

func TestTheFirstTableOfPhrasesStays(t *testing.T) {
	const first = "2fddbd9472e76d73"
	if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", phrases.Table))); got != first {
		t.Errorf("the table's digest is %s. Phones hold the first table, so another one needs a request field of its own", got)
	}
}

func TestAHostileStreamExpandsALittleAtATime(t *testing.T) {
	var e phrases.Expander
	for rest := append(bytes.Repeat([]byte("a"), 1<<20), bytes.Repeat([]byte{phrases.HeadMark}, 1<<10)...); len(rest) > 0; {
		var out []byte
		if out, rest = e.Expand(rest); len(out) > 16<<10+2*phrases.MaxHead {
			t.Fatalf("one step gave %d bytes", len(out))
		}
	}
}
