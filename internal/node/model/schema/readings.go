package schema

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// Tags spell the text "5" and the number 5 alike. Members are wider than their schema, so they can only rule a reading out.
// Where two readings are left, the validator chooses, on the whole call.

// An Argument is what may stand between one name's tags.
type Argument struct {
	g       *Grammar
	members []*member
	types   typeSet
}

// Argument returns what a name's value may be. It fails if the tool takes no such argument, or if its schema has taken too much work to tell.
func (p Parameters) Argument(name string) (Argument, error) {
	var lists [][]*member
	for _, m := range p.members {
		// A closed member would allow a name that it does not know any value, and so make a number of a text that another member asks for.
		if slices.Contains(m.names, name) || !m.closed {
			lists = append(lists, p.g.property(m, name))
		}
	}
	switch {
	case !p.g.spend(len(p.members)):
		return Argument{}, errTooCostly
	case len(lists) == 0:
		return Argument{}, fault("its tool has no argument of that name")
	}
	members := union(lists...)
	return Argument{p.g, members, typesOf(members)}, nil
}

// IsText reports whether the argument can only be a text.
func (a Argument) IsText() bool { return a.types == stringType }

// MayBeText reports whether the argument can be a text.
func (a Argument) MayBeText() bool { return a.types&stringType != 0 }

// A Value is one argument of a call.
type Value struct {
	Name, JSON string
	// other is the JSON of a second, less likely reading, if there is one.
	other string
}

// IsSure reports whether the value has only one reading.
func (v Value) IsSure() bool { return v.other == "" }

// Read returns the readings of what a model wrote between the argument's tags, and whether it has any.
// The text comes second, unless the schema lists it or it has white space around it.
func (a Argument) Read(name, written string, tags *Tags) (Value, bool) {
	trimmed := strings.TrimSpace(written)
	value := cmp.Or(tags.Words[trimmed], trimmed)
	if !a.MayBeText() {
		return Value{Name: name, JSON: value}, jsontext.Value(value).IsValid(jsontext.AllowDuplicateNames(true))
	}
	text := string(chat.Encode(written, len(written)))
	switch {
	case a.IsText() || strings.HasPrefix(value, `"`) || !a.g.allows(a.members, value):
		return Value{Name: name, JSON: text}, true
	case trimmed != written || slices.ContainsFunc(a.members, func(m *member) bool { return slices.Contains(m.values, any(written)) }):
		return Value{name, text, value}, true
	default:
		return Value{name, value, text}, true
	}
}

// maxUnsure bounds the values whose readings are tried in every combination.
const maxUnsure = 12

const (
	errNoReading = fault("the call breaks its tool's schema either way")
	errUndecided = fault("the node cannot check enough of the tool's schema to tell: give that argument one type, and check the schema by making the tool strict")
)

// Settle gives each of a whole call's values a reading with which the call meets its tool's schema. It prefers the likelier readings.
func (p Parameters) Settle(values []Value) error {
	var unsure []*Value
	for i := range values {
		if !values[i].IsSure() {
			unsure = append(unsure, &values[i])
		}
	}
	if len(unsure) == 0 {
		return nil
	}
	var run Validation
	validators := p.validators()
	fits := func() bool {
		call := objectOf(values)
		return slices.ContainsFunc(validators, func(v *Validator) bool { return run.Validate(v, call) == nil })
	}
	switch found := search(unsure, func() bool { return !run.exhausted && fits() }); {
	case run.exhausted, !found && len(unsure) > maxUnsure:
		return errUndecided
	case !found:
		return errNoReading
	default:
		return nil
	}
}

// search swaps the readings of some values until they fit, and reports whether they do.
func search(unsure []*Value, fits func() bool) bool {
	if fits() {
		return true
	}
	// Most often all are texts, or all but some that the schema also allows in their likelier reading.
	swapped := slices.DeleteFunc(slices.Clone(unsure), func(v *Value) bool { return v.JSON[0] == '"' })
	if swap(swapped...); fits() {
		for _, v := range swapped {
			if swap(v); !fits() {
				swap(v)
			}
		}
		return true
	}
	swap(swapped...)
	var try func(rest []*Value) bool
	try = func(rest []*Value) bool {
		if len(rest) == 0 {
			return fits()
		}
		for range 2 {
			if try(rest[1:]) {
				return true
			}
			swap(rest[0])
		}
		return false
	}
	return len(unsure) <= maxUnsure && try(unsure)
}

func swap(values ...*Value) {
	for _, v := range values {
		v.JSON, v.other = v.other, v.JSON
	}
}

func objectOf(values []Value) string {
	var pairs []string
	for _, v := range values {
		pairs = append(pairs, string(chat.Encode(v.Name, 0))+":"+v.JSON)
	}
	return "{" + strings.Join(pairs, ",") + "}"
}
