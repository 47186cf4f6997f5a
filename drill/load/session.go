package load

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/load/line"
)

// A session is one use of a phone: a question with its Prepare, a refresh, or a refill of tokens.
// It travels in the context of the client's calls, which is how the transport and the hooks find it.
//
// A session that needs a new connection makes its own and holds it to the end. Any other borrows
// a kept one, and gives it back while its user types.
type session struct {
	phone  *phone
	pool   *line.Pool
	fresh  bool
	asking *asking // if it is a question

	received atomic.Int64 // bytes in the bodies of replies

	mu         sync.Mutex
	busy, held []*line.Line
	asked      bool // the user has stopped typing
	over, gone bool
}

type sessionKey struct{}

func (s *session) context() context.Context {
	return context.WithValue(context.Background(), sessionKey{}, s)
}

func sessionOf(ctx context.Context) *session {
	s, _ := ctx.Value(sessionKey{}).(*session)
	return s
}

// sessionTransport sends each request on a line of its context's session.
type sessionTransport struct{}

func (sessionTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	s := sessionOf(req.Context())
	if s == nil {
		return nil, errors.New("the request's context does not come from a simulated phone's call")
	}
	if s.asking != nil {
		return s.asking.roundTrip(req)
	}
	return s.send(req, nil)
}

var errGone = errors.New("the phone has vanished")

// send makes one request. If before is set, it is shown the line first.
func (s *session) send(req *http.Request, before func(*line.Line)) (*http.Response, error) {
	l, err := s.take(req.Context(), req.URL.Host)
	if err != nil {
		if req.Body != nil {
			_ = req.Body.Close()
		}
		return nil, err
	}
	if before != nil {
		before(l)
	}
	sent := time.Now()
	resp, err := l.RoundTrip(req)
	if err != nil {
		_ = l.Close()
		s.release(l)
		return nil, err
	}
	if s.asking != nil && req.Method == http.MethodGet {
		s.asking.noteView(time.Since(sent))
	}
	resp.Body = &replyBody{ReadCloser: resp.Body, session: s, line: l}
	return resp, nil
}

func (s *session) take(ctx context.Context, host string) (l *line.Line, err error) {
	s.mu.Lock()
	if i := slices.IndexFunc(s.held, func(l *line.Line) bool { return l.Host == host && l.Idle() }); i >= 0 {
		l = s.held[i]
		s.held = slices.Delete(s.held, i, i+1)
	}
	s.mu.Unlock()
	if l != nil && !l.Ready() {
		_ = l.Close()
		s.giveUp(l)
		l = nil
	}
	switch {
	case l != nil:
	case s.fresh:
		l, err = s.pool.Dial(ctx, host)
	default:
		l, err = s.pool.Take(ctx, host)
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone {
		l.Donate()
		return nil, errGone
	}
	s.busy = append(s.busy, l)
	return l, nil
}

func (s *session) release(l *line.Line) {
	s.mu.Lock()
	s.busy = slices.DeleteFunc(s.busy, func(b *line.Line) bool { return b == l })
	hold := !s.over && (s.fresh || s.asked)
	if hold {
		s.held = append(s.held, l)
	}
	s.mu.Unlock()
	if !hold {
		s.giveUp(l)
	}
}

func (s *session) giveUp(l *line.Line) {
	if s.fresh {
		l.Donate()
	} else {
		l.Return()
	}
}

// cut makes the phone vanish from the network.
func (s *session) cut(silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gone = true
	for _, l := range slices.Concat(s.busy, s.held) {
		l.Cut(silent)
	}
}

// end lets go of the session's own lines.
func (s *session) end() {
	s.mu.Lock()
	held := s.held
	s.held, s.over = nil, true
	s.mu.Unlock()
	for _, l := range held {
		s.giveUp(l)
	}
}

// A replyBody frees its line when it ends.
type replyBody struct {
	io.ReadCloser
	session *session
	line    *line.Line
	freed   atomic.Bool
}

func (b *replyBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.session.received.Add(int64(n)); err != nil {
		b.free()
	}
	return n, err
}

func (b *replyBody) Close() error {
	defer b.free()
	return b.ReadCloser.Close()
}

func (b *replyBody) free() {
	if !b.freed.Swap(true) {
		b.session.release(b.line)
	}
}
