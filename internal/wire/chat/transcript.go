package chat

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxTranscript bounds the bytes that a Transcript takes. Events wrap each few letters in some hundred bytes.
const maxTranscript = 16 << 20

// A Transcript follows the bytes of a response in JSON, streamed or whole, to tell what an app could have made of them.
type Transcript struct {
	streamed bool
	size     int
	unread   []byte // a whole answer, or the lines that have not been parsed yet
	text     strings.Builder
	ended    bool
}

// NewTranscript returns a Transcript for a response of the given media type.
func NewTranscript(contentType string) *Transcript {
	return &Transcript{streamed: strings.HasPrefix(contentType, StreamType)}
}

// Write takes the next bytes of the response. It never fails.
func (t *Transcript) Write(p []byte) (int, error) {
	t.size += len(p)
	if t.size > maxTranscript {
		return len(p), nil
	}
	t.unread = append(t.unread, p...)
	return len(p), nil
}

// takeLines runs only on demand, since a phone that has slept since the last event parses several times more slowly.
func (t *Transcript) takeLines() {
	for end := bytes.IndexByte(t.unread, '\n'); t.streamed && end >= 0; end = bytes.IndexByte(t.unread, '\n') {
		t.takeLine(bytes.TrimSpace(t.unread[:end]))
		t.unread = t.unread[end+1:]
	}
}

func (t *Transcript) takeLine(line []byte) {
	if len(line) == 0 {
		return
	}
	data, isData := EventData(line)
	c, err := ParseCompletion(data)
	if !isData || err != nil || c.Failed() {
		t.ended = true
		return
	}
	t.text.WriteString(textOf(c))
	t.ended = t.ended || slices.ContainsFunc(c.Choices, func(c Choice) bool { return c.FinishReason != nil })
}

// Text returns the text of a chat's answer so far. Part of an answer that is not streamed holds none.
func (t *Transcript) Text() string {
	if t.takeLines(); t.streamed {
		return t.text.String()
	}
	c, err := ParseCompletion(t.unread)
	if err != nil {
		return ""
	}
	return textOf(c)
}

// MayHaveEnded reports whether an app could take the bytes so far for a whole answer. That is so after a reason
// for finishing, [DONE] or a whole JSON value. It is also so after anything that an honest node does not write,
// since SDKs read that in too many ways, and a node must not be able to end an answer for the app and not for the client.
func (t *Transcript) MayHaveEnded() bool {
	const field = "data:"
	switch t.takeLines(); {
	case t.ended || t.size > maxTranscript:
		return true
	case t.streamed:
		start := string(t.unread[:min(len(t.unread), len(field))])
		return !strings.HasPrefix(field, start) || bytes.ContainsRune(t.unread, '\r')
	default:
		err := jsontext.NewDecoder(bytes.NewReader(t.unread), lenient).SkipValue()
		return !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF)
	}
}

func textOf(c *Completion) string {
	if len(c.Choices) == 0 {
		return ""
	}
	return c.Choices[0].Output().Text()
}
