package model

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A grammar binds all that the model writes, so one for the answer alone would keep a model from reasoning, and nobody would know.

// thoughtMarks are what stands around a model's reasoning, as its chat template writes it.
type thoughtMarks struct {
	// before runs from the start of the model's turn to its reasoning, and ends with opener. after runs from there to its answer.
	before, opener, after string
}

const begunAnswer = `{"messages":[` + hello + `,{"role":"assistant","reasoning_content":"Zthought","content":"Zanswer"}]}`

// learnThoughts has the server write the prompt that goes on from some reasoning and an answer. It returns nil if that has no reasoning.
func learnThoughts(ctx context.Context, s *server) (*thoughtMarks, error) {
	asked, err := render(ctx, s, []byte(`{"add_generation_prompt":false,"messages":[`+hello+`]}`))
	if err != nil {
		return nil, err
	}
	begun, err := render(ctx, s, []byte(begunAnswer))
	around := splitAt(begun, "Zthought", "Zanswer")
	if around == nil || strings.TrimSpace(around[1]) == "" {
		return nil, err
	}
	shared := 0
	for shared < min(len(asked), len(around[0])) && asked[shared] == around[0][shared] {
		shared++
	}
	opener := strings.TrimSpace(around[0])
	opener = opener[max(strings.LastIndexAny(opener, "<[\n"), 0):]
	return &thoughtMarks{before: strings.ToValidUTF8(around[0][shared:], ""), opener: opener, after: around[1]}, nil
}

// splitAt returns the parts of a text around some words, or nil unless it holds each of them once, in that order.
func splitAt(text string, words ...string) (around []string) {
	whole := text
	for _, word := range words {
		before, after, found := strings.Cut(text, word)
		if !found || strings.Count(whole, word) > 1 {
			return nil
		}
		around, text = append(around, before), after
	}
	return append(around, text)
}

// leadingMark returns the start of a text up to the end of a bracketed mark, if only white space comes before that.
func leadingMark(text string) string {
	if at := bracketed.FindStringIndex(text); at != nil && strings.TrimSpace(text[:at[0]]) == "" {
		return text[:at[1]]
	}
	return ""
}

// promptEnd returns a request's prompt, or as much of its end as tells whether reasoning may follow.
func (m *thoughtMarks) promptEnd(ctx context.Context, s *server, r *chat.Request) (string, error) {
	switch last := r.Messages[len(r.Messages)-1]; {
	case last.Role == chat.Assistant && hasContent(last):
		return m.after, nil
	case last.Role == chat.Assistant && last.ReasoningContent != "": // the model goes on with that reasoning
		return m.opener, nil
	}
	// Some templates look for a switch in the messages' words. None looks at a photo.
	messages := slices.Clone(r.Messages)
	for i, message := range messages {
		if message.ReasoningContent != "" {
			messages[i].ReasoningContent = "a" // It may be most of the chat.
		}
		if c := message.Content; c != nil && len(c.Parts) > 0 {
			messages[i].Content = &chat.Content{Parts: slices.DeleteFunc(slices.Clone(c.Parts), func(p chat.Part) bool { return p.Text == nil })}
		}
	}
	words := chat.Request{Messages: messages, Tools: r.Tools, ToolChoice: r.ToolChoice, ChatTemplateKwargs: r.ChatTemplateKwargs, ReasoningEffort: r.ReasoningEffort}
	return render(ctx, s, words.Encode())
}

// grammar matches the reasoning that may follow a prompt. With wholeGap, all of the template's white space must follow it,
// so that the reader takes none of the answer's own for that.
func (m *thoughtMarks) grammar(g *schema.Grammar, prompt string, wholeGap bool) string {
	closing := strings.TrimRight(m.after, " \n")
	closer := cmp.Or(leadingMark(closing), closing)
	then := []string{schema.Literal(closing[len(closer):])}
	for _, space := range m.after[len(closing):] { // any other white space would become part of the answer
		piece := schema.Literal(string(space))
		if !wholeGap {
			piece += "?"
		}
		then = append(then, piece)
	}
	thought := g.Through(strings.TrimSpace(closer), g.Either(schema.Row(then...)), false)
	switch opening, may := m.opening(prompt); {
	case !may:
		return schema.Row()
	case opening == "":
		return thought
	default:
		return g.Either(schema.Row(g.Space(), schema.Literal(opening), thought), schema.Row())
	}
}

// opening returns what a model writes after a prompt to begin its reasoning, and whether it may.
// A template may have opened the reasoning itself, or closed it too, as a request's options say.
func (m *thoughtMarks) opening(prompt string) (_ string, may bool) {
	switch end := strings.TrimSpace(prompt); {
	case strings.HasSuffix(end, strings.TrimSpace(m.after)):
		return "", false
	case strings.HasSuffix(end, m.opener):
		return "", true
	default:
		return strings.TrimRight(m.before[overlap(prompt, m.before):], " \n"), true
	}
}

// emptyIn returns the marks with which a request's answer may reason about nothing, and makes the model prefer the closing mark's own tokens.
// llama.cpp forces those on reasoning that is over the release's budget, and aborts if a grammar forbids them there.
func (m *thoughtMarks) emptyIn(ctx context.Context, s *server, r *chat.Request) (string, error) {
	prompt, err := render(ctx, s, r.Encode())
	opening, may := m.opening(prompt)
	if err != nil || !may {
		return "", err
	}
	return opening + strings.TrimLeft(m.after, " \n"), favour(ctx, s, r, strings.TrimSpace(m.after))
}

// favour makes the model prefer the tokens of a mark to all others.
func favour(ctx context.Context, s *server, r *chat.Request, mark string) error {
	tokens, err := tokenize(ctx, s, mark, true)
	r.LogitBias = chat.Biases{}
	for _, token := range tokens {
		r.LogitBias[token] = 100
	}
	return err
}

// overlap returns the length of the longest start of next that a text ends with.
func overlap(text, next string) int {
	length := len(next)
	for !strings.HasSuffix(text, next[:length]) {
		length--
	}
	return length
}
