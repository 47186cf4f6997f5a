package model

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxNesting bounds all JSON that a server may parse by recursion. llama.cpp crashes at some thousands of levels.
const maxNesting = 256

var errNested = problem.New(problem.Rejected, "the model's answer is nested over %d deep", maxNesting)

// nesting follows the brackets of a text that may be JSON, a byte at a time.
type nesting struct {
	depth           int
	inText, escaped bool
}

func (n *nesting) add(b byte) {
	switch {
	case n.escaped:
		n.escaped = false
	case n.inText:
		n.inText, n.escaped = b != '"', b == '\\'
	case b == '"':
		n.inText = true
	case b == '{' || b == '[':
		n.depth++
	case b == '}' || b == ']':
		n.depth = max(n.depth-1, 0)
	}
}

// exceeds takes more of the text, and reports whether that goes deeper than maxNesting.
func (n *nesting) exceeds(text string) bool {
	for i := range len(text) {
		if n.add(text[i]); n.depth > maxNesting {
			return true
		}
	}
	return false
}

// refuseNesting bounds the JSON that a request holds in strings, where the bound on its own depth does not reach.
func refuseNesting(r *chat.Request, _ *terms) error {
	for i, m := range r.Messages {
		text := strings.TrimSpace(wordsOf(m))
		prefill := m.Role == chat.Assistant && i == len(r.Messages)-1 && r.Constrained()
		if m.Role == chat.ToolRole && parsesTooDeep(text) || prefill && new(nesting).exceeds(text) ||
			slices.ContainsFunc(m.ToolCalls, func(c chat.ToolCall) bool { return new(nesting).exceeds(c.Function.Arguments) }) {
			return fmt.Errorf("a message of the role %q holds JSON that is nested over %d deep", m.Role, maxNesting)
		}
	}
	return nil
}

// parsesTooDeep reports whether a parser of JSON goes deeper than maxNesting before it meets an error.
// Some templates have the server try one on a tool's result, which may be any text.
func parsesTooDeep(text string) bool {
	decoder := json.NewDecoder(strings.NewReader(strings.TrimPrefix(text, "\ufeff")))
	decoder.UseNumber()
	for depth := 0; depth <= maxNesting; {
		token, err := decoder.Token()
		switch token {
		case json.Delim('['), json.Delim('{'):
			depth++
		case json.Delim(']'), json.Delim('}'):
			depth--
		}
		if err != nil || depth == 0 {
			return false
		}
	}
	return true
}

// An answerNesting follows the JSON that a model writes: its text, if that is to be JSON, and its latest call.
type answerNesting struct{ text, call nesting }

func (a *answerNesting) check(t *terms, piece chat.Output) error {
	if t.validators.Text != nil && a.text.exceeds(piece.Text()) {
		return errNested
	}
	for _, call := range piece.ToolCalls {
		if call.ID != "" {
			a.call = nesting{}
		}
		if a.call.exceeds(call.Function.Arguments) {
			return errNested
		}
	}
	return nil
}
