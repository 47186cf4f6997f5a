package schema

import (
	"fmt"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A requestField is one of a request's schemas.
type requestField struct {
	// Name is the field that holds it, for errors.
	Name   string
	Schema chat.Schema
	// Function is the tool whose parameters it describes, or nil if it describes the answer.
	Function *chat.Function
}

// fieldsOf returns the schemas that a request holds, which are those that its chat.SchemaSize counts.
func fieldsOf(r *chat.Request) (fields []requestField) {
	add := func(name string, s chat.Schema, f *chat.Function) {
		if len(s) > 0 {
			fields = append(fields, requestField{name, s, f})
		}
	}
	add("json_schema", r.JSONSchema, nil)
	for i := range r.Tools {
		add(fmt.Sprintf("tools[%d]", i), r.Tools[i].Function.Parameters, &r.Tools[i].Function)
	}
	for i := range r.Functions {
		add(fmt.Sprintf("functions[%d]", i), r.Functions[i].Parameters, &r.Functions[i])
	}
	if format := r.ResponseFormat; format != nil {
		add("response_format", format.Schema, nil)
		if format.JSONSchema != nil {
			add("response_format", format.JSONSchema.Schema, nil)
		}
	}
	if r.StructuredOutputs != nil {
		add("structured_outputs", r.StructuredOutputs.JSON, nil)
	}
	return fields
}
