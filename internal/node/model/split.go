package model

import (
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// vLLM merges all the tokens that wait for a reader into one event, as it does after a pause. A stop, "min_tokens" and the usage
// count by tokens, so the node takes such an event apart again before anything else reads it.

// tokenSlack is how far into an event's remaining text a token may begin. What comes before it was held back,
// as the first bytes of a character are, or is a space that the token's own spelling lacks.
const tokenSlack = 32

// appendByToken appends an event for each token that has an entry in an event's log probabilities. Together they say just what the event said.
// A token that the text does not show, such as a mark that the server has taken out, gets no text.
func appendByToken(parts []*chat.Completion, event *chat.Completion) []*chat.Completion {
	entries, said := logprobsIn(event), output(event)
	if len(entries) < 2 {
		return append(parts, event)
	}
	// Reasoning comes before the answer.
	text := said.Text()
	rest := said.Thought() + text
	for i := range entries {
		part, after := *event, len(entries)-1-i
		choice, length := chat.Choice{Delta: new(chat.Output)}, tokenEnd(rest, entries[i])
		if after == 0 {
			choice, length = chat.Choice{Delta: new(said), FinishReason: event.Choices[0].FinishReason}, len(rest)
		}
		delta, ofThought := choice.Delta, min(length, max(len(rest)-len(text), 0))
		if delta.Content = nil; length > ofThought {
			delta.Content = new(rest[ofThought:length])
		}
		delta.Reasoning, delta.ReasoningContent = rest[:min(ofThought, len(said.Reasoning))], rest[:min(ofThought, len(said.ReasoningContent))]
		choice.Logprobs, rest = &chat.Logprobs{Content: entries[i : i+1 : i+1]}, rest[length:]
		if event.Usage != nil {
			part.Usage = new(*event.Usage)
			part.Usage.CompletionTokens -= after
			part.Usage.TotalTokens -= after
		}
		part.Choices, parts = chat.List[chat.Choice]{choice}, append(parts, &part)
	}
	return parts
}

// tokenEnd returns how much of a text runs to the end of an entry's token, or 0 if the text does not begin with that token or just before it.
func tokenEnd(text string, entry jsontext.Value) int {
	var read struct {
		Token string `json:"token"`
	}
	_ = json.Unmarshal(entry, &read, jsontext.AllowInvalidUTF8(true)) // An entry of another form has no token.
	if strings.HasPrefix(text, read.Token) {
		return len(read.Token)
	}
	// White space is too common to look for, and U+FFFD stands for a part of a character.
	token := strings.TrimSpace(strings.ReplaceAll(read.Token, "\ufffd", ""))
	if at := strings.Index(text[:min(len(text), tokenSlack+len(token))], token); at >= 0 {
		return at + len(token)
	}
	return 0
}
