package front

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	idleTime = 2 * time.Minute
	viewPath = "/v1/view"
)

var errVersion = problem.New(problem.Malformed, "an encapsulated request needs HTTP/1.1 or HTTP/2")

// A conn is one HTTP/1.1 connection. Its goroutine only reads. While an answer
// streams it waits for the next request, and so notices a phone that goes.
type conn struct {
	server  *Server
	tls     *tls.Conn
	sock    *sock.Conn
	source  source
	in      *bufio.Reader
	batch   link.Batch
	request knownRequest
	used    bool // it has carried a request

	reading   atomic.Bool
	idleSince atomic.Int64          // by the crowd's ticks
	reply     atomic.Pointer[reply] // to the latest request
}

func newConn(s *Server, tlsConn *tls.Conn) *conn {
	c := &conn{server: s, tls: tlsConn, sock: sock.Under(tlsConn)}
	c.rest()
	c.source.Reader = tlsConn
	c.in = bufio.NewReaderSize(&c.source, 1<<10) // a body is read past it
	c.sock.BeforeRead = c.batch.EndTurn
	c.sock.Detach(func() {
		if r := c.reply.Load(); r != nil {
			r.drained()
		}
	})
	return c
}

func (c *conn) rest() { c.idleSince.Store(c.server.crowd.Tick()) }

func (c *conn) answering() bool {
	r := c.reply.Load()
	return r != nil && !r.ended.Load()
}

func (c *conn) idle() bool { return !c.reading.Load() && !c.answering() }

// IdleSince implements serve.Guest.
func (c *conn) IdleSince() (int64, bool) { return c.idleSince.Load(), c.idle() }

// Dismiss implements serve.Guest.
func (c *conn) Dismiss() { c.close() }

func (c *conn) serve() {
	defer func() {
		if r := c.reply.Load(); r != nil {
			r.abandon()
		}
		c.batch.Flush()
		c.sock.Close()
	}()
	for c.awaitRequest() {
		c.reading.Store(true)
		more := c.handle()
		c.used = true
		c.reading.Store(false)
		// A reply that ended while its request was being read has left the closing to us.
		if r := c.reply.Load(); !more || (r.closing && r.ended.Load()) {
			c.close()
			return
		}
	}
}

// close ends the connection from our side. TLS's closing alert would cut a backlog
// short, so it goes only if there is none.
func (c *conn) close() {
	if c.sock.Backlog() == 0 {
		_ = c.tls.CloseWrite() // the phone may have gone
	}
	c.sock.Close()
}

// awaitRequest reports whether another request has begun, and can be answered.
func (c *conn) awaitRequest() bool {
	for {
		if c.sock.SetReadDeadline(time.Now().Add(idleTime)) != nil {
			return false
		}
		if _, err := c.in.Peek(1); err == nil {
			break
		} else if !errors.Is(err, os.ErrDeadlineExceeded) || !c.answering() {
			return false
		}
	}
	// A pipelined request waits for the one before to be answered and read.
	if r := c.reply.Load(); r != nil {
		c.batch.Flush()
		r.await()
		if r.closing || !c.awaitRoom() {
			return false
		}
	}
	return c.sock.SetReadDeadline(time.Now().Add(hop.StallTime)) == nil
}

// awaitRoom reports whether the phone has caught up with what was written to it.
func (c *conn) awaitRoom() bool {
	for waited := time.Duration(0); c.sock.Backlog() > maxBacklog; waited += 5 * time.Millisecond {
		if waited > hop.StallTime {
			return false
		}
		time.Sleep(5 * time.Millisecond)
	}
	return true
}

// handle reads one request, and reports whether another may follow.
func (c *conn) handle() bool {
	req, refusal := c.readHead()
	r := newReply(c)
	r.closing = refusal != nil || req.Close || req.ProtoMinor == 0 || c.server.draining.Load()
	if refusal == nil {
		r.headOnly, r.unchunked = req.Method == http.MethodHead, req.ProtoMinor == 0
	}
	c.reply.Store(r)
	switch {
	case refusal != nil:
		r.Reset(nil, refusal)
		c.discard(c.in)
		return false
	case req.Method != http.MethodPost || req.URL.Path != outer.Path:
		return c.serveOther(r, req) && c.discard(req.Body) && !r.closing
	}
	mode, refusal := hop.RequestMode(req)
	if r.unchunked {
		refusal = errVersion
	}
	if refusal != nil {
		r.closing = true
		r.Reset(nil, refusal)
		c.discard(req.Body)
		return false
	}
	r.greet(req, strings.EqualFold(req.Header.Get("Expect"), "100-continue"))
	r.mode = mode
	to := c.server.OHTTP(r, mode, req.ContentLength)
	r.setReceiver(to)
	upload := hop.Upload{Body: req.Body, To: to, SetDeadline: c.sock.SetReadDeadline}
	for r.Wait(&c.batch) {
		last, failure := upload.Next(&c.batch)
		if failure != nil {
			r.Reset(nil, failure)
			c.discard(req.Body)
			return false
		}
		if last {
			return true
		}
	}
	return c.discard(req.Body) && !r.closing
}

// serveOther reports whether the handler returned. As in net/http, one that panics
// ends only its own connection.
func (c *conn) serveOther(r *reply, req *http.Request) (returned bool) {
	defer func() {
		if recover() != nil {
			c.sock.Abort()
		}
	}()
	w := newResponseWriter(r)
	if gate := c.server.Gate; gate == nil || req.URL.Path != viewPath || gate.Admit(w, !c.used) {
		c.server.Other.ServeHTTP(w, req)
	}
	w.finish()
	return true
}

// discard reports whether it reached the end of body.
func (c *conn) discard(body io.Reader) bool {
	if body == http.NoBody {
		return true
	}
	err := c.sock.SetReadDeadline(time.Now().Add(hop.DiscardTime))
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err == nil
}
