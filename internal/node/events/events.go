// Package events writes a streamed chat's server-sent events, in full or with package phrases.
package events

import (
	"bytes"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/phrases"
)

var shortener = func() *strings.Replacer {
	var pairs []string
	for mark, phrase := range phrases.Table {
		if phrase != "" {
			pairs = append(pairs, phrase, string(rune(mark)))
		}
	}
	return strings.NewReplacer(pairs...)
}()

// A Writer writes the events of one answer. With phrases, a phone expands them to the very bytes that it would have got without.
type Writer struct {
	short bool
	// head is all that comes before an event's choices, and nextHead is what stands for it in the next event.
	head, nextHead string
	// beforeText and afterText stand around the string in an event that has only content.
	beforeText, afterText string
}

// NewWriter returns the Writer of an answer with the ID, time and model of a completion.
func NewWriter(of chat.Completion, short bool) *Writer {
	whole := chat.Encode(chat.Completion{ID: of.ID, Object: "chat.completion.chunk", Created: of.Created, Model: of.Model}, 0)
	w := &Writer{short: short, head: "data: " + string(bytes.TrimSuffix(whole, []byte(`,"choices":[]}`)))}
	if w.nextHead = w.shorten(w.head); w.marksHead() {
		w.nextHead += string(rune(phrases.HeadMark))
	}
	w.beforeText, w.afterText = w.shorten(`,"choices":[{"index":0,"delta":{`)+`"content":`, w.shorten(`},"finish_reason":null}]}`+"\n\n")
	return w
}

func (w *Writer) marksHead() bool { return w.short && len(w.head) <= phrases.MaxHead }

func (w *Writer) shorten(text string) string {
	if !w.short {
		return text
	}
	return shortener.Replace(text)
}

func (w *Writer) appendHead(dst []byte) []byte {
	if dst = append(dst, w.nextHead...); w.marksHead() {
		w.nextHead = string(rune(phrases.HeadMark))
	}
	return dst
}

// AppendChoice appends an event with one choice.
func (w *Writer) AppendChoice(dst []byte, c chat.Choice) []byte {
	dst = w.appendHead(dst)
	if isOnlyText(c) { // Most events are, and so need no reflection.
		if out, err := jsontext.AppendQuote(append(dst, w.beforeText...), *c.Delta.Content); err == nil {
			return append(out, w.afterText...)
		}
	}
	return append(dst, w.shorten(`,"choices":[`+string(chat.Encode(c, 0))+"]}\n\n")...)
}

func isOnlyText(c chat.Choice) bool {
	d := c.Delta
	return c.Index == 0 && c.Logprobs == nil && c.FinishReason == nil && d != nil && d.Content != nil &&
		d.Role == "" && d.Refusal == "" && d.Thought() == "" && len(d.ToolCalls) == 0 && d.FunctionCall == nil
}

// tokenSize is what a token counts for. A tick's tokens average less even in a script with three bytes a letter.
const tokenSize = 16

// Weight returns what the next event counts for when its flush is padded. With it the size of a flush follows the number of tokens,
// and not their letters, nor whether they are words, reasoning or a call. The least room holds the frames of events in phrases.
func (w *Writer) Weight(tokens int) int {
	switch {
	case !w.marksHead():
		return w.Frame() + tokens*tokenSize
	case len(w.nextHead) > 1:
		return len(w.nextHead) + (1+tokens)*tokenSize
	default:
		return tokens * tokenSize
	}
}

// Frame returns about what a whole event takes besides its output.
func (w *Writer) Frame() int { return len(w.head) + 128 }

// AppendEnd appends the event with the usage, if there is any, and the stream's last.
func (w *Writer) AppendEnd(dst []byte, usage *chat.Usage) []byte {
	if usage != nil {
		dst = append(w.appendHead(dst), w.shorten(`,"choices":[],"usage":`+string(chat.Encode(usage, 0))+"}\n\n")...)
	}
	return append(dst, w.shorten("data: "+chat.Done+"\n\n")...)
}
