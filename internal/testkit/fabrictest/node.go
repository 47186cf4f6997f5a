package fabrictest

import (
	"context"
	"errors"
	"net/http"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Question is what a node can see.
type Question struct {
	Seat uint32
	Head bhttp.Request
	Body []byte
	Chat [32]byte
	// Reply is the head of the answer, which an engine may change before its first write.
	Reply bhttp.Response

	last bool
}

// A Writer gives the node more of an answer. The first piece leaves at once, and the rest at the node's pace.
type Writer func(content string) error

// An Engine answers a question by calling write.
type Engine = func(ctx context.Context, q *Question, write Writer) error

// AtOnce is for an engine that writes only once. Its answer then leaves whole, and its end does not wait for the node's pace.
func AtOnce(e Engine) Engine {
	return func(ctx context.Context, q *Question, write Writer) error {
		q.last = true
		return e(ctx, q, write)
	}
}

// Echo answers at once with the question.
func Echo(_ context.Context, q *Question, write Writer) error {
	q.last = true
	return write(string(q.Body))
}

// answer is the nodes' engine.
func (f *Fabric) answer(ctx context.Context, seat attest.Seat, asked *node.Question, a node.Answer) error {
	q := &Question{
		Seat: uint32(seat), Head: bhttp.Request{Method: asked.Method, Path: asked.Path, Header: node.FieldsOf(asked.Header)},
		Body: append([]byte{}, asked.Body...), Chat: asked.Chat, Reply: bhttp.Response{Status: http.StatusOK},
	}
	writeHead := func() {
		header := http.Header{}
		for _, field := range q.Reply.Header {
			header.Add(field.Name, field.Value)
		}
		a.WriteHeader(q.Reply.Status, header)
	}
	err := f.Engine(ctx, q, func(content string) error {
		writeHead()
		if q.last {
			return a.Finish([]byte(content))
		}
		_, err := a.Write([]byte(content))
		return err
	})
	writeHead()
	if _, sealed := errors.AsType[problem.Code](err); err != nil && !sealed && ctx.Err() == nil {
		f.Node(seat).Restart()
	}
	return err
}
