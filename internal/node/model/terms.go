package model

import (
	"regexp"
	"slices"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// terms are what a request has asked of its answer. Servers call an answer finished although it breaks them, so the node looks for itself.
type terms struct {
	limit int // of tokens
	// mustCall says that the answer is to call a tool, and oneCall that it ends with its first call. llama.cpp lets a model go on after that.
	mustCall, oneCall bool
	// functions says that the app wrote the older "functions", and reads one call from "function_call".
	functions bool

	// The rest are set for a server that is known to drop a constraint in silence, or to enforce only a part of it.
	schema     chat.Schema
	expression *regexp.Regexp
	arguments  map[string]chat.Schema // of the strict tools, by name
}

var (
	errBrokenCall = problem.New(problem.Truncated, "the model's call of a tool is not whole")
	errNoCall     = problem.New(problem.Rejected, "the model did not call the tool that the request requires")
	errUnfit      = problem.New(problem.Rejected,
		"the model's answer does not meet the request's schema or grammar, of which the model server enforces only a part: see its ranges, counts and stops")
)

// judge settles the reason for an answer's end, and fails if the answer must not pass for finished.
func (e *ending) judge() error {
	wentOn := e.terms.oneCall && e.gathered.KeepFirstCall()
	if wentOn {
		e.reason = "tool_calls"
	}
	said := e.gathered.Choice().Message
	called := len(said.ToolCalls) > 0 || said.FunctionCall != nil
	if called && !e.cutShort() {
		// vLLM says "tool_calls" of any answer that has begun one, even if the limit cut it.
		atLimit := !wentOn && e.usage != nil && e.usage.CompletionTokens >= e.terms.limit
		switch {
		case atLimit:
			e.reason = "length"
		case !e.gathered.CallsWhole():
			return errBrokenCall
		case e.terms.functions:
			e.reason = "function_call"
		}
	}
	switch {
	case e.cutShort(): // a chat says so in its finish reason
		return nil
	case !e.answered:
		return errEmpty
	case said.Refusal != "":
		return nil
	case e.terms.mustCall && !called:
		return errNoCall
	case !e.terms.fit(said):
		return errUnfit
	default:
		return nil
	}
}

func (t *terms) fit(said *chat.Output) bool {
	for _, call := range said.ToolCalls {
		if !t.arguments[call.Function.Name].Admits(call.Function.Arguments) {
			return false
		}
	}
	// A grammar binds the reasoning too, which the server has cut out of the text.
	if t.expression != nil && said.Thought() == "" && !t.expression.MatchString(said.Text()) {
		return false
	}
	return t.schema.Admits(said.Text())
}

// spell returns output in the form that the app asked for.
func (t *terms) spell(out chat.Output) *chat.Output {
	if t.oneCall {
		out.ToolCalls = slices.DeleteFunc(out.ToolCalls, func(call chat.OutputCall) bool { return call.Index != nil && *call.Index > 0 })
	}
	if t.functions && len(out.ToolCalls) > 0 {
		out.FunctionCall = &chat.OutputFunction{}
		for _, piece := range out.ToolCalls {
			out.FunctionCall.Name += piece.Function.Name
			out.FunctionCall.Arguments += piece.Function.Arguments
		}
		out.ToolCalls = nil
	}
	return &out
}
