package chat

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A Tool is a function that the model may ask the app to call. Tools that a server would run are not supported.
type Tool struct {
	Function Function `json:"function"`
	Type     string   `json:"type"`
}

// Check is called for each tool that is read.
func (t *Tool) Check() error {
	if t.Type != "function" {
		return Fault(`its "type" must be "function"`)
	}
	return t.Function.Check()
}

// A Function describes a tool.
type Function struct {
	Description string `json:"description,omitzero"`
	Name        Name   `json:"name"`
	Parameters  Schema `json:"parameters,omitzero"`
	Strict      *bool  `json:"strict,omitzero"`
}

// Check is called for each function that is read.
func (f *Function) Check() error {
	if f.Name == "" {
		return Fault(`the function has no "name"`)
	}
	return nil
}

// A ToolChoice is a mode, such as "auto", or else the one function to call.
type ToolChoice struct {
	Mode Name
	namedFunction
	// allowed names the only tools that the mode applies to. It is empty in a parsed request.
	allowed List[namedFunction]
}

// allowedTools stands under "allowed_tools" in a chat's choice, and in the choice itself in the Responses API.
type allowedTools struct {
	Mode  Name                `json:"mode"`
	Tools List[namedFunction] `json:"tools"`
}

// A namedFunction has Function in "tool_choice", and Name in the older "function_call".
type namedFunction struct {
	Function struct {
		Name Name `json:"name"`
	} `json:"function,omitzero"`
	Name Name `json:"name,omitzero"`
	Type Name `json:"type,omitzero"`
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (c *ToolChoice) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	*c = ToolChoice{}
	var object struct {
		namedFunction
		allowedTools
		Nested *allowedTools `json:"allowed_tools"`
	}
	var target any = &object
	if in.PeekKind() == '"' {
		target = &c.Mode
	}
	if err := json.UnmarshalDecode(in, target); err != nil {
		return err
	}
	if object.Type != "allowed_tools" {
		c.namedFunction = object.namedFunction
	} else if allowed := cmp.Or(object.Nested, &object.allowedTools); len(allowed.Tools) > 0 {
		c.Mode, c.allowed = allowed.Mode, allowed.Tools
	}
	if c.Mode != "auto" && c.Mode != "none" && c.Mode != "required" && c.Function.Name == "" && c.Name == "" {
		return faultAt(in, Fault("it must be auto, none or required, name one function, or list allowed tools with their mode"))
	}
	return nil
}

// MarshalJSONTo implements json.MarshalerTo.
func (c *ToolChoice) MarshalJSONTo(out *jsontext.Encoder) error {
	if c.Mode != "" {
		return json.MarshalEncode(out, c.Mode)
	}
	return json.MarshalEncode(out, c.namedFunction)
}

// ApplyAllowedTools leaves out the tools that the choice does not allow, so that a node needs to know only the mode.
func (r *Request) ApplyAllowedTools() error {
	if r.FunctionCall != nil && r.FunctionCall.allowed != nil {
		return Fault(`function_call: only "tool_choice" may list allowed tools`)
	}
	if r.ToolChoice == nil || r.ToolChoice.allowed == nil {
		return nil
	}
	allowed := map[Name]bool{}
	for _, f := range r.ToolChoice.allowed {
		allowed[cmp.Or(f.Function.Name, f.Name)] = true
	}
	r.Tools = slices.DeleteFunc(r.Tools, func(t Tool) bool { return !allowed[t.Function.Name] })
	for _, t := range r.Tools {
		delete(allowed, t.Function.Name)
	}
	if len(allowed) > 0 {
		return Fault(`"tool_choice" allows a tool that the request does not offer`)
	}
	r.ToolChoice.allowed = nil
	return nil
}

// A ResponseFormat asks for JSON.
type ResponseFormat struct {
	JSONSchema *NamedSchema `json:"json_schema,omitzero"`
	Schema     Schema       `json:"schema,omitzero"` // llama.cpp's, beside the type json_object
	Type       Name         `json:"type"`
}

// A NamedSchema is the shape that an answer must have.
type NamedSchema struct {
	Description string `json:"description,omitzero"`
	Name        Name   `json:"name,omitzero"`
	Schema      Schema `json:"schema,omitzero"`
	Strict      *bool  `json:"strict,omitzero"`
}

// StructuredOutputs are vLLM's ways to constrain an answer.
type StructuredOutputs struct {
	Choice     List[string] `json:"choice,omitempty"`
	Grammar    Grammar      `json:"grammar,omitzero"`
	JSON       Schema       `json:"json,omitzero"`
	JSONObject bool         `json:"json_object,omitzero"`
	Regex      Pattern      `json:"regex,omitzero"`
	// Other is empty in a parsed request.
	Other jsontext.Value `json:",embed"`
}

// Constrained reports whether the server must compile a grammar for the request.
func (r *Request) Constrained() bool {
	return len(r.Tools)+len(r.Functions)+len(r.JSONSchema)+len(r.Grammar) > 0 || r.StructuredOutputs != nil ||
		r.ResponseFormat != nil && r.ResponseFormat.Type != "text"
}

func (r *Request) checkConstraints() error {
	if len(r.Tools)+len(r.Functions) > maxTools {
		return fmt.Errorf("a request may hold %d tools", maxTools)
	}
	// At the end of a grammar the model can only stop, and llama.cpp aborts if it may not.
	if r.Constrained() && (r.IgnoreEOS || r.MinTokens > 0) {
		return Fault(`"ignore_eos" and "min_tokens" cannot be used with tools, schemas or grammars`)
	}
	if f := r.ResponseFormat; f != nil && f.Type != "text" && f.Type != "json_object" && f.Type != "json_schema" {
		return Fault(`response_format: its "type" must be text, json_object or json_schema`)
	}
	if r.StructuredOutputs != nil && len(r.StructuredOutputs.Other) > 0 {
		return Fault(`structured_outputs: it may hold only "json", "json_object", "regex", "choice" and "grammar"`)
	}
	if r.SchemaSize() > maxSchemas {
		return fmt.Errorf("a request's schemas may take %d KiB in all", maxSchemas>>10)
	}
	return nil
}
