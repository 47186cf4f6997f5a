package mobile

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A Reply is the text of an answer that has begun. Read it on one thread, to its end or until its Call is cancelled.
type Reply struct {
	verified *Answer
	cancel   context.CancelFunc
	next     func() (string, error)
	err      error
	chat     *chatText // nil for a lone question
}

// A ToolCall is the model's request that the app call a function. Its Arguments are JSON.
type ToolCall struct{ ID, Name, Arguments string }

// Open sends a question, and returns once the answer begins.
func (c *Call) Open(question []byte) (*Reply, error) {
	stream, err := c.client.Stream(c.ctx, c.plain(question))
	if err != nil {
		c.cancel()
		return nil, err
	}
	in := newPieces(stream)
	return c.newReply(stream, func() (string, error) {
		piece, err := in.next()
		return string(piece), err
	})
}

// OpenChat sends a conversation, and returns once the answer to its last turn begins.
// An answer that the model cut at its limit ends in the error "truncated".
func (c *Call) OpenChat(conversation *Conversation) (*Reply, error) {
	stream, _, err := c.post(conversation.Request())
	if err != nil {
		c.cancel()
		return nil, err
	}
	events := &chatText{lines: bufio.NewScanner(stream)}
	events.lines.Buffer(nil, client.MaxAnswer)
	reply, err := c.newReply(stream, events.next)
	if err == nil {
		reply.chat = events
	}
	return reply, err
}

// newReply never closes the stream, which ends with the call's context. Closing it would make a timeout a cancellation.
func (c *Call) newReply(stream *client.Stream, next func() (string, error)) (*Reply, error) {
	verified, err := newAnswer(nil, http.StatusOK, stream.Details)
	if err != nil {
		c.cancel()
		return nil, err
	}
	return &Reply{verified: verified, cancel: c.cancel, next: next}, nil
}

// Verified returns what the client checked before it sealed the question, as an Answer with no Body.
func (r *Reply) Verified() *Answer { return r.verified }

// Next waits for more text. It returns an empty string once the answer is whole.
// After an error, the text so far is only part of an answer.
func (r *Reply) Next() (string, error) {
	for r.err == nil {
		var text string
		text, r.err = r.next()
		if text != "" {
			return strings.ToValidUTF8(text, string(utf8.RuneError)), nil
		}
	}
	r.cancel()
	if isEnd(r.err) {
		return "", nil
	}
	return "", r.err
}

// ToolCall returns the answer's call of that number, from 0, or nil if there are no more.
// There are none until Next has found the answer whole, so that no app acts on a call that was cut.
func (r *Reply) ToolCall(number int) *ToolCall {
	if r.chat == nil || !isEnd(r.err) {
		return nil
	}
	calls := r.chat.calls.List()
	if number < 0 || number >= len(calls) {
		return nil
	}
	return &ToolCall{calls[number].ID, calls[number].Function.Name, calls[number].Function.Arguments}
}

// isEnd reports whether an answer has ended whole.
func isEnd(err error) bool { return errors.Is(err, io.EOF) }

// pieces reads an answer without splitting a character.
type pieces struct {
	from io.Reader
	buf  []byte
	held []byte // the start of a character
}

func newPieces(from io.Reader) *pieces { return &pieces{from: from, buf: make([]byte, 16<<10)} }

// next returns what one read gave, which may be nothing, and that read's error.
func (p *pieces) next() ([]byte, error) {
	n, err := p.from.Read(p.buf)
	p.held = append(p.held, p.buf[:n]...)
	end := len(p.held)
	if !isEnd(err) {
		end = wholeRunes(p.held)
	}
	piece := p.held[:end:end]
	p.held = p.held[end:]
	return piece, err
}

// wholeRunes returns the length of text without any character that is cut short at its end.
func wholeRunes(text []byte) int {
	for i := len(text) - 1; i >= max(0, len(text)-utf8.UTFMax+1); i-- {
		if utf8.RuneStart(text[i]) && !utf8.FullRune(text[i:]) {
			return i
		}
	}
	return len(text)
}

// chatText reads the text and the tool calls out of a chat's event stream.
type chatText struct {
	lines    *bufio.Scanner
	calls    chat.Calls
	finished bool // the model has given its reason for ending the answer
	cut      bool // and did so before it had said everything
}

// next returns the text of one line, which may be none.
func (t *chatText) next() (string, error) {
	more := t.lines.Scan()
	if !more {
		return "", t.end()
	}
	data, ok := chat.EventData(t.lines.Bytes())
	if !ok || string(data) == chat.Done {
		return "", nil
	}
	event, err := chat.ParseCompletion(data)
	if err != nil || event.Failed() {
		t.finished = false
		return "", t.end()
	}
	if len(event.Choices) == 0 {
		return "", nil
	}
	choice := event.Choices[0]
	if reason := choice.FinishReason; reason != nil && *reason != "" {
		t.finished, t.cut = true, *reason != "stop" && *reason != "tool_calls"
	}
	if t.calls.Add(choice.Output().ToolCalls); t.calls.Size > client.MaxAnswer {
		return "", &call.Error{Code: call.TooLarge, Err: errors.New("the answer's tool calls are too large")}
	}
	return choice.Output().Text() + choice.Output().Refusal, nil
}

func (t *chatText) end() error {
	switch err := t.lines.Err(); {
	case call.CodeOf(err) != "":
		return err
	case err != nil || !t.finished:
		return &call.Error{Code: call.Interrupted, Err: errors.New("the answer is not a whole chat completion")}
	case t.cut || t.calls.Cut():
		return &call.Error{Code: call.Truncated, Err: errors.New("the model stopped before the answer's end")}
	default:
		return io.EOF
	}
}
