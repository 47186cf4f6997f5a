// Package builtin is the engine that a node runs when it fronts no model. It
// answers with the end of a SHA-256 chain that starts at the question, so anyone
// can check an answer. It speaks the OpenAI chat API too.
package builtin

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An Engine hashes each question Rounds times over.
type Engine struct{ Rounds int }

// Answer implements node.Engine.
func (e Engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	path, _, _ := strings.Cut(q.Path, "?")
	switch q.Method + " " + path {
	case "POST /v1/ask":
		digest, err := e.digest(ctx, q.Body)
		if err != nil {
			return err
		}
		a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {"text/plain"}})
		return a.Finish([]byte(digest))
	case "POST /v1/chat/completions":
		return e.chat(ctx, q, a)
	case "POST /v1/embeddings":
		return embed(q.Body, a)
	case "GET /v1/models":
		return reply(a, object{"object": "list", "data": []object{model}})
	case "GET /v1/models/" + Model:
		return reply(a, model)
	}
	return problem.New(problem.NotFound, "the built-in engine serves /v1/ask, /v1/chat/completions, /v1/embeddings and /v1/models")
}

// digest returns h[Rounds] in hex, where h[0] = SHA-256(question) and
// h[i+1] = SHA-256(h[i]).
func (e Engine) digest(ctx context.Context, question []byte) (string, error) {
	h := sha256.Sum256(question)
	for i := range e.Rounds {
		if i%4096 == 0 && ctx.Err() != nil {
			return "", ctx.Err()
		}
		h = sha256.Sum256(h[:])
	}
	return hex.EncodeToString(h[:]), nil
}
