package model

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"larchmere.example/blindlot/internal/node/model/ranges"
	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// vLLM's own grammars forbid values that a schema allows, and its caches of them are shared by all chats. It also looks for stop strings
// in the reasoning. So, as with llama.cpp, the node makes the grammar, reads the calls and applies the stops. Only parting the reasoning
// is left to vLLM, where the node cannot do that. Its parser then holds back the grammar until the reasoning has ended.

// A vLLMDialect rewrites requests for vLLM. Package e2e compares its answers with those of the real server.
type vLLMDialect struct {
	// thoughts is set if the model may reason and the server has no parser for that. calls is nil if the node cannot read the model's calls.
	thoughts *thoughtMarks
	calls    *callForm
	// gap is the white space that the template writes between reasoning and answer, which the server's parser leaves in the answer.
	gap string
	// hasControlMarks says that those forms hold control tokens, which the server forbids and hides unless it is asked not to.
	hasControlMarks bool
	// continues says that the server can go on from a last message of the assistant's.
	continues bool
}

// vLLM's newer parsers of calls drop a call's text even under a "tool_choice" of none. Only hermes is known to leave it alone.
var errToolParser = errors.New(`vLLM's parser could drop the text of a call, which the node reads itself: remove --tool-call-parser and --enable-auto-tool-choice from "model.args"`)

// learnForms finds how the model writes reasoning and calls, and whether the server hands over samples of an answer unchanged.
func (d *vLLMDialect) learnForms(ctx context.Context, s *server, config *launch.Model, checked bool, controlTokens []string) error {
	marks, err := learnThoughts(ctx, s)
	t := trial{server: s, marks: marks, serverReasons: config.Option("--reasoning-parser") != ""}
	t.note(err)
	calls, err := learnCallForm(ctx, s)
	t.note(err)
	switch {
	case marks == nil:
		d.gap = "\n\n" // as is usual among templates that show no earlier reasoning
	case t.serverReasons && marks.areSimple():
		// No sample can clear a parser: qwen3 drops a quoted mark only if vLLM has merged it into one event with the real one.
		return errAlters
	case t.serverReasons:
		d.gap = trailingSpace(marks.after)
	case marks.areSimple():
		d.thoughts = marks
	}
	d.hasControlMarks = len(controlMarks(d.thoughts, calls, controlTokens)) > 0
	unreasoned := `,"chat_template_kwargs":` + string(chat.Encode(withoutReasoning(nil), 0))
	if calls != nil {
		if parser := config.Option("--tool-call-parser"); parser != "" && parser != "hermes" {
			return errToolParser
		}
		fields := `,"tool_choice":"none",` + trialTools
		if marks == nil {
			fields += unreasoned
		}
		if t.write(d.showingMarks(ctx), fields, calls.sample()) != altered {
			d.calls = calls
		}
	}
	t.marks, t.start = nil, `,{"role":"assistant","content":"a"}`
	d.continues = t.write(ctx, unreasoned, "{}") == withoutThought
	if t.err != nil || !checked {
		return t.err
	}
	return d.checkParting(ctx, s, config, marks)
}

// withoutReasoning returns a template's options with both of the usual switches for reasoning turned off.
func withoutReasoning(options *chat.TemplateOptions) *chat.TemplateOptions {
	off := *cmp.Or(options, new(chat.TemplateOptions))
	off.EnableThinking, off.Thinking = new(false), new(false)
	return &off
}

func (*vLLMDialect) sampling(r *chat.Request, t *terms) error {
	// A stop falls between tokens, and only the log probabilities tell the tokens of an event apart.
	if len(r.Stop) > 0 && !r.Logprobs {
		r.Logprobs, r.TopLogprobs, t.hidesLogprobs = true, new(0), true
	}
	return ranges.VLLM.Fit(r)
}

// prefill refuses a start of the answer that vLLM would drop a part of. It goes on only from the end of a message's text.
func (d *vLLMDialect) prefill(r *chat.Request, _ *terms) error {
	switch last := r.Messages[len(r.Messages)-1]; {
	case last.Role != chat.Assistant:
	case !d.continues:
		return errors.New("this model server cannot go on from a last message of the assistant's: end the chat with the user's message or a tool's result")
	case len(last.ToolCalls) > 0:
		return errors.New(`the chat ends with "tool_calls": add their results`)
	case hasMedia(last) || strings.TrimSpace(wordsOf(last)) == "":
		return errors.New("this model server can go on from the assistant's last message only if that has words, and no photo or recording")
	default: // The server's parser would otherwise wait for reasoning to end, and take the rest of the answer for that.
		r.ChatTemplateKwargs = withoutReasoning(r.ChatTemplateKwargs)
	}
	return nil
}

// bind gives a request its grammar, if it has one, once its messages are as the server will get them.
// It returns the context in which to ask the server, and the reader of the answer's reasoning.
func (d *vLLMDialect) bind(ctx context.Context, s *server, r *chat.Request, t *terms) (context.Context, *thoughtReader, error) {
	b, thoughts := cmp.Or(t.binding, new(binding)), afterServersThought(d.gap)
	reasoning := schema.Row()
	if t.expression != nil { // whose grammar leaves no room for the gap, so any white space is the answer's own
		thoughts = nil
	}
	if d.thoughts != nil {
		prompt, err := d.thoughts.promptEnd(ctx, s, r)
		if err != nil {
			return nil, nil, err
		}
		if thoughts = d.thoughts.reader(prompt); b.answer != "" {
			reasoning = d.thoughts.grammar(b.grammar, prompt, t.expression != nil)
		}
	}
	if d.thoughts != nil || b.form != nil {
		ctx = d.showingMarks(ctx)
	}
	if b.answer != "" {
		// vLLM's grammar sees nothing of the prompt.
		r.Grammar = schema.Remainder(b.grammar.Root(schema.Row(reasoning, b.answer)), t.begun)
	}
	return ctx, thoughts, nil
}

type showMarksKey struct{}

// showingMarks returns a context in which the model may write the control tokens of its forms, and the server passes them on.
func (d *vLLMDialect) showingMarks(ctx context.Context) context.Context {
	return context.WithValue(ctx, showMarksKey{}, d.hasControlMarks)
}
