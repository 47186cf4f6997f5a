package model

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A chat template leaves out in silence whatever its author did not foresee, such as a second system message or a second call.
// What it shows can depend on the whole order of roles, so the node tries an outline of each chat on the server.

// A template is what the node knows of a model's chat template.
type template struct {
	prompts                               *renderer
	showsTools, showsCalls                bool
	showsUsersNames, showsAssistantsNames bool
}

// These chats each have a place, %s, for a word that the template may leave out.
const (
	hello       = `{"role":"user","content":"a"}`
	noArguments = `{"type":"object","properties":{}}`
	chatOfTools = `{"messages":[` + hello + `],"tools":[{"type":"function","function":{"name":"%s","description":"a","parameters":` + noArguments + `}}]}`
	chatOfCall  = `{"messages":[` + hello + `,{"role":"assistant","content":"","tool_calls":[{"id":"call00001","type":"function","function":{"name":"%s","arguments":"{}"}}]},` +
		`{"role":"tool","tool_call_id":"call00001","content":"b"}],` + trialTools + `}`
	chatOfUser      = `{"messages":[{"role":"user","name":"%s","content":"a"}]}`
	chatOfAssistant = `{"messages":[` + hello + `,{"role":"assistant","name":"%s","content":"a"},` + hello + `]}`
)

func learnTemplate(ctx context.Context, prompts *renderer) (*template, error) {
	t := &template{prompts: prompts}
	for request, shows := range map[string]*bool{chatOfTools: &t.showsTools, chatOfCall: &t.showsCalls, chatOfUser: &t.showsUsersNames, chatOfAssistant: &t.showsAssistantsNames} {
		var err error
		if *shows, err = prompts.shows(ctx, request); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// messages rejects tools and calls that have no place in the template, and labels speakers whose names have none.
func (t *template) messages(r *chat.Request, _ *terms) error {
	if !t.showsTools && mayCall(r) {
		return errors.New(`this model's chat template has no place for "tools"`)
	}
	for i := range r.Messages {
		m := &r.Messages[i]
		if len(m.ToolCalls) > 0 && !t.showsCalls {
			return fmt.Errorf("messages[%d]: this model's chat template has no place for calls of tools", i)
		}
		// Most templates leave names out, which would merge the speakers.
		if m.Name == "" || t.showsName(m.Role) || m.Role == chat.ToolRole || m.Content == nil {
			continue
		}
		label := string(m.Name) + ": "
		if len(m.Content.Parts) > 0 {
			m.Content.Parts = slices.Insert(m.Content.Parts, 0, chat.Part{Type: chat.TextPart, Text: &label})
		} else {
			m.Content.Text = label + m.Content.Text
		}
	}
	return nil
}

// showsName reports whether a speaker needs no label. One with a system's or developer's role always does, since such messages may be joined.
func (t *template) showsName(role string) bool {
	return role == chat.User && t.showsUsersNames || role == chat.Assistant && t.showsAssistantsNames
}

// fit rearranges a chat's messages until the template shows all of them, and rejects the chat if it cannot.
func (t *template) fit(ctx context.Context, r *chat.Request) error {
	if len(r.Messages) == 1 && r.Messages[0].Role == chat.User && len(r.Messages[0].Content.Parts) == 0 {
		return nil // as the test question is
	}
	first, err := t.outlineOf(ctx, r, r.Messages)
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
		next, err := t.outlineOf(ctx, r, messages)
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

// outlineOf tries messages with a mark in place of each text, photo, recording and call.
// Earlier reasoning has none, since models are trained to go on without it.
func (t *template) outlineOf(ctx context.Context, r *chat.Request, messages []chat.Message) (*outline, error) {
	type owner struct {
		message int
		isCall  bool
	}
	var owners []owner // of each mark
	sketch := func(text func(mark int) string) chat.Request {
		owners = nil
		marked := chat.Request{ToolChoice: r.ToolChoice, ChatTemplateKwargs: r.ChatTemplateKwargs, ReasoningEffort: r.ReasoningEffort}
		if len(r.Tools) > 0 {
			marked.Tools = outlineTools
		}
		for i, m := range messages {
			mark := func(isCall bool) string {
				owners = append(owners, owner{i, isCall})
				return text(len(owners) - 1)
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
			if m.ReasoningContent != "" {
				m.ReasoningContent = "a" // It may be most of the chat.
			}
			m.ToolCalls = slices.Clone(m.ToolCalls)
			for j := range m.ToolCalls {
				m.ToolCalls[j].Function.Arguments = `{"a":"` + mark(true) + `"}`
			}
			marked.Messages = append(marked.Messages, m)
		}
		return marked
	}
	lost, err := t.prompts.lost(ctx, sketch)
	if err != nil && !declined(err) {
		return nil, err
	}
	o := &outline{messages: messages, trouble: err, failed: err != nil, muted: map[int]bool{}}
	for mark, owner := range owners {
		if !o.failed && !lost[mark] {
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
