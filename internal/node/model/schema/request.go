package schema

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A fault says what is wrong with a schema, pattern or grammar.
type fault string

func (f fault) Error() string { return string(f) }

// Validators check the parts of one request's answer against the schemas as the app wrote them.
type Validators struct {
	// Text is nil if the request has no schema for its answer.
	Text *Validator
	// Arguments has an entry for each strict tool, by name.
	Arguments map[chat.Name]*Validator
}

// Check judges all the schemas, patterns and grammars of a parsed request. The rest of this package takes only what has passed.
// A tool that is not strict may use any keyword, since nothing is promised of its arguments.
func Check(r *chat.Request) (Validators, error) {
	v := Validators{Arguments: map[chat.Name]*Validator{}}
	c, schemas := compiler{patterns: map[string]*pattern{}}, newReader()
	for _, f := range fieldsOf(r) {
		d, err := readDocument(f.Schema)
		if err == nil {
			err = schemas.check(d)
		}
		switch {
		case err != nil:
		case f.Function == nil:
			v.Text, err = c.compileRoot(d.root)
		case !IsStrict(f.Function):
		case v.Arguments[f.Function.Name] != nil:
			err = fault("an earlier strict tool has the same name, so a call could mean either")
		default:
			v.Arguments[f.Function.Name], err = c.compileRoot(d.root)
		}
		if err != nil {
			return Validators{}, fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	return v, checkExpressions(r)
}

func checkExpressions(r *chat.Request) error {
	if err := checkGrammar(r.Grammar); err != nil {
		return fmt.Errorf("grammar: %w", err)
	}
	if outputs := r.StructuredOutputs; outputs != nil {
		if err := checkGrammar(outputs.Grammar); err != nil {
			return fmt.Errorf("structured_outputs.grammar: %w", err)
		}
		if err := checkPattern(string(outputs.Regex)); err != nil {
			return fmt.Errorf("structured_outputs.regex: %w", err)
		}
	}
	return nil
}

// ExpressionOf returns the grammar, pattern or choices that a request's answer must match, or nil.
func ExpressionOf(r *chat.Request) (*Expression, error) {
	outputs := cmp.Or(r.StructuredOutputs, new(chat.StructuredOutputs))
	switch grammar := cmp.Or(r.Grammar, outputs.Grammar); {
	case grammar != "":
		return grammarExpression(grammar)
	case outputs.Regex != "":
		return patternExpression(string(outputs.Regex))
	case len(outputs.Choice) > 0:
		var choices []string
		for _, choice := range outputs.Choice {
			choices = append(choices, regexp.QuoteMeta(choice))
		}
		return patternExpression(strings.Join(choices, "|"))
	default:
		return nil, nil
	}
}

// IsStrict reports whether the app has asked that each call's arguments meet the function's parameters.
func IsStrict(f *chat.Function) bool { return f.Strict != nil && *f.Strict }
