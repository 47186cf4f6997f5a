package model

import (
	"context"
	"crypto/rand"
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
	fitted := *r
	first := showsAll(ctx, s, &fitted)
	err := first
	for _, rearrange := range []func([]chat.Message) []chat.Message{joinInstructions, oneCallAtATime, wordsBeforeCalls} {
		if !declined(err) {
			break
		}
		if messages := rearrange(fitted.Messages); len(messages) != len(fitted.Messages) {
			fitted.Messages = messages
			err = showsAll(ctx, s, &fitted)
		}
	}
	if declined(err) {
		return first // which counts the messages as the app does
	}
	r.Messages = fitted.Messages
	return err
}

// showsAll renders a chat with a mark in place of each text, photo, recording and call, and fails if one is missing.
// Earlier reasoning has none, since models are trained to go on without it.
func showsAll(ctx context.Context, s *server, r *chat.Request) error {
	prefix := rand.Text()[:12]
	var owners []int // for each mark, its message
	outline := chat.Request{Tools: r.Tools, ToolChoice: r.ToolChoice, ChatTemplateKwargs: r.ChatTemplateKwargs}
	for i, m := range r.Messages {
		mark := func() string {
			owners = append(owners, i)
			return prefix + strconv.Itoa(len(owners)-1) + "X"
		}
		if says(m) {
			marked := new(chat.Content)
			for range m.Content.Parts {
				marked.Parts = append(marked.Parts, chat.Part{Type: chat.TextPart, Text: new(mark())})
			}
			if len(marked.Parts) == 0 {
				marked.Text = mark()
			}
			m.Content = marked
		}
		m.ToolCalls = slices.Clone(m.ToolCalls)
		for j := range m.ToolCalls {
			m.ToolCalls[j].Function.Arguments = `{"a":"` + mark() + `"}`
		}
		outline.Messages = append(outline.Messages, m)
	}
	prompt, err := render(ctx, s, outline.Encode())
	if err != nil {
		return err
	}
	shown := map[string]bool{}
	for _, match := range regexp.MustCompile(prefix+`(\d+)X`).FindAllStringSubmatch(prompt, -1) {
		shown[match[1]] = true
	}
	for mark, i := range owners {
		if !shown[strconv.Itoa(mark)] {
			return problem.New(problem.Rejected, "messages[%d]: this model's chat template would leave out some of a %s message in this place", i, r.Messages[i].Role)
		}
	}
	return nil
}

// render returns the prompt that llama.cpp makes of a request.
func render(ctx context.Context, s *server, request []byte) (string, error) {
	var rendered struct {
		Prompt string `json:"prompt"`
	}
	err := s.fetch(ctx, "/apply-template", request, &rendered)
	return rendered.Prompt, err
}

func says(m chat.Message) bool {
	return m.Content != nil && (m.Content.Text != "" || len(m.Content.Parts) > 0)
}

// joinInstructions makes one message of the system and developer messages that open a chat. A later one stays, since its place is part of its meaning.
func joinInstructions(messages []chat.Message) []chat.Message {
	count := 0
	for count < len(messages) && (messages[count].Role == chat.System || messages[count].Role == chat.Developer) {
		count++
	}
	if count < 2 {
		return messages
	}
	joined := chat.Message{Role: messages[0].Role, Content: new(chat.Content)}
	for _, m := range messages[:count] {
		parts := m.Content.Parts
		if len(parts) == 0 {
			parts = []chat.Part{{Type: chat.TextPart, Text: new(m.Content.Text + "\n")}}
		}
		joined.Content.Parts = append(joined.Content.Parts, parts...)
	}
	return append([]chat.Message{joined}, messages[count:]...)
}

// oneCallAtATime gives each call a message of its own, which its results follow.
func oneCallAtATime(messages []chat.Message) []chat.Message {
	var out []chat.Message
	for len(messages) > 0 {
		end := 1
		for end < len(messages) && messages[end].Role == chat.ToolRole {
			end++
		}
		m, results := messages[0], slices.Clone(messages[1:end])
		messages = messages[end:]
		for len(m.ToolCalls) > 1 {
			one := m
			one.ToolCalls, m = m.ToolCalls[:1], chat.Message{Role: m.Role, ToolCalls: m.ToolCalls[1:]}
			out = append(out, one)
			if at := slices.IndexFunc(results, func(r chat.Message) bool { return r.ToolCallID == one.ToolCalls[0].ID }); at >= 0 {
				out = append(out, results[at])
				results = slices.Delete(results, at, at+1)
			}
		}
		out = append(append(out, m), results...)
	}
	return out
}

// wordsBeforeCalls parts what a message says from its calls.
func wordsBeforeCalls(messages []chat.Message) []chat.Message {
	var out []chat.Message
	for _, m := range messages {
		if says(m) && len(m.ToolCalls) > 0 {
			out = append(out, chat.Message{Role: m.Role, Name: m.Name, Content: m.Content})
			m.Content = nil
		}
		out = append(out, m)
	}
	return out
}
