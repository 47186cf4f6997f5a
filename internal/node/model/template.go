package model

import (
	"context"
	"crypto/rand"
	"reflect"
	"regexp"
	"slices"
	"strconv"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A chat template leaves out in silence whatever its author did not foresee, such as a second system message or a second call.
// What it shows can depend on the whole order of roles, so the node has the server render an outline of each chat.

// fitTemplate rearranges a chat's messages until llama.cpp's template shows all of them, and rejects the chat if it cannot.
func fitTemplate(ctx context.Context, s *server, r *chat.Request) error {
	if len(r.Messages) == 1 && r.Messages[0].Role == chat.User && len(r.Messages[0].Content.Parts) == 0 {
		return nil // as the test question is
	}
	first, err := outlineOf(ctx, s, r, r.Messages)
	if err != nil {
		return err
	}
	best := first
	for _, rearrange := range rearrangements {
		if best.trouble == nil {
			break
		}
		messages := rearrange(best)
		if reflect.DeepEqual(messages, best.messages) {
			continue
		}
		next, err := outlineOf(ctx, s, r, messages)
		if err != nil {
			return err
		}
		// A template that fails may need several changes before it shows anything.
		if best.failed || !next.failed && next.missing < best.missing {
			best = next
		}
	}
	if best.trouble != nil {
		return first.trouble // which counts the messages as the app does
	}
	r.Messages = best.messages
	return nil
}

// An outline is what a template shows of some messages.
type outline struct {
	messages []chat.Message
	// trouble is nil if it shows all. failed says that it shows nothing, and gives an error.
	trouble error
	failed  bool
	// missing counts the texts, photos, recordings and calls that it leaves out, and muted holds the messages that lose more than calls.
	missing int
	muted   map[int]bool
}

// outlineOf renders messages with a mark in place of each text, photo, recording and call.
// Earlier reasoning has none, since models are trained to go on without it.
func outlineOf(ctx context.Context, s *server, r *chat.Request, messages []chat.Message) (*outline, error) {
	type owner struct {
		message int
		isCall  bool
	}
	var owners []owner // of each mark
	prefix := rand.Text()[:12]
	marked := chat.Request{Tools: r.Tools, ToolChoice: r.ToolChoice, ChatTemplateKwargs: r.ChatTemplateKwargs}
	for i, m := range messages {
		mark := func(isCall bool) string {
			owners = append(owners, owner{i, isCall})
			return prefix + strconv.Itoa(len(owners)-1) + "X"
		}
		if says(m) {
			parts := slices.Clone(m.Content.Parts)
			for j, part := range parts {
				if !isBlank(part) {
					parts[j] = chat.Part{Type: chat.TextPart, Text: new(mark(false))}
				}
			}
			m.Content = &chat.Content{Parts: parts}
			if len(parts) == 0 {
				m.Content.Text = mark(false)
			}
		}
		m.ToolCalls = slices.Clone(m.ToolCalls)
		for j := range m.ToolCalls {
			m.ToolCalls[j].Function.Arguments = `{"a":"` + mark(true) + `"}`
		}
		marked.Messages = append(marked.Messages, m)
	}
	prompt, err := render(ctx, s, marked.Encode())
	if err != nil && !declined(err) {
		return nil, err
	}
	shown := map[string]bool{}
	for _, match := range regexp.MustCompile(prefix+`(\d+)X`).FindAllStringSubmatch(prompt, -1) {
		shown[match[1]] = true
	}
	o := &outline{messages: messages, trouble: err, failed: err != nil, muted: map[int]bool{}}
	for mark, owner := range owners {
		if shown[strconv.Itoa(mark)] {
			continue
		}
		i := owner.message
		o.missing, o.muted[i] = o.missing+1, o.muted[i] || !owner.isCall
		if o.trouble == nil {
			o.trouble = problem.New(problem.Rejected, "messages[%d]: this model's chat template would leave out some of a %s message in this place", i, messages[i].Role)
		}
	}
	return o, nil
}

// render returns the prompt that llama.cpp makes of a request.
func render(ctx context.Context, s *server, request []byte) (string, error) {
	var rendered struct {
		Prompt string `json:"prompt"`
	}
	err := s.fetch(ctx, "/apply-template", request, &rendered)
	return rendered.Prompt, err
}
