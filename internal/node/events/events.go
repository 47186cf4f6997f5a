// Package events writes a streamed chat's server-sent events.
package events

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// These stand around the string in an event that has only content.
const (
	beforeText = `,"choices":[{"index":0,"delta":{"content":`
	afterText  = `},"finish_reason":null}]}` + "\n\n"
)

// A Writer writes the events of one answer.
type Writer struct {
	// head is all that comes before an event's choices.
	head string
}

// NewWriter returns the Writer of an answer with the ID, time and model of a completion.
func NewWriter(of chat.Completion) *Writer {
	whole := chat.Encode(chat.Completion{ID: of.ID, Object: "chat.completion.chunk", Created: of.Created, Model: of.Model}, 0)
	return &Writer{head: "data: " + string(bytes.TrimSuffix(whole, []byte(`,"choices":[]}`)))}
}

// AppendChoice appends an event with one choice.
func (w *Writer) AppendChoice(dst []byte, c chat.Choice) []byte {
	dst = append(dst, w.head...)
	if isOnlyText(c) { // Most events are, and so need no reflection.
		if out, err := jsontext.AppendQuote(append(dst, beforeText...), *c.Delta.Content); err == nil {
			return append(out, afterText...)
		}
	}
	return append(dst, `,"choices":[`+string(chat.Encode(c, 0))+"]}\n\n"...)
}

func isOnlyText(c chat.Choice) bool {
	d := c.Delta
	return c.Index == 0 && c.Logprobs == nil && c.FinishReason == nil && d != nil && d.Content != nil &&
		d.Role == "" && d.Refusal == "" && d.Thought() == "" && len(d.ToolCalls) == 0 && d.FunctionCall == nil
}

// Frame returns about what a whole event takes besides its output. It is the same for words, reasoning and a call.
func (w *Writer) Frame() int { return len(w.head) + 128 }

// AppendEnd appends the event with the usage, if there is any, and the stream's last.
func (w *Writer) AppendEnd(dst []byte, usage *chat.Usage) []byte {
	if usage != nil {
		dst = append(append(dst, w.head...), `,"choices":[],"usage":`+string(chat.Encode(usage, 0))+"}\n\n"...)
	}
	return append(dst, "data: "+chat.Done+"\n\n"...)
}
