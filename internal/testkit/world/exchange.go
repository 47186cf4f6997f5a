package world

import (
	"bytes"
	"math"
	"sync"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An Exchange is one request that has reached a Tap. The Tap ends it with Pass, Reply, Reset or Cut, or leaves it hanging.
type Exchange struct {
	// From is the relay or the gateway that sent it.
	From *Server

	tap    *tap
	link   *caller
	caller link.Stream
	ended  chan struct{}
	end    func()

	mu      sync.Mutex
	changed sync.Cond
	request []byte
	whole   bool
	over    bool           // ended is closed
	server  link.Stream    // nil until Pass
	left    *problem.Error // why the caller reset the stream, if it has
}

func newExchange(t *tap, l *caller, from *Server, s link.Stream) *Exchange {
	e := &Exchange{From: from, tap: t, link: l, caller: s, ended: make(chan struct{})}
	e.end = sync.OnceFunc(func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.over = true
		e.changed.Broadcast()
		close(e.ended)
	})
	e.changed.L = &e.mu
	return e
}

// Whole is the length that makes Request wait for all of it.
const Whole = math.MaxInt

// Request waits for the request's first n bytes, or its end, and returns all that has come. Package nodestate gives its form.
func (e *Exchange) Request(n int) (start []byte, whole bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.request) < n && !e.whole && !e.over {
		e.changed.Wait()
	}
	return e.request, e.whole
}

// Ended closes when the reply has been sent, or either end has reset the stream.
func (e *Exchange) Ended() <-chan struct{} { return e.ended }

// Pass sends the request to the real server as it comes, even if the caller has gone, and has the reply sent back likewise.
func (e *Exchange) Pass() {
	r := &reply{to: e.caller, end: e.end, drained: make(chan struct{}, 1), ended: e.ended}
	if !r.open(e.tap.server) {
		e.Reset(link.ErrLost)
		return
	}
	e.mu.Lock()
	left := e.left
	e.server = r.from
	e.mu.Unlock()
	for sent := 0; ; {
		request, whole := e.Request(sent + 1)
		if len(request) == sent && !whole || !r.send(request[sent:], whole) || whole {
			break
		}
		sent = len(request)
	}
	if left != nil {
		r.from.Reset(nil, left)
	}
}

// Ask sends the real server a request of the Tap's own, and returns the whole reply, or as much as came before a reset.
func (e *Exchange) Ask(request []byte) []byte {
	whole, ended := new(collector), make(chan struct{})
	r := &reply{to: whole, end: sync.OnceFunc(func() { close(ended) }), drained: make(chan struct{}, 1), ended: ended}
	if !r.open(e.tap.server) {
		return nil
	}
	r.send(request, true)
	<-ended
	return whole.Bytes()
}

// Reply sends a whole reply in the server's place.
func (e *Exchange) Reply(p []byte) {
	e.caller.Send(nil, p, true)
	e.end()
}

// Reset ends the caller's stream with a cause, and the server's if there is one.
func (e *Exchange) Reset(cause *problem.Error) {
	e.caller.Reset(nil, cause)
	(*upload)(e).Closed(nil, cause)
}

// HoldCredit gives the caller no credit for its request until release is called.
func (e *Exchange) HoldCredit() (release func()) {
	e.caller.Hold()
	return func() { e.caller.Release(nil) }
}

// Cut breaks the link that the request came over, as the server's death would.
func (e *Exchange) Cut() { e.link.Abort() }

// An upload is an Exchange, as the link.Receiver of what the caller sends.
type upload Exchange

func (u *upload) Data(_ *link.Batch, p []byte, last bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.request == nil {
		u.request = []byte{}
		go u.tap.decide((*Exchange)(u))
	}
	u.request, u.whole = append(u.request, p...), last
	u.changed.Broadcast()
}

func (u *upload) Drained(b *link.Batch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.server != nil {
		u.server.Release(b)
	}
}

func (u *upload) Closed(b *link.Batch, cause *problem.Error) {
	defer u.end()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.left = cause; u.server != nil {
		u.server.Reset(b, cause)
	}
}

// A sink is the part of a link.Stream that takes a reply.
type sink interface {
	Send(b *link.Batch, p []byte, last bool) (congested bool)
	Reset(b *link.Batch, cause *problem.Error)
}

// A collector is a sink in memory.
type collector struct{ bytes.Buffer }

func (c *collector) Send(_ *link.Batch, p []byte, _ bool) bool {
	c.Write(p)
	return false
}

func (*collector) Reset(*link.Batch, *problem.Error) {}

// A reply is the link.Receiver of what the real server sends.
type reply struct {
	from    link.Stream
	to      sink
	drained chan struct{}
	ended   <-chan struct{}
	end     func()
}

func (r *reply) open(server *link.Link) bool {
	r.from = server.Open(r)
	return r.from != nil
}

// send keeps to the link's flow control, and reports whether the stream goes on.
func (r *reply) send(request []byte, last bool) bool {
	for {
		n := min(len(request), link.MaxFrame)
		congested := r.from.Send(nil, request[:n], last && n == len(request))
		request = request[n:]
		if congested && (len(request) > 0 || !last) {
			select {
			case <-r.drained:
			case <-r.ended:
				return false
			}
		}
		if len(request) == 0 {
			return true
		}
	}
}

func (r *reply) Data(b *link.Batch, p []byte, last bool) {
	if r.to.Send(b, p, last) {
		r.from.Hold()
	}
	if last {
		r.end()
	}
}

func (r *reply) Drained(*link.Batch) {
	select {
	case r.drained <- struct{}{}:
	default:
	}
}

func (r *reply) Closed(b *link.Batch, cause *problem.Error) {
	r.to.Reset(b, cause)
	r.end()
}
