package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
)

// recordSize is the most that one TLS record holds. Any socket takes that much without waiting.
const recordSize = 16 << 10

// A request is one call of RoundTrip.
type request struct {
	*http.Request
	ctx     context.Context
	options Options
	left    atomic.Bool
	// handshakes says that its connection is new. The handshake is then a sign of life, which saves the server an ack.
	handshakes atomic.Bool
	// These are the options' callbacks, or else do nothing. noteSent calls its own only once.
	dialed, heartbeat, noteSent func()
}

func newRequest(req *http.Request) *request {
	r := &request{Request: req, ctx: req.Context()}
	r.options, _ = r.ctx.Value(optionsKey{}).(Options)
	r.dialed, r.heartbeat, r.noteSent = orNothing(r.options.Dialed), orNothing(r.options.Heartbeat), sync.OnceFunc(orNothing(r.options.Sent))
	return r
}

func orNothing(f func()) func() {
	if f == nil {
		return func() {}
	}
	return f
}

var (
	errNoLength = errors.New("the request's body has no stated length")
	errRewind   = errors.New("the request's body cannot be sent again")
)

// openBody returns the body for a try. A server that refuses early data gets it again, which needs GetBody.
func (r *request) openBody() (io.ReadCloser, error) {
	switch {
	case r.ContentLength == 0:
		return http.NoBody, nil
	case !r.left.Load():
		return r.Body, nil
	case r.GetBody == nil:
		return nil, errRewind
	}
	return r.GetBody()
}

// small reports whether the request can be written at once, without waiting for its body or for the server.
func (r *request) small() bool {
	return r.ContentLength == 0 || r.GetBody != nil && r.ContentLength < recordSize
}

// AskAck has a request's server give a sign of life as soon as it has the head, for [Options.Heartbeat].
// The body does not wait for that.
func AskAck(header http.Header) { header.Set("Expect", "100-continue") }

// fields returns those that the request has on its present connection.
func (r *request) fields() http.Header {
	fields := http.Header{"User-Agent": {UserAgent}}
	for name, values := range r.Header {
		if name != "User-Agent" && (name != "Expect" || !r.handshakes.Load()) {
			fields[name] = values
		}
	}
	return fields
}

// head encodes the request's line and fields for QUIC. Request.Write would send them in a packet of their own.
func (r *request) head(out *bytes.Buffer) {
	out.WriteString(cmp.Or(r.Method, http.MethodGet) + " " + r.URL.RequestURI() + " HTTP/1.1\r\nHost: " + r.URL.Host + "\r\n")
	_ = r.fields().Write(out) // a Buffer takes everything
	if r.ContentLength > 0 || r.Method == http.MethodPost {
		out.WriteString("Content-Length: " + strconv.FormatInt(r.ContentLength, 10) + "\r\n")
	}
	out.WriteString("\r\n")
}

// A bodyError is a failure of the caller's own body, which no response will follow.
type bodyError struct{ error }

func (e bodyError) Unwrap() error { return e.error }

type scratch struct {
	out   bytes.Buffer
	piece [recordSize - 512]byte // leaves room in a record for a head
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// write sends the request, and each piece of its body as soon as that has been read. whole is called before the last write.
func (r *request) write(w io.Writer, content io.Reader, whole func()) error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.out.Reset()
	r.head(&s.out)
	for left := r.ContentLength; left > 0; {
		// A head waits to share a packet with its body only if that is in memory.
		if left < r.ContentLength || r.GetBody == nil {
			if _, err := s.out.WriteTo(w); err != nil {
				return err
			}
		}
		n, err := content.Read(s.piece[:])
		switch left -= int64(n); {
		case err != nil && !errors.Is(err, io.EOF):
			return bodyError{err}
		case left < 0 || left > 0 && err != nil:
			return bodyError{fmt.Errorf("the request's body does not have its stated %d bytes", r.ContentLength)}
		}
		s.out.Write(s.piece[:n])
	}
	whole()
	_, err := s.out.WriteTo(w)
	return err
}
