package mobile

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A Conversation is a chat's turns, oldest first, with its tools, model and limit. It lets an app chat without writing JSON.
type Conversation struct {
	request request
}

type request struct {
	Messages  []message `json:"messages"`
	Model     string    `json:"model,omitempty"`
	MaxTokens *int      `json:"max_tokens,omitempty"`
	Tools     []tool    `json:"tools,omitempty"`
	Stream    bool      `json:"stream"`
}

type tool struct {
	Type     string `json:"type"`
	Function any    `json:"function"`
}

type message struct {
	Role    string            `json:"role"`
	Content any               `json:"content"` // the text, or parts if there is a photo
	Calls   []chat.OutputCall `json:"tool_calls,omitempty"`
	CallID  string            `json:"tool_call_id,omitempty"`
	parts   []any
}

// NewConversation returns a conversation with no turns.
func NewConversation() *Conversation { return new(Conversation) }

// Add adds a turn. The role is "system", "user" or "assistant".
func (c *Conversation) Add(role, text string) {
	turn := message{Role: role, Content: text}
	if text != "" {
		turn.parts = []any{map[string]string{"type": "text", "text": text}}
	}
	c.request.Messages = append(c.request.Messages, turn)
}

// Attach adds the bytes of a photo's file to the last turn, or starts a user's turn if there is none.
func (c *Conversation) Attach(photo []byte) {
	if len(c.request.Messages) == 0 {
		c.Add("user", "")
	}
	url := "data:" + http.DetectContentType(photo) + ";base64," + base64.StdEncoding.EncodeToString(photo)
	last := &c.request.Messages[len(c.request.Messages)-1]
	last.parts = append(last.parts, map[string]any{"type": "image_url", "image_url": map[string]string{"url": url}})
	last.Content = last.parts
}

// AttachToolCall adds to the last turn, which is the assistant's, a call that the model made in it.
func (c *Conversation) AttachToolCall(id, name, arguments string) {
	if len(c.request.Messages) == 0 {
		c.Add("assistant", "")
	}
	last := &c.request.Messages[len(c.request.Messages)-1]
	last.Calls = append(last.Calls, chat.OutputCall{ID: id, Type: "function", Function: chat.OutputFunction{Name: name, Arguments: arguments}})
}

// AddToolResult adds a turn that answers the call with that ID.
func (c *Conversation) AddToolResult(callID, text string) {
	c.Add("tool", text)
	c.request.Messages[len(c.request.Messages)-1].CallID = callID
}

// OfferTool lets the model call a function. Its parameters are a JSON schema.
func (c *Conversation) OfferTool(name, description, parameters string) error {
	if !json.Valid([]byte(parameters)) {
		return &call.Error{Code: call.Rejected, Err: errors.New("a tool's parameters are not JSON")}
	}
	function := map[string]any{"name": name, "description": description, "parameters": json.RawMessage(parameters)}
	c.request.Tools = append(c.request.Tools, tool{"function", function})
	return nil
}

// ChooseModel names the model to ask.
func (c *Conversation) ChooseModel(name string) { c.request.Model = name }

// LimitTokens bounds the answer's length. An answer that reaches the limit ends in the error "truncated".
func (c *Conversation) LimitTokens(limit int) { c.request.MaxTokens = &limit }

// Request returns the conversation as a streamed chat completion request, as PrepareChat takes it.
func (c *Conversation) Request() []byte {
	streamed := c.request
	streamed.Stream = true
	body, _ := json.Marshal(streamed) // strings and checked JSON always encode
	return body
}
