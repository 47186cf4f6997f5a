package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
)

// Servers pass over a field that they do not know, and answer as if it had not been there. So the node rewrites
// each request into the fields that its server reads, and refuses one that asks for what the server cannot do. A mere hint is dropped.

// A dialect is what the node knows of how its server reads a chat.
type dialect struct {
	llama    *llamaDialect
	vLLM     *vLLMDialect
	escaper  escaper
	template *template // nil for a model that only embeds, or a development fleet's stand-in
}

// translate rewrites a request for the server, within a limit of tokens, and returns what its answer must meet.
func (d dialect) translate(r *chat.Request, maxTokens int) (*terms, error) {
	t := &terms{limit: maxTokens}
	for _, asked := range []*int{r.MaxTokens, r.MaxCompletionTokens} {
		if asked != nil && *asked == 0 {
			return nil, errors.New(`"max_tokens" of 0 leaves no room for an answer: leave it out for no limit`)
		}
		if asked != nil && *asked > 0 {
			t.limit = min(t.limit, *asked)
		}
	}
	// A streamed answer shows whether it makes progress.
	r.MaxTokens, r.MaxCompletionTokens, r.MinTokens, r.Stream = &t.limit, nil, min(r.MinTokens, t.limit), true

	// pairResults joins a call's results, so it comes before each step that reads one as JSON.
	steps := []func(*chat.Request, *terms) error{checkSchemas, refuseNUL, functionsAsTools, pairResults, refuseNesting, wrapArguments, narrowTools, oneConstraint, noteConstraints, onePenalty}
	if d.template != nil {
		steps = append(steps, d.template.messages)
	}
	grammar := schema.NewGrammar()
	switch {
	case d.llama != nil:
		steps = append(steps, dropEmptyPrefill, joinPrefill, d.llama.earlierCalls, refuseLongRuns, d.llama.sampling, constraints(grammar, d.llama.calls), notePrefill)
	case d.vLLM != nil:
		grammar.LeavesLengths = true
		steps = append(steps, dropEmptyPrefill, joinPrefill, d.vLLM.prefill, d.vLLM.sampling, constraints(grammar, d.vLLM.calls), notePrefill)
	}
	for _, step := range append(steps, d.escaper.options, d.escaper.tools, d.escaper.messages) {
		if err := step(r, t); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// refuseNUL refuses U+0000 in whatever becomes the prompt. Servers that are written in C end the prompt there.
func refuseNUL(r *chat.Request, _ *terms) error {
	raw := func(text string) bool { return strings.ContainsRune(text, 0) }
	inJSON := func(text string) bool {
		return raw(text) || strings.Contains(strings.ReplaceAll(text, `\\`, ""), `\u0000`)
	}
	inCall := func(c *chat.FunctionCall) bool { return c != nil && (raw(string(c.Name)) || inJSON(c.Arguments)) }
	for i, m := range r.Messages {
		found := raw(m.ReasoningContent) || raw(string(m.Name)) || inCall(m.FunctionCall) ||
			slices.ContainsFunc(m.ToolCalls, func(c chat.ToolCall) bool { return inCall(&c.Function) })
		if c := m.Content; c != nil {
			found = found || raw(c.Text) || slices.ContainsFunc(c.Parts, func(p chat.Part) bool { return p.Text != nil && raw(*p.Text) })
		}
		if found {
			return fmt.Errorf("messages[%d] holds a NUL character (U+0000), at which the model would stop reading: remove it", i)
		}
	}
	rest := *r
	rest.Messages = nil
	if inJSON(string(rest.Encode())) {
		return errors.New("a tool, schema or option holds a NUL character (U+0000), at which the model would stop reading: remove it")
	}
	return nil
}

// functionsAsTools rewrites OpenAI's older fields for calls, which neither llama.cpp nor vLLM reads.
func functionsAsTools(r *chat.Request, t *terms) error {
	if len(r.Functions) > 0 || r.FunctionCall != nil {
		if len(r.Tools) > 0 || r.ToolChoice != nil {
			return errors.New(`"functions" and "function_call" cannot be used with "tools" or "tool_choice"`)
		}
		for _, f := range r.Functions {
			r.Tools = append(r.Tools, chat.Tool{Type: "function", Function: f})
		}
		r.ToolChoice, r.Functions, r.FunctionCall = r.FunctionCall, nil, nil
		if len(r.Tools) > 0 {
			r.ParallelToolCalls, t.functions = new(false), true
		}
	}
	return identifyFunctions(r.Messages)
}

// wrapArguments makes an object of each earlier call's arguments, since servers parse them, and vLLM drops any other value in silence.
// Those that are not JSON, as after Stop, become a text. To close them instead would show the model a dose of 1 where it had begun 100.
func wrapArguments(r *chat.Request, _ *terms) error {
	for _, m := range r.Messages {
		for i := range m.ToolCalls {
			call := &m.ToolCalls[i].Function
			switch value := jsontext.Value(call.Arguments); {
			case strings.TrimSpace(call.Arguments) == "":
			case !value.IsValid(jsontext.AllowDuplicateNames(true)):
				call.Arguments = `{"unfinished_arguments":` + quoted(call.Arguments) + "}"
			case !value.IsValid(): // A parser would keep only one value of a repeated name.
				call.Arguments = `{"arguments":` + quoted(call.Arguments) + "}"
			case value.Kind() == 'n':
				call.Arguments = "{}"
			case value.Kind() != '{':
				call.Arguments = `{"arguments":` + call.Arguments + "}"
			}
		}
	}
	return nil
}

// narrowTools turns the choice of one tool, which llama.cpp reads as "auto", into that tool alone and a call that is required.
func narrowTools(r *chat.Request, t *terms) error {
	if choice := r.ToolChoice; choice != nil && choice.Mode == "" {
		name := cmp.Or(choice.Function.Name, choice.Name)
		r.Tools = slices.DeleteFunc(r.Tools, func(tool chat.Tool) bool { return tool.Function.Name != name })
		r.ToolChoice, r.ParallelToolCalls = &chat.ToolChoice{Mode: "required"}, new(false)
	}
	t.mustCall = r.ToolChoice != nil && r.ToolChoice.Mode == "required"
	t.oneCall = r.ParallelToolCalls != nil && !*r.ParallelToolCalls
	if t.mustCall && len(r.Tools) == 0 {
		return errors.New(`"tool_choice" requires a tool that the request does not offer`)
	}
	if len(r.Tools) == 0 {
		r.ToolChoice = nil // there is nothing to choose, and vLLM would refuse it
	}
	return nil
}

// oneConstraint moves a schema, from whichever field holds it, to the one that OpenAI's API has.
// Given two constraints, a server would heed one.
func oneConstraint(r *chat.Request, _ *terms) error {
	var outputs chat.StructuredOutputs
	if r.StructuredOutputs != nil {
		outputs = *r.StructuredOutputs
	}
	format := chat.ResponseFormat{Type: "text"}
	if r.ResponseFormat != nil {
		format = *r.ResponseFormat
	}
	var named chat.NamedSchema
	if format.JSONSchema != nil {
		named = *format.JSONSchema
	}
	schemas := slices.DeleteFunc([]chat.Schema{named.Schema, format.Schema, r.JSONSchema, outputs.JSON}, func(s chat.Schema) bool { return len(s) == 0 })
	anyObject := len(schemas) == 0 && (format.Type == "json_object" || outputs.JSONObject)
	count := len(schemas)
	for _, given := range []bool{anyObject, r.Grammar != "", outputs.Grammar != "", outputs.Regex != "", len(outputs.Choice) > 0} {
		if given {
			count++
		}
	}
	switch {
	case count > 1:
		return errors.New("a request may hold only one schema, grammar, pattern or list of choices for its answer")
	case len(schemas) == 0 && format.Type == "json_schema":
		return errors.New(`response_format: the type json_schema needs "json_schema" with a "schema"`)
	case count == 0 && r.StructuredOutputs != nil:
		return errors.New("structured_outputs: it holds no constraint")
	case len(schemas) == 1:
		named.Name, named.Schema = cmp.Or(named.Name, "answer"), schemas[0]
		r.ResponseFormat, r.JSONSchema, r.StructuredOutputs = &chat.ResponseFormat{Type: "json_schema", JSONSchema: &named}, nil, nil
	case anyObject:
		r.ResponseFormat, r.StructuredOutputs = &chat.ResponseFormat{Type: "json_object"}, nil
	default:
		r.ResponseFormat = nil
	}
	return nil
}

// onePenalty gives the penalty for repeats under both llama.cpp's name and vLLM's.
func onePenalty(r *chat.Request, _ *terms) error {
	if r.RepeatPenalty != nil && r.RepetitionPenalty != nil && *r.RepeatPenalty != *r.RepetitionPenalty {
		return errors.New(`"repeat_penalty" and "repetition_penalty" are one option, and differ`)
	}
	penalty := cmp.Or(r.RepeatPenalty, r.RepetitionPenalty)
	r.RepeatPenalty, r.RepetitionPenalty = penalty, penalty
	return nil
}
