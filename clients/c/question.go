//go:build cgo

package main

import (
	"errors"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/mobile"
)

// A question is the argument of blindlot_send.
type question struct {
	Chat       string
	Answer     string
	Text       *string
	Completion *string
	Messages   []struct {
		Role, Text, ToolCallID string
		Photos                 [][]byte
		ToolCalls              []mobile.ToolCall
	}
	Model     string
	MaxTokens *int
	Tools     []struct{ Name, Description, Parameters string }
}

func (q question) check() error {
	isChat := q.Messages != nil || q.Model != "" || q.MaxTokens != nil || q.Tools != nil
	if q.Text != nil && q.Completion != nil || isChat == (q.Text != nil || q.Completion != nil) {
		return call.Wrap(call.Rejected, errors.New(`a question has one of "text", "completion" and "messages", and only the last takes options`))
	}
	return nil
}

func (q question) conversation() (*mobile.Conversation, error) {
	c := mobile.NewConversation()
	for _, m := range q.Messages {
		if m.Role == "tool" {
			c.AddToolResult(m.ToolCallID, m.Text)
		} else {
			c.Add(m.Role, m.Text)
		}
		for _, photo := range m.Photos {
			c.Attach(photo)
		}
		for _, made := range m.ToolCalls {
			c.AttachToolCall(made.ID, made.Name, made.Arguments)
		}
	}
	c.ChooseModel(q.Model)
	if q.MaxTokens != nil {
		c.LimitTokens(*q.MaxTokens)
	}
	for _, tool := range q.Tools {
		if err := c.OfferTool(tool.Name, tool.Description, tool.Parameters); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (q question) prepare(client *mobile.Client) error {
	switch err := q.check(); {
	case err != nil:
		return err
	case q.Text != nil:
		client.PrepareAsk([]byte(*q.Text))
	case q.Completion != nil:
		client.PrepareNamedChat(q.Chat, []byte(*q.Completion))
	default:
		c, err := q.conversation()
		if err != nil {
			return err
		}
		client.PrepareNamedChat(q.Chat, c.Request())
	}
	return nil
}

// An exchange is a call, with its reply once that has begun.
type exchange struct {
	call  *mobile.Call
	reply *mobile.Reply
}

func (e *exchange) send(q question) (object, error) {
	err := q.check()
	if err != nil {
		return nil, err
	}
	e.call.NameChat(q.Chat)
	e.call.NameAnswer(q.Answer)
	switch {
	case q.Completion != nil:
		answer, err := e.call.Chat([]byte(*q.Completion), nil)
		if err != nil {
			return nil, err
		}
		return object{"verification": verification(answer), "text": string(answer.Body)}, nil
	case q.Text != nil:
		e.reply, err = e.call.Open([]byte(*q.Text))
	default:
		var c *mobile.Conversation
		if c, err = q.conversation(); err == nil {
			e.reply, err = e.call.OpenChat(c)
		}
	}
	if err != nil {
		return nil, err
	}
	return object{"verification": verification(e.reply.Verified())}, nil
}

func (e *exchange) read() (object, error) {
	if e.reply == nil {
		return nil, call.Wrap(call.Rejected, errors.New("this call has no answer to read"))
	}
	if text, err := e.reply.Next(); text != "" || err != nil {
		return object{"text": text}, err
	}
	calls := []object{}
	for made := e.reply.ToolCall(0); made != nil; made = e.reply.ToolCall(len(calls)) {
		calls = append(calls, object{"id": made.ID, "name": made.Name, "arguments": made.Arguments})
	}
	return object{"toolCalls": calls}, nil
}

func verification(a *mobile.Answer) object {
	return object{
		"seat": a.Seat, "liveSeats": a.LiveSeats, "pool": a.Pool, "hardware": a.Hardware, "measurement": a.Measurement,
		"logSize": a.LogSize, "logRoot": a.LogRoot, "sealedAt": a.SealedAtMillis, "receipt": string(a.Receipt), "lingerRefused": a.LingerRefused,
	}
}
