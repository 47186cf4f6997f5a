package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"sync/atomic"
)

// maxHead bounds a response's head.
const maxHead = 64 << 10

var (
	errLongHead   = errors.New("the response's head is too long")
	errBodyClosed = errors.New("the response's body is closed")
	errUpgraded   = errors.New("the server switched protocols")
)

// A channel carries one request and its response. It is a QUIC stream.
type channel interface {
	io.ReadWriter
	// endRequest says that nothing more will be written.
	endRequest()
	// release ends the channel, and any Write or wait. It is called once.
	release(outcome)
}

// An outcome is how an exchange ended.
type outcome int

const (
	broken  outcome = iota
	whole           // both messages went through
	closing         // the same, but the server takes no more requests on this connection
)

// readResponse returns the first HTTP/1.1 response that is not an interim one. Each of those is a heartbeat.
func (r *request) readResponse(from io.Reader) (*http.Response, error) {
	limit := &io.LimitedReader{R: from, N: maxHead}
	in := bufio.NewReaderSize(limit, 1<<10)
	if _, err := in.Peek(1); err != nil {
		return nil, unanswered{err}
	}
	for {
		resp, err := http.ReadResponse(in, r.Request)
		switch {
		case limit.N <= 0:
			return nil, errLongHead
		case err != nil:
			return nil, err
		case resp.StatusCode == http.StatusSwitchingProtocols:
			return nil, errUpgraded
		case resp.StatusCode >= http.StatusOK:
			limit.N = math.MaxInt64
			resp.Header.Del(pushedField)
			return resp, nil
		case r.options.Heartbeat != nil:
			// As in net/http, a caller that watches interim responses decides how many it will take.
			r.heartbeat()
			limit.N = maxHead
		}
	}
}

// unanswered is a failure before the first byte of a response.
type unanswered struct{ err error }

func (u unanswered) Error() string { return "no response: " + u.err.Error() }
func (u unanswered) Unwrap() error { return u.err }

// An exchange is one try of a request, and the body of its response.
type exchange struct {
	request *request
	channel channel
	content io.ReadCloser
	unwatch func() bool
	written atomic.Bool // all of the request has been given to the channel, or is being
	bodyErr atomic.Pointer[bodyError]
	ended   atomic.Bool

	response io.Reader
	outcome  outcome // if the response is read to its end
	readErr  error
}

// exchange sends r over ch, which it takes over, and returns when the response's head has come.
// It is given up when ctx ends, which is r's own or ends sooner.
func (r *request) exchange(ctx context.Context, ch channel) (*http.Response, error) {
	content, err := r.openBody()
	if err != nil {
		ch.endRequest()
		ch.release(broken)
		return nil, err
	}
	x := &exchange{request: r, channel: ch, content: content}
	x.watch(ctx)
	r.left.Store(true)
	// A server may answer a request that it will not read, so a long one is written on the side.
	if r.small() {
		x.write()
	} else {
		go x.write()
	}
	r.noteSent()
	return x.receive()
}

func (x *exchange) watch(ctx context.Context) {
	x.unwatch = context.AfterFunc(ctx, func() { x.end(broken) })
}

// write sends the request. If the channel fails, a read soon fails too, unless a response is waiting.
func (x *exchange) write() {
	err := x.request.write(x.channel, x.content, func() { x.written.Store(true) })
	if failure, ok := errors.AsType[bodyError](err); ok {
		x.bodyErr.Store(&failure)
		x.end(broken)
	}
	x.channel.endRequest()
}

func (x *exchange) receive() (*http.Response, error) {
	resp, err := x.request.readResponse(x.channel)
	if err != nil {
		return nil, x.fail(err)
	}
	x.outcome = whole
	if resp.Close || x.request.Close {
		x.outcome = closing
	}
	if resp.Body == http.NoBody {
		x.finish()
		return resp, nil
	}
	x.response = resp.Body
	resp.Body = x
	return resp, nil
}

// fail ends the exchange, and returns the first cause of err.
func (x *exchange) fail(err error) error {
	x.unwatch()
	x.end(broken)
	if cause := context.Cause(x.request.ctx); cause != nil {
		return cause
	}
	if failure := x.bodyErr.Load(); failure != nil {
		return failure.error
	}
	return err
}

func (x *exchange) finish() {
	x.unwatch()
	if x.written.Load() {
		x.end(x.outcome)
	} else {
		x.end(broken)
	}
}

func (x *exchange) end(outcome outcome) {
	if x.ended.Swap(true) {
		return
	}
	x.channel.release(outcome)
	_ = x.content.Close()
}

func (x *exchange) Read(p []byte) (int, error) {
	if x.readErr == nil && x.ended.Load() {
		x.readErr = x.fail(errBodyClosed)
	}
	if x.readErr != nil {
		return 0, x.readErr
	}
	n, err := x.response.Read(p)
	if err == io.EOF { //nolint:errorlint // only a bare io.EOF means that the body is whole
		x.finish()
	} else if err != nil {
		err = x.fail(err)
	}
	x.readErr = err
	return n, err
}

// Close gives up the rest of the body, and over TCP the connection. It may be called during a Read.
func (x *exchange) Close() error {
	x.unwatch()
	x.end(broken)
	return nil
}
