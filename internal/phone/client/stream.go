package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A Stream is an answer as it arrives. Every byte read from it is authentic, but the answer is whole only once
// Read has returned io.EOF. A Stream resumes its answer through lost connections, and never starts another.
type Stream struct {
	Details
	// Status and ContentType are those of the node's HTTP response.
	Status      int
	ContentType string

	asking *asking
	// pieces closes once the run has stopped, with its error in outcome.
	pieces           *backlog
	started, stopped chan struct{}
	outcome          error
	unread           []byte
	// waiting is when the app began to wait for more, or nil.
	waiting atomic.Pointer[time.Time]
	unwatch func() bool

	hearing  hearing
	untilEOF bool

	mu     sync.Mutex
	over   bool
	result error
}

// Stream asks a question, and returns as soon as its answer starts. The caller must close the Stream.
func (c *Client) Stream(ctx context.Context, q Question) (*Stream, error) {
	began := time.Now()
	a, err := c.begin(ctx, q, true)
	if err != nil {
		return nil, err
	}
	s := &Stream{asking: a, pieces: newBacklog(), started: make(chan struct{}), stopped: make(chan struct{}), untilEOF: q.UntilEOF}
	a.stream = s
	go func() {
		s.outcome = a.pursue()
		s.pieces.close()
		close(s.stopped)
	}()
	select {
	case <-s.started:
	case <-s.stopped:
		if !a.call.Delivered() {
			return nil, a.end(s.outcome, call.Ending{Waited: time.Since(began)})
		}
	}
	s.unwatch = context.AfterFunc(a.ctx, func() { _ = s.end(a.ctx.Err()) })
	return s, nil
}

// pass takes the answer's next content from the run.
func (s *Stream) pass(content []byte) {
	if s.Receipt == nil {
		s.start()
		defer close(s.started)
	}
	s.hearing.came(len(content))
	s.pieces.put(content)
}

// start fills in what is known once the answer has begun.
func (s *Stream) start() {
	a := s.asking
	head, _ := a.call.Response()
	s.Details = a.details()
	if a.pass != nil && a.pass.queued {
		s.Advice = SpreadAdvice
	}
	s.Status = head.Status
	s.ContentType = head.Header.Get("content-type")
	s.hearing.said = a.question.Said
	s.hearing.chat = a.question.Chat
	if a.question.AnyStatus {
		s.hearing.transcript = chat.NewTranscript(s.ContentType)
	}
	if a.question.Chat {
		a.client.askings.Store(a, &s.hearing)
	}
}

// Read implements io.Reader. Any error but io.EOF is an [*Error].
func (s *Stream) Read(p []byte) (int, error) {
	for len(s.unread) == 0 && len(p) > 0 {
		s.waiting.Store(new(time.Now()))
		piece, ok := s.pieces.take()
		if !ok {
			s.unwatch()
			if err := s.end(s.outcome); err != nil {
				return 0, s.tell(err)
			}
			return 0, io.EOF
		}
		s.unread = piece
		s.waiting.Store(nil)
	}
	n, err := s.hand(p)
	if err != nil {
		return 0, s.tell(err)
	}
	return n, nil
}

// hand gives the app the next bytes, unless the question has failed.
func (s *Stream) hand(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over && s.result != nil {
		return 0, s.result
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	s.hearing.read(p[:n])
	return n, nil
}

// tell returns an error that the app is about to get. The app will then ask again, so a question
// that is on record as answered gets its seat back.
func (s *Stream) tell(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.asking; a.reopen != nil {
		a.reopen(draw.Unanswered)
		a.reopen = nil
	}
	return err
}

// Close ends the question, and frees the node if it is still answering. It may be called during a Read.
func (s *Stream) Close() error {
	s.unwatch()
	_ = s.end(context.Canceled) // Only the first ending counts.
	return nil
}

// end stops the run and records the question's end, once. It returns the error for the app.
func (s *Stream) end(cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over {
		return s.result
	}
	s.over = true
	a := s.asking
	if errors.Is(cause, context.Canceled) {
		a.cancel()
	}
	<-s.stopped
	e := call.Ending{Text: s.hearing.text()}
	since := s.waiting.Load()
	if since != nil {
		e.Waited = time.Since(*since)
	}
	if cause != nil && s.hearing.seemsWhole(a.call.Whole()) {
		// SDKs close a stream after its last event, without reading to its end.
		e.Taken = since == nil && !s.untilEOF && errors.Is(a.ctx.Err(), context.Canceled)
		e.Teased = !a.call.Whole()
	}
	s.result = a.end(call.Interruption(cause), e)
	return s.result
}
