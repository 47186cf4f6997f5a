package model

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A model's reasoning holds guesses that it goes on to reject, such as a wrong dose. So a node does not start
// if reasoning would reach the app as the answer, or if the server's way of parting the two changes the answer.

var (
	errUnparted = errors.New("neither llama.cpp nor the node can part the reasoning from the answer under this chat template, so apps would get both as the answer: use another model or server")
	errNoParser = errors.New(`the node cannot part the reasoning from the answer under this chat template: add the model's --reasoning-parser to "model.args"`)
	errAlters   = errors.New(`vLLM's parsers can drop the mark that ends reasoning where an answer quotes it: remove --reasoning-parser from "model.args", since the node can part this model's reasoning itself`)
)

const reasoningOn = `,"chat_template_kwargs":{"enable_thinking":true,"thinking":true}`

// reasonedTurn returns the prompt of a chat with some further fields, and the turn that the template shows after it for reasoning and an answer.
// The turn is empty if the template shows no earlier reasoning. Many show it only before a call's result.
func reasonedTurn(ctx context.Context, s *server) (fields, prompt, turn string, _ error) {
	const said = `{"role":"assistant","reasoning_content":"Zthought","content":"Zanswer"`
	const withCall = said + `,"tool_calls":[{"id":"call00001","type":"function","function":{"name":"f","arguments":"{}"}}]},{"role":"tool","tool_call_id":"call00001","content":"b"}`
	for _, c := range [][2]string{{said + "}," + hello, reasoningOn}, {withCall, reasoningOn + `,"tool_choice":"none",` + trialTools}} {
		prompt, err := render(ctx, s, []byte(`{"messages":[`+hello+`]`+c[1]+`}`))
		var whole string
		if err == nil {
			whole, err = render(ctx, s, []byte(`{"messages":[`+hello+","+c[0]+`]`+c[1]+`}`))
		}
		if err != nil && !declined(err) {
			return "", "", "", err
		}
		rest, follows := strings.CutPrefix(whole, prompt)
		if around := splitAt(rest, "Zthought", "Zanswer"); follows && around != nil {
			return c[1], prompt, strings.TrimSuffix(rest, around[2]), nil
		}
	}
	return "", "", "", nil
}

// checkParting has the model write a turn with reasoning, as its template shows one, and reads that as it would a user's answer.
// The marks that the node has learned are llama.cpp's guess at that form, which may be wrong.
func (d *llamaDialect) checkParting(ctx context.Context, s *server, config *launch.Model) error {
	if d.verbatim == nil && config.Option("--reasoning-budget") != "" {
		return nil // The server's chat endpoint can abort on a budget beside a grammar.
	}
	fields, prompt, turn, err := reasonedTurn(ctx, s)
	if err != nil || turn == "" {
		return err
	}
	var thoughts *thoughtReader
	if d.verbatim != nil {
		ctx, thoughts = d.verbatim.in(ctx), d.thoughts.reader(prompt)
	}
	r, err := trialChat("", fields)
	if err != nil {
		return err
	}
	switch said, err := writeSample(ctx, s, r, turn, thoughts); {
	case strings.Contains(said, "Zthought"):
		return errUnparted
	case declined(err):
		return nil
	default:
		return err
	}
}

// opensReasoning matches the end of a prompt that has opened the model's reasoning.
var opensReasoning = regexp.MustCompile(`(?i)[<\[][|｜]?(think|thought|reason)\w*[|｜]?[>\]]\s*$`)

// checkParting looks at the marks of the template, which are nil if that shows no reasoning, and asks for a parser if the node cannot part it.
func (d *vLLMDialect) checkParting(ctx context.Context, s *server, config *launch.Model, marks *thoughtMarks) error {
	switch {
	case config.Option("--reasoning-parser") != "" || d.thoughts != nil:
		return nil
	case marks != nil:
		return errNoParser
	}
	prompt, err := render(ctx, s, []byte(`{"messages":[`+hello+`]`+reasoningOn+`}`))
	if opensReasoning.MatchString(prompt) {
		return errNoParser
	}
	if declined(err) {
		return nil
	}
	return err
}

// trialChat returns a greeting, with any further message and fields.
func trialChat(message, fields string) (r chat.Request, err error) {
	err = chat.Decode(fmt.Appendf(nil, `{"stream":true,"temperature":0,"max_tokens":512,"messages":[%s%s]%s}`, hello, message, fields), &r)
	return r, err
}

// writeSample makes the model answer a chat with just a sample, and returns the text that the server, and then any reader of reasoning, leave of it.
func writeSample(ctx context.Context, s *server, r chat.Request, sample string, thoughts *thoughtReader) (string, error) {
	var said strings.Builder
	r.Grammar = schema.NewGrammar().Root(schema.Literal(sample))
	err := s.complete(ctx, r, func(event *chat.Completion) error {
		thoughts.rewrite(event)
		said.WriteString(output(event).Text())
		return nil
	})
	return said.String(), err
}
