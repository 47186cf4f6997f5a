package hop

import (
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// ServeHTTP takes an encapsulated request from net/http.
func (accept Acceptor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	mode, refusal := RequestMode(r)
	if refusal != nil {
		Refuse(w, refusal)
		return
	}
	rc := http.NewResponseController(w)
	_ = rc.EnableFullDuplex() // both HTTP versions support it
	s := &httpStream{ready: make(chan struct{}, 1)}
	to := accept(s, mode, r.ContentLength)
	upload := &Upload{Body: r.Body, To: to, SetDeadline: rc.SetReadDeadline}
	defer s.upload(upload)()

	for started := false; ; started = true {
		select {
		case <-s.ready:
		case <-r.Context().Done():
			to.Closed(nil, ErrGone)
			panic(http.ErrAbortHandler)
		}
		out := s.take()
		// In full duplex, net/http keeps a connection whose body it failed to read, and
		// would take the rest of that body for the next request.
		if !started && r.ProtoMajor == 1 && !upload.whole.Load() {
			w.Header().Set("Connection", "close")
		}
		switch {
		case out.cause != nil && !started && out.data == nil:
			Refuse(w, out.cause)
			return
		case !started:
			w.Header().Set("Content-Type", mode.ResponseType())
			if mode == outer.Chunked {
				w.Header().Set(outer.IncrementalField, outer.Incremental)
			}
		}
		if out.data != nil && write(w, rc, out) != nil {
			to.Closed(nil, ErrGone)
			panic(http.ErrAbortHandler)
		}
		switch {
		case out.cause != nil:
			panic(http.ErrAbortHandler)
		case out.last:
			return
		case out.congested:
			to.Drained(nil)
		}
	}
}

func write(w http.ResponseWriter, rc *http.ResponseController, out output) error {
	defer out.data.Free()
	// A small write fits in the buffers on its way, and a deadline costs HTTP/2 a
	// trip to the connection's goroutine.
	if len(out.data.B) > 4<<10 {
		if err := rc.SetWriteDeadline(time.Now().Add(StallTime)); err != nil {
			return err
		}
		defer rc.SetWriteDeadline(time.Time{}) //nolint:errcheck // the next write reports it
	}
	if _, err := w.Write(out.data.B); err != nil || out.last {
		return err
	}
	return rc.Flush()
}

// maxQueued is how much may wait for the handler before its stream is congested.
const maxQueued = 64 << 10

// An httpStream is the link.Stream of a request that a handler serves.
type httpStream struct {
	Gate
	ready chan struct{} // holds a value when out has news

	mu    sync.Mutex
	out   output
	ended bool
}

// output is what the handler has yet to act on.
type output struct {
	data      *link.Buffer
	last      bool
	congested bool
	cause     *problem.Error
}

// upload reads the request, on another goroutine if there is much of it, and
// returns a function that waits for that to stop.
func (s *httpStream) upload(u *Upload) (stop func()) {
	next := func() (more bool) {
		last, failure := u.Next(nil)
		if failure != nil {
			s.Reset(nil, failure)
		} else if last {
			_ = u.SetDeadline(time.Time{}) // fails only if the connection has gone
		}
		return !last && failure == nil
	}
	if !next() {
		return func() {}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for more := true; more; {
			more = s.Wait(nil) && next()
		}
	}()
	return func() {
		if s.End(); u.whole.Load() {
			<-done // a deadline now would fail the connection's next request
			return
		}
		_ = u.SetDeadline(time.Now()) // as above
		<-done
		_ = u.SetDeadline(time.Now().Add(DiscardTime))
	}
}

func (s *httpStream) Send(_ *link.Batch, p []byte, last bool) (congested bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended {
		return false
	}
	if s.out.data == nil {
		s.out.data = link.GetBuffer(len(p))
	}
	s.out.data.B = append(s.out.data.B, p...)
	s.out.last, s.ended = last, last
	if !last && !s.out.congested && len(s.out.data.B) >= maxQueued {
		s.out.congested, congested = true, true
	}
	s.poke()
	return congested
}

func (s *httpStream) Reset(_ *link.Batch, cause *problem.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ended {
		s.out.cause, s.ended = cause, true
		s.poke()
	}
}

func (s *httpStream) poke() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *httpStream) take() (out output) {
	s.mu.Lock()
	defer s.mu.Unlock()
	out, s.out = s.out, output{}
	return out
}
