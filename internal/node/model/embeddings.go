package model

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A server shows no progress on a request for embeddings until all are done, and does not drop one that is given up.
// So texts go to it in pieces, of at most so many and so large, or else of one text.
const pieceTexts, pieceSize = 32, 4 << 10

// vectors are the answer to a request for embeddings.
type vectors struct {
	Object string   `json:"object"`
	Data   []vector `json:"data"`
	Model  string   `json:"model"`
	Usage  struct {
		PromptTokens int `json:"prompt_tokens"`
		TotalTokens  int `json:"total_tokens"`
	} `json:"usage"`
}

type vector struct {
	Object    string         `json:"object"`
	Index     int            `json:"index"`
	Embedding jsontext.Value `json:"embedding"`
}

// keepTextsApart has the node send one text at a time to a llama.cpp that could otherwise get them wrong. With a decoder in several slots,
// that server cuts the texts that it has at once to equal lengths, and pools only the last part of each. Only pooling by the last token survives that.
// The server does not say which pooling a model's file names.
func (e *Engine) keepTextsApart(ctx context.Context, config *launch.Model) error {
	if !embeds(config.Args) && !e.tester.serves[vectorMedium] || e.spare.slots == 1 || config.Option("--pooling") == "last" {
		return nil
	}
	if err := e.server.overwriteSlot(ctx, 0); errors.Is(err, errEncoder) {
		return nil // which reads each text whole
	} else if err != nil && !declined(err) {
		return err
	}
	e.server.textTurn = make(chan struct{}, 1)
	e.tester.server.textTurn = e.server.textTurn
	return nil
}

// textsAtOnce is how many texts a call of embed may have.
func (s *server) textsAtOnce() int {
	if s.textTurn != nil {
		return 1
	}
	return pieceTexts
}

// embed returns a vector for each text, in their order.
func (s *server) embed(ctx context.Context, r *chat.Embeddings) (*vectors, error) {
	if s.textTurn != nil {
		select {
		case s.textTurn <- struct{}{}:
		case <-time.After(s.stall):
			return nil, faultStalled
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		// A text that is given up keeps its turn until the server has let go of it.
		var open sync.WaitGroup
		ctx = lingerIn(ctx, &open)
		defer func() {
			go func() {
				open.Wait()
				<-s.textTurn
			}()
		}()
	}
	salted := struct {
		*chat.Embeddings
		CacheSalt string `json:"cache_salt"` // as for a chat
	}{r, rand.Text()}
	answer := new(vectors)
	if err := s.fetch(ctx, chat.EmbeddingsPath, chat.Encode(salted, 0), answer); err != nil {
		return nil, err
	}
	if len(answer.Data) != len(r.Input) {
		return nil, faultError
	}
	slices.SortStableFunc(answer.Data, func(a, b vector) int { return cmp.Compare(a.Index, b.Index) })
	s.steps.Add(1)
	return answer, nil
}

func (e *Engine) embeddingsJob(q *node.Question, a node.Answer) (*job, error) {
	r, err := chat.ParseEmbeddings(q.Body)
	if err != nil {
		return nil, err
	}
	for i, text := range r.Input {
		switch {
		case e.contextTokens > 0 && utf8.RuneCountInString(text) > e.contextTokens*charactersPerToken:
			return refusedJob(errContextExceeded), nil
		case e.dialect.llama != nil && hasLongRun(text):
			return nil, errLongRun(fmt.Sprintf("input[%d]", i))
		}
		r.Input[i] = e.dialect.escaper.text(text)
	}
	// The guard lets one piece run at a time, and only between chats. With a slot, those that wait for it would keep chats out.
	if e.guard != nil {
		if err := q.StepAside(); err != nil {
			return nil, err
		}
	}
	j, all := &job{shape: shape{medium: vectorMedium}}, &embedded{request: r, reserve: func(size int) error { return reserve(q, size) }}
	// A second try goes on where the first has failed.
	j.try = func(ctx context.Context) error {
		for len(all.numbers) < len(r.Input) {
			err := e.guard.alone(ctx, j.number, func(ctx context.Context) error {
				for texts := range slices.Chunk(nextPiece(r.Input[len(all.numbers):]), e.server.textsAtOnce()) {
					// The node does the encoding, since a server may pass over that field.
					got, err := e.server.embed(ctx, &chat.Embeddings{Model: e.name(r.Model), Dimensions: r.Dimensions, EncodingFormat: "float", Input: texts})
					if err == nil {
						err = all.add(got)
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
		e.progressed(j)
		a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.JSONType}})
		return all.writeTo(a)
	}
	return j, nil
}

func nextPiece(texts chat.Inputs) chat.Inputs {
	size := 0
	for i, text := range texts {
		size += len(text)
		if i == pieceTexts || i > 0 && size > pieceSize {
			return texts[:i]
		}
	}
	return texts
}

// embedded holds the vectors that have come for a request. They take a third of what their JSON does, so that is made only as it is sent.
type embedded struct {
	request *chat.Embeddings
	reserve func(size int) error
	numbers [][]float32
	// head is the answer without its vectors.
	head vectors
	// size is that of the vectors' JSON.
	size int
}

func (e *embedded) add(piece *vectors) error {
	const framing, numberSize = 64, 4
	for _, v := range piece.Data {
		var numbers []float32
		// llama.cpp writes null for what is not a number, which would be read as 0.
		if bytes.Contains(v.Embedding, []byte("null")) || json.Unmarshal(v.Embedding, &numbers) != nil || len(numbers) == 0 {
			return faultError
		}
		// Only a model that was trained for it has shorter vectors, so the node does not cut them.
		if asked := e.request.Dimensions; asked != 0 && asked != len(numbers) {
			return problem.New(problem.Rejected, `this model's vectors have %d "dimensions", and its server makes no others`, len(numbers))
		}
		// The first vector shows what all will take, so a request that has no room learns that before most of its work.
		if len(e.numbers) == 0 {
			if err := e.reserve(min(len(e.request.Input)*len(numbers)*numberSize, maxWhole)); err != nil {
				return err
			}
		}
		e.numbers, e.size = append(e.numbers, slices.Clone(numbers)), e.size+framing+len(e.spell(numbers))
		if e.size > maxWhole {
			return problem.New(problem.Rejected, "the vectors would take over %d MiB: send fewer texts, or ask for base64", maxWhole>>20)
		}
	}
	e.head.Object, e.head.Model = "list", piece.Model
	e.head.Usage.PromptTokens += piece.Usage.PromptTokens
	e.head.Usage.TotalTokens += piece.Usage.TotalTokens
	return nil
}

// spell returns a vector as the app wants it.
func (e *embedded) spell(numbers []float32) jsontext.Value {
	if e.request.EncodingFormat == "base64" {
		packed, _ := binary.Append(nil, binary.LittleEndian, numbers) // floats always encode
		return chat.Encode(packed, 0)
	}
	return chat.Encode(numbers, 0)
}

func (e *embedded) writeTo(a node.Answer) error {
	const writeSize, list = 256 << 10, `"data":[`
	before, after, _ := bytes.Cut(chat.Encode(e.head, 0), []byte(list))
	out := slices.Concat(before, []byte(list))
	for i, numbers := range e.numbers {
		if len(out) >= writeSize {
			if _, err := a.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
		if i > 0 {
			out = append(out, ',')
		}
		out = append(out, chat.Encode(vector{Object: "embedding", Index: i, Embedding: e.spell(numbers)}, 0)...)
	}
	return a.Finish(append(out, after...))
}
