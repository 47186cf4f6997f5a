package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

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
	pieces  *backlog
	stopped chan struct{}
	outcome error
	unread  []byte
	// waiting is when the app began to wait for more, or nil.
	waiting atomic.Pointer[time.Time]
	unwatch func() bool

	mu          sync.Mutex
	transcript  *chat.Transcript // nil unless the question is a chat's turn
	transcribed int
	over        bool
	result      error
}

// Stream asks a question, and returns as soon as its answer starts. The caller must close the Stream.
func (c *Client) Stream(ctx context.Context, q Question) (*Stream, error) {
	began := time.Now()
	a, err := c.begin(ctx, q)
	if err != nil {
		return nil, err
	}
	s := &Stream{asking: a, pieces: newBacklog(), stopped: make(chan struct{})}
	started := make(chan struct{})
	a.backlog = s.pieces
	a.answer.pass = func(content []byte) {
		if s.Receipt == nil {
			s.start()
			defer close(started)
		}
		s.pieces.put(content)
	}
	go func() {
		s.outcome = a.drive()
		s.pieces.close()
		close(s.stopped)
	}()
	select {
	case <-started:
	case <-s.stopped:
		if !a.answer.delivered {
			return nil, a.end(s.outcome, "", time.Since(began))
		}
	}
	s.unwatch = context.AfterFunc(a.ctx, func() { _ = s.end(a.ctx.Err()) })
	return s, nil
}

// start fills in what is known once the answer has begun.
func (s *Stream) start() {
	head := s.asking.answer.head()
	s.Details = s.asking.details()
	s.Status = head.Status
	s.ContentType = head.Header.Get("content-type")
	if s.asking.cleaned.chat {
		s.transcript = chat.NewTranscript(s.ContentType)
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
				return 0, err
			}
			return 0, io.EOF
		}
		s.unread = piece
		s.waiting.Store(nil)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over && s.result != nil {
		return 0, s.result
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	// Events wrap each few letters in some hundred bytes.
	if s.transcript != nil && s.transcribed < 256*draw.AnswerBytes {
		s.transcribed += n
		_, _ = s.transcript.Write(p[:n]) // It never fails.
	}
	return n, nil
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
	var text string
	if s.transcript != nil {
		text = s.transcript.Text()
	}
	var waited time.Duration
	if since := s.waiting.Load(); since != nil {
		waited = time.Since(*since)
	}
	s.result = a.end(interruption(cause), text, waited)
	return s.result
}

// interruption returns the error for an answer that ended early, after part of it had reached the app.
func interruption(cause error) error {
	if code := CodeOf(cause); cause == nil || code == Truncated || code == EmptyAnswer || code == Rejected {
		return cause
	}
	return &Error{Interrupted, causeOf(cause)}
}
