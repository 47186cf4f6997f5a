package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"syscall/js"

	"golang.org/x/sync/semaphore"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/proxy"
)

var errLeft = &blindlot.Error{Code: blindlot.Canceled, Err: errors.New("the app has left the response")}

// The worker has one thread, and a megabyte takes it a fifth of a second. Large questions that all began at once would all run out of time,
// so those over smallBody take turns: maxUnanswered bytes of them at a time, each until its response begins.
const smallBody, maxUnanswered = 64 << 10, 12 << 20

// maxUnread is how far a response may run ahead of the app. An app may open many before it reads any, and they must free their places.
const maxUnread = 8 << 20

// A server hands the app's requests to the proxy's handler. JavaScript calls its methods one at a time, in the app's order.
type server struct {
	handler http.Handler
	open    map[int]*exchange
	turns   *semaphore.Weighted
	// settled closes once every response that the app has left unread so far is on record as such.
	// A request waits for that, or it could be a retry that wins a new draw.
	settled chan struct{}
}

func newServer(handler http.Handler) *server {
	s := &server{handler: handler, open: map[int]*exchange{}, turns: semaphore.NewWeighted(maxUnanswered), settled: make(chan struct{})}
	close(s.settled)
	return s
}

// start begins a request.
func (s *server) start(id int, request js.Value) {
	var body []byte
	size := request.Get("body").Length()
	if size <= blindlot.MaxQuestion { // The handler refuses any other by its length, and memory that has grown never shrinks.
		body = goBytes(request.Get("body"))
	}
	req := &http.Request{
		Method: request.Get("method").String(), URL: &url.URL{Path: request.Get("path").String()}, ProtoMajor: 1, ProtoMinor: 1,
		Header: goFields(request.Get("headers")), Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(size),
	}
	ctx, unread, awaitCancel := proxy.Direct(context.Background())
	ctx, cancel := context.WithCancel(ctx)
	x := &exchange{
		header: http.Header{}, status: http.StatusOK, pieces: make(chan piece, 1), left: ctx.Done(),
		cancel: cancel, served: make(chan struct{}), unread: unread, awaitCancel: awaitCancel, endTurn: func() {},
	}
	s.open[id] = x
	earlier := s.settled
	go func() {
		defer close(x.served)
		if weight := int64(min(len(body), maxUnanswered)); weight > smallBody && s.turns.Acquire(ctx, weight) == nil {
			x.endTurn = sync.OnceFunc(func() { s.turns.Release(weight) })
			defer x.endTurn()
		}
		if <-earlier; ctx.Err() == nil {
			x.serve(s.handler, req.WithContext(ctx))
		}
	}()
}

// read returns the promise of a response's next Piece.
func (s *server) read(id int) js.Value {
	x := s.open[id]
	return promise(func() (any, error) {
		if x == nil {
			return nil, errLeft
		}
		select {
		case p := <-x.pieces:
			return map[string]any{"status": p.status, "headers": jsFields(p.header), "bytes": jsBytes(p.bytes), "end": p.end}, nil
		case <-x.left:
			return nil, errLeft
		}
	})
}

// end forgets a request, and cancels it unless the app has read all of its response. It returns the promise of that,
// which keeps Node.js running until the cancel has reached a gateway. A question that has failed may have one too.
func (s *server) end(id int, read bool) js.Value {
	x := s.open[id]
	delete(s.open, id)
	if x == nil {
		return js.Undefined()
	}
	earlier, settled := s.settled, make(chan struct{})
	if !read {
		s.settled = settled
	}
	return promise(func() (any, error) {
		x.cancel()
		if <-x.served; !read {
			x.unread()
			<-earlier
			close(settled)
		}
		x.awaitCancel()
		return nil, nil
	})
}

// A piece is a Piece.
type piece struct {
	status int
	header http.Header
	bytes  []byte
	end    string
}

// An exchange is the http.ResponseWriter of one request.
type exchange struct {
	header  http.Header // nil once it has left
	status  int
	written []byte

	pieces  chan piece      // holds what the app has yet to read
	left    <-chan struct{} // closed by cancel
	cancel  context.CancelFunc
	served  chan struct{}
	unread  func()
	endTurn func()

	awaitCancel func()
}

func (x *exchange) serve(handler http.Handler, req *http.Request) {
	defer func() {
		end := "whole"
		if cause := recover(); cause == any(http.ErrAbortHandler) {
			end = "cut"
		} else if cause != nil {
			panic(cause) // It may hold a lock. The package starts another worker.
		}
		_ = x.send(end) // an app that has left needs no error
	}()
	handler.ServeHTTP(x, req)
}

func (x *exchange) Header() http.Header { return x.header }

func (x *exchange) WriteHeader(status int) { x.status = status }

func (x *exchange) Write(p []byte) (int, error) {
	x.written = append(x.written, p...)
	return len(p), nil
}

// FlushError serves http.ResponseController.
func (x *exchange) FlushError() error { return x.send("more") }

func (x *exchange) send(end string) error {
	x.endTurn()
	next := piece{x.status, x.header, x.written, end}
	x.header, x.written = nil, nil
	select {
	case unread := <-x.pieces:
		if len(unread.bytes) < maxUnread {
			next.header, next.bytes = unread.header, append(unread.bytes, next.bytes...)
		} else {
			x.pieces <- unread
		}
	default:
	}
	select {
	case x.pieces <- next:
		return nil
	case <-x.left:
		return errLeft
	}
}
