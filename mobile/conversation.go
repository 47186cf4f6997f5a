package mobile

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
)

// A Conversation is a chat's turns, oldest first. It lets an app chat without writing JSON.
type Conversation struct {
	messages []message
}

type message struct {
	Role    string `json:"role"`
	Content any    `json:"content"` // the text, or parts if there is a photo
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
	c.messages = append(c.messages, turn)
}

// Attach adds the bytes of a photo's file to the last turn, or starts a user's turn if there is none.
func (c *Conversation) Attach(photo []byte) {
	if len(c.messages) == 0 {
		c.Add("user", "")
	}
	url := "data:" + http.DetectContentType(photo) + ";base64," + base64.StdEncoding.EncodeToString(photo)
	last := &c.messages[len(c.messages)-1]
	last.parts = append(last.parts, map[string]any{"type": "image_url", "image_url": map[string]string{"url": url}})
	last.Content = last.parts
}

// Request returns the conversation as a streamed chat completion request, as PrepareChat takes it.
func (c *Conversation) Request() []byte {
	request, _ := json.Marshal(map[string]any{"messages": c.messages, "stream": true}) // strings always encode
	return request
}
