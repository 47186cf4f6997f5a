package model

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// saltConstraint makes the text of an answer's constraint differ for each salt, and leaves its meaning alone. vLLM keeps the
// last one that it compiled, under its text, so a phone could otherwise confirm a guess at another's by the time.
// Tools stay as they are, since the model reads them.
func (at placement) saltConstraint(r *chat.Request) {
	mark := fmt.Sprintf("%.16x", sha256.Sum256([]byte("constraint "+at.Salt)))
	if r.ResponseFormat != nil && r.ResponseFormat.JSONSchema != nil {
		format, named := *r.ResponseFormat, *r.ResponseFormat.JSONSchema
		named.Schema = withComment(named.Schema, mark)
		r.ResponseFormat, format.JSONSchema = &format, &named
	}
	if r.StructuredOutputs == nil {
		return
	}
	outputs := *r.StructuredOutputs
	if len(outputs.Choice) > 0 { // vLLM would make the same grammar of them.
		var literals []string
		for _, choice := range outputs.Choice {
			literals = append(literals, quoted(choice))
		}
		outputs.Choice, outputs.Grammar = nil, chat.Grammar("root ::= "+strings.Join(literals, " | "))
	}
	if outputs.Grammar != "" {
		outputs.Grammar += chat.Grammar("\n# " + mark + "\n")
	}
	if outputs.Regex != "" {
		outputs.Regex += chat.Pattern("(?:" + mark + "){0}")
	}
	r.StructuredOutputs = &outputs
}

// withComment returns a schema whose "$comment" is the given one. Its other members keep their order.
func withComment(s chat.Schema, comment string) chat.Schema {
	out, in := chat.Schema("{"), jsontext.NewDecoder(bytes.NewReader(s))
	// Parsing the request has shown that the schema is an object, and has given each name its plainest spelling.
	for _, _ = in.ReadToken(); in.PeekKind() == '"'; {
		name, _ := in.ReadValue()
		member := string(name)
		if value, _ := in.ReadValue(); member != `"$comment"` {
			out = fmt.Appendf(out, "%s:%s,", member, value)
		}
	}
	return fmt.Appendf(out, `"$comment":%s}`, quoted(comment))
}
