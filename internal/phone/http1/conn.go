// Package http1 is a client for HTTP/1.1 over TLS that works on its caller's goroutine.
//
// It uses net/http to encode requests and parse responses, but not its Transport, which keeps two
// goroutines and a write buffer for each connection, and passes each request through both. It
// follows no redirect, uses no proxy and asks for no compression. Of package httptrace's hooks it
// calls those about writing a request, GotFirstResponseByte, Got100Continue and Got1xxResponse.
package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// recordSize is the most that one TLS record holds. Any socket takes that much without waiting.
	recordSize = 16 << 10
	// maxHead bounds a response's head, together with any interim responses before it.
	maxHead = 64 << 10
	// writeGrace is how long the end of a response waits to hear that its request has all left.
	writeGrace = 50 * time.Millisecond
)

var (
	errBusy     = errors.New("the connection is closed, or in use")
	errLongHead = errors.New("the response's head is too long")
	errClosed   = errors.New("the response's body is closed")
	errUpgraded = errors.New("the server switched protocols")
)

// The states of a Conn.
const (
	idle = iota
	busy
	closed
)

// A Conn is one connection. It carries one request at a time.
type Conn struct {
	socket corked
	tls    *tls.Conn
	limit  io.LimitedReader // of tls
	in     bufio.Reader     // of limit
	state  atomic.Int32
	freed  func() // if set, is called each time that the Conn is idle again
}

// Connect makes a TLS handshake with the server at addr over socket, which it takes over.
// The handshake's last bytes leave with the first request, or at Flush.
func Connect(ctx context.Context, socket net.Conn, addr string, config *tls.Config) (*Conn, error) {
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr) // without a name, the handshake fails
	c := &Conn{socket: corked{Conn: socket, holding: true}}
	c.tls = tls.Client(&c.socket, config)
	if err := c.tls.HandshakeContext(ctx); err != nil {
		_ = c.socket.flush() // an alert, perhaps
		_ = socket.Close()
		return nil, err
	}
	c.socket.holding = false
	c.limit.R = c.tls
	c.in = *bufio.NewReaderSize(&c.limit, 1<<10)
	return c, nil
}

// Flush completes the handshake of a connection that has no request to carry yet.
func (c *Conn) Flush() error { return c.socket.flush() }

// Close closes the connection at once. HTTP frames its own messages, so TLS need send no notice.
func (c *Conn) Close() error {
	if c.state.Swap(closed) == closed {
		return nil
	}
	return c.socket.Close()
}

// Idle reports whether c is open, and carries no request.
func (c *Conn) Idle() bool { return c.state.Load() == idle }

// Ready is Idle, and also looks whether the server has closed the connection meanwhile.
func (c *Conn) Ready() bool { return c.Idle() && quiet(c.socket.Conn) }

// RoundTrip implements [http.RoundTripper]. The connection is idle again once the response's body
// has been read to its end. Any failure closes it, as does the end of the request's context.
func (c *Conn) RoundTrip(req *http.Request) (*http.Response, error) {
	if !c.state.CompareAndSwap(idle, busy) {
		closeBody(req)
		return nil, errBusy
	}
	x := &exchange{conn: c, ctx: req.Context()}
	if err := context.Cause(x.ctx); err != nil {
		closeBody(req)
		_ = c.Close()
		return nil, err
	}
	x.unwatch = context.AfterFunc(x.ctx, func() { _ = c.Close() })
	// A server may answer a request that it will not read, so a long one is written on the side.
	if req.Body == nil || req.GetBody != nil && req.ContentLength <= recordSize {
		x.writeErr = c.write(req)
	} else {
		x.written = make(chan struct{})
		go x.upload(req)
	}
	resp, err := c.read(req)
	if err != nil {
		x.end(false)
		return nil, x.explain(err)
	}
	x.body, x.last, resp.Body = resp.Body, resp.Close || req.Close, x
	return resp, nil
}

func closeBody(req *http.Request) {
	if req.Body != nil {
		_ = req.Body.Close()
	}
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// write sends a request. If that fails, a read soon fails too, unless a response is waiting.
func (c *Conn) write(req *http.Request) error {
	w := writers.Get().(*bufio.Writer)
	w.Reset(struct{ io.Writer }{c.tls})
	err := req.Write(w)
	if err == nil {
		err = w.Flush()
	}
	w.Reset(nil)
	writers.Put(w)
	if err != nil && c.socket.SetReadDeadline(time.Now().Add(writeGrace)) != nil {
		_ = c.Close()
	}
	return err
}

// read returns the first response that is not an interim one.
func (c *Conn) read(req *http.Request) (*http.Response, error) {
	c.limit.N = maxHead
	if _, err := c.in.Peek(1); err != nil {
		return nil, unanswered{err}
	}
	trace := httptrace.ContextClientTrace(req.Context())
	if trace != nil && trace.GotFirstResponseByte != nil {
		trace.GotFirstResponseByte()
	}
	for {
		resp, err := http.ReadResponse(&c.in, req)
		switch {
		case c.limit.N <= 0:
			return nil, errLongHead
		case err != nil:
			return nil, err
		case resp.StatusCode == http.StatusSwitchingProtocols:
			return nil, errUpgraded
		case resp.StatusCode >= http.StatusOK:
			c.limit.N = math.MaxInt64
			return resp, nil
		case resp.StatusCode == http.StatusContinue && trace != nil && trace.Got100Continue != nil:
			trace.Got100Continue()
		}
		// As in net/http, a caller that watches interim responses decides how many it will take.
		if trace != nil && trace.Got1xxResponse != nil {
			if err := trace.Got1xxResponse(resp.StatusCode, textproto.MIMEHeader(resp.Header)); err != nil {
				return nil, err
			}
			c.limit.N = maxHead
		}
	}
}

// drained reports whether nothing has come after the response, here or inside TLS. It makes no system call.
func (c *Conn) drained() bool {
	c.socket.dry = true
	_, err := c.in.Peek(1)
	c.socket.dry = false
	return errors.Is(err, errDry)
}

// unanswered is a failure before the first byte of a response.
type unanswered struct{ err error }

func (u unanswered) Error() string { return "no response: " + u.err.Error() }
func (u unanswered) Unwrap() error { return u.err }

// An exchange is one request on a connection, and the body of its response.
type exchange struct {
	conn     *Conn
	ctx      context.Context
	unwatch  func() bool
	written  chan struct{} // closed once writeErr is set; nil if that was so from the start
	writeErr error

	body    io.Reader
	last    bool // no request may follow
	readErr error
	ended   atomic.Bool
}

func (x *exchange) upload(req *http.Request) {
	x.writeErr = x.conn.write(req)
	close(x.written)
}

// wrote waits at most that long for the request's last byte to leave, and reports how that went.
func (x *exchange) wrote(wait time.Duration) (done bool, err error) {
	if x.written == nil {
		return true, x.writeErr
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-x.written:
		return true, x.writeErr
	case <-timer.C:
		return false, nil
	}
}

// explain returns the first cause of a failure to read a response's head.
func (x *exchange) explain(err error) error {
	if cause := context.Cause(x.ctx); cause != nil {
		return cause
	}
	if _, writeErr := x.wrote(0); writeErr != nil && !errors.Is(writeErr, net.ErrClosed) {
		return unanswered{writeErr}
	}
	return err
}

func (x *exchange) Read(p []byte) (int, error) {
	if x.readErr == nil && x.ended.Load() {
		x.readErr = errClosed
	}
	if x.readErr != nil {
		return 0, x.readErr
	}
	n, err := x.body.Read(p)
	if err != nil {
		whole := err == io.EOF //nolint:errorlint // only a bare io.EOF means that the body is whole
		if cause := context.Cause(x.ctx); cause != nil && !whole {
			err = cause
		}
		x.readErr = err
		x.end(whole)
	}
	return n, err
}

// Close gives up the rest of the body, and with it the connection. It may be called during a Read.
func (x *exchange) Close() error {
	x.end(false)
	return nil
}

func (x *exchange) end(whole bool) {
	if x.ended.Swap(true) {
		return
	}
	c := x.conn
	if x.unwatch() && whole && !x.last && c.drained() {
		if done, err := x.wrote(writeGrace); done && err == nil && c.state.CompareAndSwap(busy, idle) {
			if c.freed != nil {
				c.freed()
			}
			return
		}
	}
	_ = c.Close()
}
