// Package model is the engine that fronts a local OpenAI-compatible model
// server, such as vLLM or llama.cpp, which the platform has measured and launched.
//
// The server is reached only through a Unix socket. It gets a question's body and
// nothing else that a phone sent, and only at the paths that run inference: such
// servers also have paths that show other users' prompts or load other weights.
package model

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An Engine forwards questions to a model server.
type Engine struct{ transport *http.Transport }

// errServer stands for every failure of the server, whose words might quote a question.
var errServer = errors.New("the model server failed")

// Connect waits until the server at socket lists its models, which may be
// minutes after its launch.
func Connect(ctx context.Context, socket string, slots int) (*Engine, error) {
	e := &Engine{&http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", socket)
		},
		DisableCompression:  true,
		MaxIdleConnsPerHost: slots,
		// Shorter than the servers' own limit, so that none closes a connection in use.
		IdleConnTimeout: 2 * time.Second,
	}}
	for {
		if resp, err := e.send(ctx, http.MethodGet, "/v1/models", nil); err == nil {
			resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				return e, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// uncached returns a copy of a request that shares no prompt cache with any other. These servers share one by
// default, and report how much of a prompt they found there, so a phone could read another's question a token at a time.
// llama.cpp heeds the first field and vLLM the second. Each ignores the other.
//
// It is a copy because the transport may still be sending after Answer returns, when the question's memory is reused.
func uncached(body []byte) []byte {
	fields, isObject := bytes.CutPrefix(bytes.TrimLeft(body, jsonSpace), []byte("{"))
	if !isObject || bytes.HasPrefix(bytes.TrimLeft(fields, jsonSpace), []byte("}")) {
		return bytes.Clone(body) // it holds no prompt
	}
	return slices.Concat([]byte(`{"cache_prompt":false,"cache_salt":"`+rand.Text()+`",`), fields)
}

const jsonSpace = " \t\r\n"

func (e *Engine) send(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, bytes.NewReader(uncached(body)))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	return e.transport.RoundTrip(req)
}

// Answer implements node.Engine. When the phone goes, the connection closes,
// which is how these servers are told to stop work.
func (e *Engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	switch q.Method + " " + q.Path {
	case "POST /v1/ask":
		return e.ask(ctx, q.Body, a)
	case "POST /v1/chat/completions", "POST /v1/completions", "POST /v1/embeddings", "GET /v1/models":
	default:
		return problem.New(problem.NotFound, "this node serves /v1/ask, /v1/chat/completions, /v1/completions, /v1/embeddings and /v1/models")
	}
	if err := checkRequest(q.Body); err != nil {
		return err
	}
	resp, err := e.send(ctx, q.Method, q.Path, q.Body)
	if err != nil {
		return failure(ctx)
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusInternalServerError {
		return errServer
	}
	a.WriteHeader(resp.StatusCode, http.Header{"Content-Type": {resp.Header.Get("Content-Type")}})
	if _, err := io.Copy(a, resp.Body); err != nil {
		return failure(ctx)
	}
	return nil
}

func failure(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errServer
}
