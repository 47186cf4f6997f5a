package chat

import (
	"bytes"
)

// A History is what a chat's messages say of its turns. A turn is a user's message, with what the assistant said to it.
type History struct {
	// Users has each turn's message, which is the same for the same words and photos, whether the app wrote a string or a list of parts.
	// Setting is the content of all the other messages.
	Users   [][]byte
	Setting []byte
	// Said is the text of all the assistant's messages since the user's last. LastAnswer is that too if somebody has spoken since the user,
	// as when the app returns a tool's result, and otherwise that of the turn before. A system message or a blank answer is no speech.
	Said, LastAnswer string
	// Answers counts the assistant's messages, and BeforeAnswer the messages before its last.
	Answers, BeforeAnswer int
}

// History reads the request's messages.
func (r *Request) History() (h History) {
	var said, earlier []byte
	followed := false
	for i, m := range r.Messages {
		if m.Role == User {
			h.Users, earlier, said, followed = append(h.Users, m.Content.identity()), said, nil, false
			continue
		}
		if m.Role == Assistant {
			said, h.Answers, h.BeforeAnswer = m.Content.Append(said), h.Answers+1, i
		}
		h.Setting, followed = m.Content.Append(h.Setting), followed || speaks(m)
	}
	if h.Said, h.LastAnswer = string(said), string(earlier); followed {
		h.LastAnswer = h.Said
	}
	return h
}

func speaks(m Message) bool {
	blank := m.Role == Assistant && len(m.ToolCalls) == 0 && len(bytes.TrimSpace(m.Content.Append(nil))) == 0
	return !blank && m.Role != System && m.Role != Developer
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
