package chat

import (
	"bytes"
	"slices"
)

// A Turn is a user's message, with what the assistant said to it.
type Turn struct {
	// User is the same for the same words and photos, whether the app wrote a string or a list of parts.
	User []byte
	// Answer is the text of all the assistant's messages before the next turn.
	Answer string
	// Followed says that somebody has spoken since, as when the app returns a tool's result. A system message or a blank answer is no speech.
	Followed bool
}

// Turns returns the chat's turns, oldest first. The first has no User, and holds what the assistant said before any user spoke.
func (r *Request) Turns() []Turn {
	turns := []Turn{{Answer: answerIn(r.Messages), Followed: slices.ContainsFunc(r.Messages, speaks)}}
	for i, m := range r.Messages {
		if m.Role == User {
			rest := r.Messages[i+1:]
			turns = append(turns, Turn{User: m.Content.identity(), Answer: answerIn(rest), Followed: slices.ContainsFunc(rest, speaks)})
		}
	}
	return turns
}

func speaks(m Message) bool {
	blank := m.Role == Assistant && len(m.ToolCalls) == 0 && len(bytes.TrimSpace(m.Content.Append(nil))) == 0
	return !blank && m.Role != System && m.Role != Developer
}

// answerIn returns the text of the assistant's messages before the first of a user.
func answerIn(messages []Message) string {
	var answer []byte
	for _, m := range messages {
		if m.Role == User {
			break
		}
		if m.Role == Assistant {
			answer = m.Content.Append(answer)
		}
	}
	return string(answer)
}

// Setting returns the content of all the messages that are not the user's.
func (r *Request) Setting() []byte {
	var setting []byte
	for _, m := range r.Messages {
		if m.Role != User {
			setting = m.Content.Append(setting)
		}
	}
	return setting
}

// identity is like Append, but spares a photo the trip through base64.
func (c *Content) identity() []byte {
	id := []byte(c.Text)
	for i, p := range c.Parts {
		if p.Type == ImagePart {
			id = append(id, p.ImageURL.URL.Data...)
		} else {
			id = (&Content{Parts: c.Parts[i : i+1]}).Append(id)
		}
	}
	return id
}

// Append appends the content's text, photos' URLs and recordings, in order and with nothing between them.
func (c *Content) Append(dst []byte) []byte {
	if c == nil {
		return dst
	}
	dst = append(dst, c.Text...)
	for _, p := range c.Parts {
		switch p.Type {
		case TextPart:
			dst = append(dst, *p.Text...)
		case ImagePart:
			dst, _ = p.ImageURL.URL.AppendText(dst) // it never fails
		case AudioPart:
			dst, _ = p.InputAudio.Data.AppendText(dst) // it never fails
		}
	}
	return dst
}
