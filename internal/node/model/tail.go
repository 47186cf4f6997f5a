package model

import (
	"cmp"
	"context"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Where llama.cpp reads the calls, it holds back text that may begin their mark, and never sends that text if the answer ends there.
// It can name the token of each piece of text that it does send. Tokens that bring no text stay unseen, and may be the template's closing marks.

var errLostTail = problem.New(problem.Rejected, `the model server dropped the answer's last characters, which it took for the start of a call: ask again without "tools"`)

type tailKey struct{}

// watchingTail returns a context in which a stream from llama.cpp fails if its last token has come only in part.
func watchingTail(ctx context.Context) context.Context {
	return context.WithValue(ctx, tailKey{}, true)
}

// A tailWatch follows one answer.
type tailWatch struct {
	// heldAt counts the tokens up to the latest that brought output, if the server has held back its end. Otherwise it is 0.
	heldAt int
}

// check takes the token's name out of an event, whose encoding is data. A nil watch leaves the event as it is.
func (w *tailWatch) check(event *chat.Completion, data []byte) error {
	if w == nil {
		return nil
	}
	if len(event.Choices) == 0 { // The count comes after the reason.
		if w.heldAt > 0 && event.Usage != nil && event.Usage.CompletionTokens == w.heldAt+1 { // The one further token has ended the turn.
			return errLostTail
		}
		return nil
	}
	tokens, text := logprobsIn(event), output(event).Text()
	if event.Choices[0].Logprobs = nil; hasTokens(event) || finishReason(event) == "length" {
		w.heldAt = 0
	}
	if text != "" && len(tokens) > 0 && !endsAlike(tokens[len(tokens)-1], text) {
		w.heldAt = cmp.Or(usageSoFar(data), new(chat.Usage)).CompletionTokens
	}
	return nil
}

// endsAlike reports whether a text reaches the end of a token, but for white space.
func endsAlike(entry jsontext.Value, text string) bool {
	var in struct {
		Token string `json:"token"`
	}
	_ = json.Unmarshal(entry, &in, jsontext.AllowInvalidUTF8(true)) // an entry with no name shows no loss
	token := strings.TrimSpace(in.Token)
	return token == "" || strings.HasSuffix(strings.TrimSpace(text), token[len(token)-1:])
}
