package model

import (
	"errors"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/photo"
)

// ChatOf returns the chat that puts a plain question, text or a photo, to a model.
func ChatOf(question []byte) (*chat.Request, error) {
	var content chat.Content
	switch {
	case len(question) == 0:
		return nil, errors.New("the question is empty")
	case photo.IsText(question):
		content.Text = strings.TrimPrefix(string(question), "\ufeff")
	default:
		p, err := photo.Clean(question)
		if errors.Is(err, photo.ErrNotPhoto) {
			return nil, errors.New("a question for a model is UTF-8 text or a photo")
		} else if err != nil {
			return nil, err
		}
		content.Parts = chat.List[chat.Part]{{Type: chat.ImagePart, ImageURL: &chat.Image{URL: chat.DataURL{Photo: p}}}}
	}
	r := &chat.Request{Messages: chat.List[chat.Message]{{Role: chat.User, Content: &content}}}
	return r, r.Clean()
}
