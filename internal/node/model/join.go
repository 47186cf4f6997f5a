package model

import (
	"bufio"
	"bytes"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A server wraps each token in about 260 bytes that are the same for the next. So the node joins the events that one read has brought
// before it parses any, and joins what it makes of them before it writes any.

// A textPlace is what stands around the one string of an event that adds nothing else to the answer.
// Both parts can only be structure, since a quote within a string has a backslash before it.
type textPlace struct {
	before, after []byte
	delta         func(text string) *chat.Output
}

func contentDelta(text string) *chat.Output { return &chat.Output{Content: &text} }

var textPlaces = []textPlace{
	{[]byte(`"delta":{"content":"`), []byte(`"}`), contentDelta},
	{[]byte(`"delta":{"reasoning":"`), []byte(`"}`), func(text string) *chat.Output { return &chat.Output{Reasoning: text} }},
	{[]byte(`"delta":{"reasoning_content":"`), []byte(`"}`), func(text string) *chat.Output { return &chat.Output{ReasoningContent: text} }},
	{[]byte(`{"index":0,"content":"`), []byte(`","tokens":`), contentDelta}, // llama.cpp's /completion
}

// An eventJoiner makes one line of neighbouring events that differ only in their text, and in the counts and times that follow it.
type eventJoiner struct {
	// stopEnds holds the last byte of each stop string. A token with one ends its line, so that the line's usage counts no token after a stop.
	stopEnds []byte
	joined   []byte
}

// newJoiner returns nil if the node must see each token of a request's answer by itself.
func newJoiner(r *chat.Request) *eventJoiner {
	if r.Logprobs || len(r.Stop) > 0 && r.MinTokens > 0 {
		return nil
	}
	j := new(eventJoiner)
	for _, stop := range r.Stop {
		if stop != "" {
			j.stopEnds = append(j.stopEnds, stop[len(stop)-1], '\\') // An escape may stand for any byte.
		}
	}
	return j
}

// join takes a line and the bytes that follow it. It returns the line with the text of the next events too, how many events that makes,
// and the bytes after those. The line is valid until the next call.
func (j *eventJoiner) join(line, rest []byte) (_ []byte, events int, _ []byte) {
	if j == nil || len(rest) < len(line) {
		return line, 1, rest
	}
	before, text, after, _ := splitAtText(line)
	j.joined = append(append(j.joined[:0], before...), text...)
	for events = 1; len(text) > 0 && !j.mayStop(text); events++ {
		ahead := bytes.TrimLeft(rest, "\r\n")
		size, next, _ := bufio.ScanLines(ahead, false)
		next, isAlike := bytes.CutPrefix(next, before)
		end := stringEnd(next)
		if !isAlike || end <= 0 || !sameButNumbers(next[end:], after) {
			break
		}
		text, after, rest = next[:end], next[end:], ahead[size:]
		j.joined = append(j.joined, text...)
	}
	if events == 1 {
		return line, 1, rest
	}
	j.joined = append(j.joined, after...)
	return j.joined, events, rest
}

func (j *eventJoiner) mayStop(text []byte) bool {
	for _, end := range j.stopEnds {
		if bytes.IndexByte(text, end) >= 0 {
			return true
		}
	}
	return false
}

// splitAtText returns no text for an event that has none, or more than that.
func splitAtText(line []byte) (before, text, after []byte, _ *textPlace) {
	for i, place := range textPlaces {
		if _, rest, found := bytes.Cut(line, place.before); found {
			if end := stringEnd(rest); end >= 0 && bytes.HasPrefix(rest[end:], place.after) {
				return line[:len(line)-len(rest)], rest[:end], rest[end:], &textPlaces[i]
			}
		}
	}
	return nil, nil, nil, nil
}

// stringEnd returns the index of the quote that closes a JSON string, or -1.
func stringEnd(b []byte) int {
	for i := 0; i < len(b); i++ {
		switch b[i] {
		case '"':
			return i
		case '\\':
			i++
		}
	}
	return -1
}

func sameButNumbers(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	isNumeral := func(c byte) bool { return c >= '0' && c <= '9' || c == '.' }
	for len(a) > 0 && len(b) > 0 {
		switch {
		case isNumeral(a[0]):
			a = a[1:]
		case isNumeral(b[0]):
			b = b[1:]
		case a[0] != b[0]:
			return false
		default:
			a, b = a[1:], b[1:]
		}
	}
	return len(a) == len(b)
}

// A textFrame is all of an event but its text, if that event has said nothing else. An event with the same frame needs no parser.
type textFrame struct {
	before, after []byte
	head          chat.Completion
	place         *textPlace
}

// parse is chat.ParseCompletion for the events of one answer.
func (f *textFrame) parse(data []byte) (*chat.Completion, error) {
	if rest, ok := bytes.CutPrefix(data, f.before); ok && len(f.before) > 0 && bytes.Equal(rest[max(stringEnd(rest), 0):], f.after) {
		if text, err := jsontext.AppendUnquote(nil, data[len(f.before)-1:len(data)-len(f.after)+1]); err == nil {
			return f.eventOf(string(text)), nil
		}
	}
	event, err := chat.ParseCompletion(data)
	if err != nil || event.Usage != nil {
		return event, err
	}
	before, _, after, place := splitAtText(data)
	next := textFrame{head: chat.Completion{ID: event.ID, Object: event.Object, Created: event.Created, Model: event.Model}, place: place}
	if said := output(event); place != nil && hasTokens(event) && reflect.DeepEqual(event, next.eventOf(said.Text()+said.Thought())) {
		next.before, next.after = bytes.Clone(before), bytes.Clone(after)
		*f = next
	}
	return event, nil
}

func (f *textFrame) eventOf(text string) *chat.Completion {
	event := f.head
	event.Choices = chat.List[chat.Choice]{{Delta: f.place.delta(text)}}
	return &event
}

// joinChoices returns one choice that says what some say in turn. Their pieces of calls are as gather.Answer returns them.
func joinChoices(choices []chat.Choice) chat.Choice {
	if len(choices) == 1 {
		return choices[0]
	}
	var text strings.Builder
	all := chat.Choice{Delta: new(chat.Output)}
	for _, c := range choices {
		sum, d := all.Delta, c.Delta
		text.WriteString(d.Text())
		sum.Refusal, sum.Reasoning, sum.ReasoningContent = sum.Refusal+d.Refusal, sum.Reasoning+d.Reasoning, sum.ReasoningContent+d.ReasoningContent
		for _, piece := range d.ToolCalls {
			if last := len(sum.ToolCalls) - 1; last >= 0 && *sum.ToolCalls[last].Index == *piece.Index {
				sum.ToolCalls[last].Function = joinPieces(sum.ToolCalls[last].Function, piece.Function)
			} else {
				sum.ToolCalls = append(sum.ToolCalls, piece)
			}
		}
		if sum.FunctionCall == nil {
			sum.FunctionCall = d.FunctionCall
		} else if d.FunctionCall != nil {
			sum.FunctionCall = new(joinPieces(*sum.FunctionCall, *d.FunctionCall))
		}
		if c.Logprobs != nil {
			all.Logprobs = appendLogprobs(all.Logprobs, c.Logprobs.Content)
		}
	}
	if text.Len() > 0 {
		all.Delta.Content = new(text.String())
	}
	return all
}

func joinPieces(a, b chat.OutputFunction) chat.OutputFunction {
	return chat.OutputFunction{Name: a.Name + b.Name, Arguments: a.Arguments + b.Arguments}
}
