package lean

import (
	"net/http"
	"strconv"

	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A Request is a POST, or a GET if it has no body.
type Request struct {
	// Addr is the relay's host and port.
	Addr, Path string
	// Fields are lines of the head, each with its end.
	Fields string
	Body   []byte
	// These mean what they do in [transport.Options].
	QUIC, Urgent, Fresh, Brief, AcceptPush bool
	ReplySize                              int
	Priority                               refusal.Priority
	// ForRelay says that only a Blindlot relay would understand it.
	ForRelay bool
	// Ack asks for a sign of life at once, unless a handshake gives one.
	Ack bool
}

// Header returns the request's fields.
func (r *Request) Header() http.Header { return Head{fields: []byte(r.Fields)}.Header() }

func (x *Exchange) appendHead(b []byte) []byte {
	r := &x.Request
	if r.Body == nil {
		b = append(b, "GET "...)
	} else {
		b = append(b, "POST "...)
	}
	b = append(append(append(b, r.Path...), " HTTP/1.1\r\nHost: "...), r.Addr...)
	b = append(append(b, "\r\nUser-Agent: "+transport.UserAgent+"\r\n"...), r.Fields...)
	if r.Ack && x.kept {
		b = append(b, "Expect: 100-continue\r\n"...)
	}
	if r.Body != nil {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(len(r.Body)), 10), lineEnd...)
	}
	return append(b, lineEnd...)
}

// A Reader is told of one response. It may start and cancel exchanges meanwhile, and must keep none of the bytes that it is given.
type Reader interface {
	// Dialed says that a new TCP connection has been accepted.
	Dialed()
	// Heard is a sign of life before the head: a handshake, or an interim response.
	Heard()
	// Head begins the response. pushed says that it is the view that a relay sends unasked.
	Head(head Head, pushed bool)
	// Body is the next of its bytes. The exchange is over at the end.
	Body(p []byte, end bool)
	// Failed ends the exchange. unsent says that nothing of the request has left the phone.
	Failed(err error, unsent bool)
}

// An Exchange is one request and its response.
type Exchange struct {
	Request
	transport *Transport
	reader    Reader

	conn   conn // nil once the exchange has left it
	kept   bool // conn was not made for it
	pushed bool
	// left says that some of the request has left, and begun that some of the response has come.
	left, begun bool
	over        bool
	response    response
}

// Cancel ends the exchange, if it is not over. Its reader is told nothing more, and no other reader is told anything meanwhile.
func (x *Exchange) Cancel() {
	x.over = true
	x.leave(false)
}

// Unhurried says that the rest of the response may reach the reader as late as its acknowledgements leave.
func (x *Exchange) Unhurried() {
	if c, ok := x.conn.(*quicConn); ok && c.confirmed && len(c.exchanges) == 1 {
		c.flow.Hold(quicConfig.AckDelay)
	}
}

func (x *Exchange) leave(whole bool) {
	if c := x.conn; c != nil {
		x.conn = nil
		c.release(x, whole)
	}
}

// lost says that the exchange's connection has failed. A harmless request that a kept one left unanswered goes on a new one.
func (x *Exchange) lost(err error) {
	if !x.over && x.kept && !x.begun && (x.QUIC || x.Urgent || x.Brief || x.Body == nil) {
		x.transport.route(x, true)
		return
	}
	x.fail(err)
}

func (x *Exchange) fail(err error) {
	if !x.over {
		x.Cancel()
		x.reader.Failed(err, !x.left)
	}
}

func (x *Exchange) heard() {
	if !x.over {
		x.reader.Heard()
	}
}

// take reads bytes of the response, and returns those that follow it.
func (x *Exchange) take(p []byte) (rest []byte) {
	x.begun = true
	for len(p) > 0 && x.conn != nil {
		head, body, rest, err := x.response.next(p)
		if err != nil {
			x.fail(err)
			return nil
		}
		p = rest
		switch {
		case head.Status >= http.StatusOK:
			x.reader.Head(head, x.pushed)
		case head.Status > 0:
			x.heard()
		}
		switch {
		case x.over:
		case x.response.state == atEnd:
			x.finish(body)
		case len(body) > 0:
			x.reader.Body(body, false)
		}
	}
	return p
}

// finish frees the connection first, so that the reader's next request can use it.
func (x *Exchange) finish(last []byte) {
	if x.response.closing {
		x.conn.base().retired = true
	}
	x.leave(true)
	x.Cancel()
	x.reader.Body(last, true)
}
