package builtin

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/events"
	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Model is the name that the engine lists. It answers to any name.
const Model = "blindlot-digest"

// tokenSize is how many characters of an answer count as one token, and
// tokensPerTick how many tokens a stream carries in each chunk.
const (
	tokenSize     = 4
	tokensPerTick = 4
)

type object = map[string]any

var model = object{"id": Model, "object": "model", "created": 0, "owned_by": "blindlot"}

func tokens(size int) int { return (size + tokenSize - 1) / tokenSize }

// chat answers with the digest of the last user message: its text and its photos' URLs, joined.
func (e Engine) chat(ctx context.Context, q *node.Question, a node.Answer) error {
	r, err := chat.Parse(q.Body)
	if err == nil {
		_, err = schema.Check(r) // so that an app's developer meets the refusals of a real model's node
	}
	if err != nil {
		return problem.New(problem.Rejected, "%v", err)
	}
	var question []byte
	asked, size := false, 0
	for _, m := range r.Messages {
		content := m.Content.Append(nil)
		size += len(content)
		if m.Role == chat.User {
			question, asked = content, true
		}
	}
	if !asked {
		return problem.New(problem.Rejected, `"messages" holds no message with the role "user"`)
	}
	text, err := e.digest(ctx, question)
	if err != nil {
		return err
	}
	usage := &chat.Usage{PromptTokens: tokens(size), CompletionTokens: tokens(len(text)), TotalTokens: tokens(size) + tokens(len(text))}
	answer := chat.Completion{ID: "chatcmpl-" + rand.Text(), Created: time.Now().Unix(), Model: string(cmp.Or(r.Model, Model))}
	if r.Stream {
		if !r.StreamOptions.IncludeUsage {
			usage = nil
		}
		return streamChat(a, events.NewWriter(answer), text, usage)
	}
	answer.Object, answer.Usage = "chat.completion", usage
	answer.Choices = chat.List[chat.Choice]{{Message: &chat.Output{Role: chat.Assistant, Content: &text}, FinishReason: new("stop")}}
	return reply(a, answer)
}

func streamChat(a node.Answer, w *events.Writer, text string, usage *chat.Usage) error {
	a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.StreamType}})
	role := chat.Assistant
	return a.Pull(func(dst []byte) ([]byte, bool) {
		n := min(len(text), tokenSize*tokensPerTick)
		dst = w.AppendChoice(dst, chat.Choice{Delta: &chat.Output{Role: role, Content: new(text[:n])}})
		role, text = "", text[n:]
		if text != "" {
			return dst, false
		}
		return w.AppendEnd(w.AppendChoice(dst, chat.Choice{Delta: &chat.Output{}, FinishReason: new("stop")}), usage), true
	})
}

func reply(a node.Answer, body any) error {
	a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.JSONType}})
	return a.Finish(chat.Encode(body, 0))
}
