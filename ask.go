package blindlot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/phone/scrub"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
)

const (
	// MaxQuestion is the size of the largest question.
	MaxQuestion = envelope.MaxQuestion
	// MaxAnswer is the size of the largest answer that Ask will hold. A Stream has no limit.
	MaxAnswer = 64 << 20

	chatPath = "/v1/chat/completions"
)

// A Checkpoint names one state of the public log.
type Checkpoint struct {
	Size uint64 `json:"size"`
	Root string `json:"root"` // in base64, as in the log's own checkpoints
}

// Details say where a question went, and what the client had verified when it sealed it.
type Details struct {
	Seat        uint32     `json:"seat"`
	LiveSeats   int        `json:"live_seats"`  // how many the seat was drawn from
	Measurement string     `json:"measurement"` // of the seat's software, in hex
	Checkpoint  Checkpoint `json:"checkpoint"`
	Draws       int        `json:"draws"`    // seats that this call held, the first included
	Attempts    int        `json:"attempts"` // times that this call sent the question
	// Receipt lets anyone check the seat, the measurement and the checkpoint offline.
	Receipt *Receipt `json:"-"`
}

// An Answer is a whole, authenticated answer.
type Answer struct {
	Body []byte
	Details
}

// Ask sends a question and returns the whole answer.
//
// It tries again, as the rules of the draw allow, until ctx's deadline, or for 30 seconds if there is none.
// After an error, asking again in the same words is safe: it shows the question to no new node for free.
func (c *Client) Ask(ctx context.Context, question []byte) (*Answer, error) {
	var body bytes.Buffer
	q, err := c.begin(ctx, innerRequest(exchange.AskPath), question)
	if err != nil {
		return nil, err
	}
	// Nothing reaches the app until the answer is whole, so a broken one can be dropped and asked for again.
	a, err := q.run(func(a *attempt) error {
		if err := a.failure(); err != nil {
			return err
		}
		body.Reset()
		if _, err := body.ReadFrom(io.LimitReader(a, MaxAnswer+1)); err != nil {
			return err
		}
		if body.Len() > MaxAnswer {
			return errorf(TooLarge, "the answer is over %d bytes, so it must be streamed", MaxAnswer)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	a.end(nil)
	return &Answer{body.Bytes(), q.details(a)}, q.end(nil)
}

// Stream is like Ask, but returns as soon as the answer starts. The caller must close the Stream.
func (c *Client) Stream(ctx context.Context, question []byte) (*Stream, error) {
	return c.stream(ctx, innerRequest(exchange.AskPath), question, (*attempt).failure)
}

func (c *Client) stream(ctx context.Context, head *bhttp.Request, body []byte, check func(*attempt) error) (*Stream, error) {
	q, err := c.begin(ctx, head, body)
	if err != nil {
		return nil, err
	}
	a, err := q.run(func(a *attempt) error {
		if err := check(a); err != nil {
			return err
		}
		return a.awaitContent()
	})
	if err != nil {
		return nil, err
	}
	q.waiting.rest()
	s := &Stream{Details: q.details(a), question: q, attempt: a}
	s.unwatch = context.AfterFunc(q.ctx, func() { _ = s.end(&Error{Interrupted, q.ctx.Err()}) })
	return s, nil
}

// A Stream is an answer as it arrives. Every byte read from it is authentic,
// but the answer is whole only once Read has returned io.EOF. A Stream never retries.
type Stream struct {
	Details
	question *question
	attempt  *attempt
	unwatch  func() bool
}

// Read implements io.Reader. Any error but io.EOF is an [*Error].
func (s *Stream) Read(p []byte) (int, error) {
	if ended, err := s.question.ended(); ended && err != nil {
		return 0, err
	}
	n, err := s.attempt.Read(p)
	if err == nil {
		return n, nil
	}
	s.unwatch()
	if err == io.EOF { //nolint:errorlint // only a bare io.EOF means that the answer is whole
		if err := s.end(s.attempt.failure()); s.attempt.failure() == nil && err != nil {
			return n, err // it was cancelled first
		}
		return n, io.EOF
	}
	return n, s.end(&Error{Interrupted, faultOf(err).err.Err})
}

// Close ends the question, and frees the node if it is still answering. It may be called during a Read.
func (s *Stream) Close() error {
	s.unwatch()
	_ = s.end(&Error{Canceled, context.Canceled}) // only the first ending counts
	return nil
}

func (s *Stream) end(cause error) error {
	s.attempt.end(cause)
	return s.question.end(cause)
}

// RoundTrip implements [http.RoundTripper] for an SDK of the OpenAI chat API, whatever its base URL.
//
// Only the body of a POST to a path that ends in /chat/completions is sent. Headers are not, nor fields
// that identify the user. A remote image URL is refused. The response's Body is a [*Stream].
func (c *Client) RoundTrip(req *http.Request) (*http.Response, error) {
	body, err := chatBody(req)
	if err != nil {
		return nil, err
	}
	head := innerRequest(chatPath, bhttp.Field{Name: "content-type", Value: "application/json"})
	s, err := c.stream(req.Context(), head, body, func(*attempt) error { return nil })
	if err != nil {
		return nil, err
	}
	status := s.attempt.head.Status
	return &http.Response{
		Status:        strconv.Itoa(status) + " " + http.StatusText(status),
		StatusCode:    status,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        http.Header{"Content-Type": {s.attempt.head.Header.Get("content-type")}}, // a node may set no cookie or redirect
		Body:          s,
		ContentLength: -1,
		Request:       req,
	}, nil
}

func chatBody(req *http.Request) ([]byte, error) {
	if req.Body != nil {
		defer req.Body.Close()
	}
	if req.Method != http.MethodPost || !strings.HasSuffix(req.URL.Path, "/chat/completions") || req.Body == nil {
		return nil, errorf(Rejected, "only a POST with a body to %s can be sent", chatPath)
	}
	if req.ContentLength > MaxQuestion {
		return nil, errTooLarge
	}
	read, err := readAll(io.LimitReader(req.Body, MaxQuestion+1), req.ContentLength)
	if err != nil {
		return nil, errorf(Rejected, "reading the request: %w", err)
	}
	if len(read) > MaxQuestion {
		return nil, errTooLarge
	}
	body, err := scrub.Chat(read)
	if err != nil {
		return nil, &Error{Rejected, err}
	}
	return body, nil
}

var errTooLarge = &Error{TooLarge, errors.New("the question is over the limit")}

func innerRequest(path string, header ...bhttp.Field) *bhttp.Request {
	return &bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: path, Header: header}
}
