package model

import (
	"context"
	"crypto/sha256"
	"fmt"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A vLLMRequest is a chat as vLLM gets it. Its own fields take the place of the request's with the same names.
type vLLMRequest struct {
	*chat.Request
	placement
	promptEnding
	StreamOptions struct {
		IncludeUsage bool `json:"include_usage,omitzero"`
		// InEachEvent lets the node count the tokens of an answer that it ends itself.
		InEachEvent bool `json:"continuous_usage_stats,omitzero"`
	} `json:"stream_options,omitzero"`
	StructuredOutputs struct {
		Grammar       string `json:"grammar,omitzero"`
		StructuralTag string `json:"structural_tag,omitzero"`
	} `json:"structured_outputs,omitzero"`
	SkipSpecialTokens  *bool `json:"skip_special_tokens,omitzero"`
	SpaceSpecialTokens *bool `json:"spaces_between_special_tokens,omitzero"`
}

// A promptEnding tells vLLM whether the prompt begins a new turn of the model's, as it does by default, or ends within the last message.
type promptEnding struct {
	Begins    *bool `json:"add_generation_prompt,omitzero"`
	Continues bool  `json:"continue_final_message,omitzero"`
}

func endingAfter(messages []chat.Message) promptEnding {
	if messages[len(messages)-1].Role == chat.Assistant {
		return promptEnding{Begins: new(false), Continues: true}
	}
	return promptEnding{}
}

// encodeForVLLM leaves out the stop strings, which are a stopper's, and gives the grammar a text that no other chat's has.
// vLLM keeps the last grammar that it compiled, under its text, so a phone could otherwise confirm a guess at another's by the time.
func encodeForVLLM(ctx context.Context, at placement, r chat.Request) []byte {
	out := vLLMRequest{Request: &r, placement: at, promptEnding: endingAfter(r.Messages)}
	out.StreamOptions.IncludeUsage, out.StreamOptions.InEachEvent = r.Stream, r.Stream && len(r.Stop) > 0
	showsMarks, _ := ctx.Value(showMarksKey{}).(bool)
	if showsMarks {
		out.SkipSpecialTokens, out.SpaceSpecialTokens = new(false), new(false)
	}
	salted := fmt.Sprintf("%s\n# %.16x\n", r.Grammar, sha256.Sum256([]byte("constraint "+at.Salt)))
	switch {
	case r.Grammar == "":
	case showsMarks: // Only in this wrapping may a grammar match control tokens.
		out.StructuredOutputs.StructuralTag = `{"type":"structural_tag","format":{"type":"grammar","grammar":` + quoted(salted) + `}}`
	default:
		out.StructuredOutputs.Grammar = salted
	}
	r.Grammar, r.Stop = "", nil
	return chat.Encode(out, r.Size()+len(salted), at.namingMedia())
}

// renderByVLLM returns the prompt that vLLM makes of a request, which it hands out only as tokens.
func renderByVLLM(ctx context.Context, s *server, request []byte) (string, error) {
	var in struct {
		chat.Request
		promptEnding
	}
	if err := chat.Decode(request, &in); err != nil {
		return "", err
	}
	if in.Messages = withBothReasonings(in.Messages); in.Begins == nil {
		in.promptEnding = endingAfter(in.Messages)
	}
	var prompt struct {
		Tokens []uint32 `json:"tokens"`
		Text   string   `json:"prompt,omitzero"`
	}
	err := s.fetch(ctx, "/tokenize", chat.Encode(in, len(request)), &prompt)
	if err == nil {
		err = s.fetch(ctx, "/detokenize", chat.Encode(prompt, 0), &prompt)
	}
	return prompt.Text, err
}
