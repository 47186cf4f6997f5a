package openai

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/wire/chat"
)

// maxAnswer bounds an answer, which the last event repeats whole.
const maxAnswer = 64 << 20

// ErrNotChat means that a node's answer could not be translated.
var ErrNotChat = call.Errorf(call.Interrupted, "the node's answer is not a chat completion, or is too large")

// A Response turns the answer to a chat into that of the Responses API.
type Response struct {
	// Caller is from chat.CallerIn, since the chat's body leaves those fields out.
	Caller chat.Caller

	stream bool
	sender string
	memory *Memory // nil if the app asked that nothing be kept
	fields object  // of the response object

	from   *bufio.Scanner
	calls  chat.Calls // whose Size counts the text too
	reason string
	// output holds the items in the order in which they began. The place of one that is open is nil.
	output []object
	// message is set once the answer has some text, and reasoning while the model reasons.
	message, reasoning *openItem
	events             int
	out                bytes.Buffer
	err                error
}

// NewResponse reads a request of the Responses API, and returns the body of the chat that stands for it.
func NewResponse(body []byte, memory *Memory, headers chat.Caller) (*Response, []byte, error) {
	var in request
	if err := chat.Decode(body, &in); err != nil {
		return nil, nil, err
	}
	caller := chat.CallerIn(in.Other)
	sender := headers.Lasting + "\n" + caller.Lasting
	asked, err := in.chat(memory, sender)
	if err != nil {
		return nil, nil, err
	}
	r := &Response{Caller: caller, sender: sender, stream: in.Stream, fields: object{
		"id": "resp_" + rand.Text(), "object": "response", "created_at": time.Now().Unix(), "model": cmp.Or(in.Model, Model),
		"status": "in_progress", "output": []object{}, "error": nil, "incomplete_details": nil, "store": false,
		"tools": []object{}, "tool_choice": "auto", "parallel_tool_calls": true,
	}}
	if in.Store == nil || *in.Store {
		r.memory = memory
	}
	return r, asked.Encode(), nil
}

// Translate returns a reader of the answer in the Responses API's form. An error of answer's is passed on,
// and the event that says that the answer is complete comes only after answer's io.EOF.
func (r *Response) Translate(answer io.Reader) io.Reader {
	r.from = bufio.NewScanner(answer)
	r.from.Buffer(nil, maxAnswer)
	if !r.stream {
		r.from.Split(whole)
	}
	r.event("response.created", object{"response": r.fields})
	r.event("response.in_progress", object{"response": r.fields})
	return r
}

// whole is a bufio.SplitFunc whose one token is all the input.
func whole(data []byte, atEOF bool) (int, []byte, error) {
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// Read implements io.Reader.
func (r *Response) Read(p []byte) (int, error) {
	for r.out.Len() == 0 && r.err == nil {
		r.err = r.advance()
	}
	if r.out.Len() == 0 {
		return 0, r.err
	}
	return r.out.Read(p)
}

// advance translates one more event.
func (r *Response) advance() error {
	more := r.from.Scan()
	switch err := r.from.Err(); {
	case errors.Is(err, bufio.ErrTooLong), r.calls.Size > maxAnswer, err == nil && !more && r.reason == "":
		return ErrNotChat
	case err != nil:
		return err
	case !more:
		r.finish()
		return io.EOF
	}
	data, isData := r.from.Bytes(), true
	if r.stream {
		data, isData = chat.EventData(data)
	}
	if !isData || string(data) == chat.Done {
		return nil
	}
	c, err := chat.ParseCompletion(data)
	if err != nil || c.Failed() {
		return ErrNotChat
	}
	r.add(c)
	return nil
}

func (r *Response) add(c *chat.Completion) {
	if u := c.Usage; u != nil {
		r.fields["usage"] = object{
			"input_tokens": u.PromptTokens, "output_tokens": u.CompletionTokens, "total_tokens": u.TotalTokens,
			"input_tokens_details": object{"cached_tokens": u.PromptDetails.CachedTokens, "cache_write_tokens": 0}, "output_tokens_details": object{"reasoning_tokens": 0},
		}
	}
	if len(c.Choices) == 0 {
		return
	}
	choice := c.Choices[0]
	r.calls.Add(choice.Output().ToolCalls)
	if choice.FinishReason != nil {
		r.reason = cmp.Or(*choice.FinishReason, r.reason)
	}
	said := choice.Output()
	if thought := said.Thought(); thought != "" {
		r.addReasoning(thought)
	}
	if text := said.Text() + said.Refusal; text != "" {
		r.endReasoning()
		r.addText(text)
	}
}

func (r *Response) finish() {
	status := "completed"
	if r.reason != "stop" && r.reason != "tool_calls" {
		status = "incomplete"
		r.fields["incomplete_details"] = object{"reason": "max_output_tokens"}
		if r.reason != "length" {
			r.fields["incomplete_details"] = object{"reason": "content_filter"}
		}
	}
	r.endReasoning()
	r.endMessage(status)
	for _, call := range r.calls.List() {
		r.addCall(call, status)
	}
	r.fields["status"], r.fields["output"] = status, r.output
	r.event("response."+status, object{"response": r.fields})
	if !r.stream {
		r.out.Write(chat.Encode(r.fields, r.calls.Size))
	}
}

// event writes an event, if the answer is streamed.
func (r *Response) event(kind string, fields object) {
	if !r.stream {
		return
	}
	fields["type"], fields["sequence_number"] = kind, r.events
	r.events++
	r.out.WriteString("event: " + kind + "\n")
	r.out.Write(chat.AppendEvent(nil, fields))
}
