package session

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// idleTime is how long a caller may say nothing before its session is closed.
	idleTime = 2 * time.Minute
	// maxCalls is how many of one caller's requests run at once. The next is not read until one has ended.
	maxCalls = 16
)

// A Server says what to do with sessions.
type Server struct {
	// Admit is asked again at each message, so that a machine which has been removed is heard no more.
	Admit   func(tls.ConnectionState) error
	Handler http.Handler
	// Attend returns what takes one caller's notices.
	Attend func(*Caller) Listener
	// Answer, if set, takes queries. The caller's later messages wait for it, and an error ends the session.
	Answer func(c *Caller, query []byte) ([]byte, error)
	// Yield is for a server whose other work is more urgent than its thousands of callers. Each role's messages then take turns with that work.
	Yield bool

	turnstiles sync.Map // a turnstile for each mtls.Role
}

// A turnstile lets goroutines through a few at a time, each after all others that are ready to run. Go runs those in order, so without
// it a server that is short of CPU would put each step of its other work behind the messages of a whole fleet.
type turnstile chan struct{}

// turnstileWidth is about 5 ms of messages. A goroutine that computes gets 10 ms in each round, and must not starve them either.
const turnstileWidth = 64

func (t turnstile) pass() {
	if t != nil {
		t <- struct{}{}
		runtime.Gosched()
		<-t
	}
}

// A Listener takes the notices of one session.
type Listener interface {
	// Hear gets them in order, and may keep them. An error ends the session.
	Hear(notice []byte) error
	// Leave is called once the session has ended.
	Leave()
}

// A Caller is a server's end of a session.
type Caller struct {
	*wire
	server   *Server
	ctx      context.Context
	state    tls.ConnectionState
	listener Listener
	running  chan struct{} // has a place for each call that may run
	release  func() bool
	// turnstile is nil unless the server yields. reading is set from before a message leaves the kernel until it has been taken.
	turnstile turnstile
	reading   atomic.Bool
}

// Accept takes a connection from package sock whose ends agreed on Protocol, and serves it in the background until it or ctx ends.
func (s *Server) Accept(ctx context.Context, conn *tls.Conn) {
	c := &Caller{wire: newWire(conn), server: s, ctx: ctx, state: conn.ConnectionState(), running: make(chan struct{}, maxCalls)}
	if s.Yield {
		t, _ := s.turnstiles.LoadOrStore(mtls.PeerOf(c.state).Role, make(turnstile, turnstileWidth))
		c.turnstile = t.(turnstile)
	}
	c.reading.Store(true) // A message may have come with the handshake.
	c.listener, c.release = s.Attend(c), context.AfterFunc(ctx, c.abort)
	if s.Answer != nil {
		go c.serveQueries()
		return
	}
	c.serve()
}

// TLS says who the caller is. It must not be changed.
func (c *Caller) TLS() *tls.ConnectionState { return &c.state }

// Notify sends a notice. If that fails, the session ends.
func (c *Caller) Notify(notice []byte) { _ = c.send(frame{kind: frameNotice, payload: notice}, nil) }

// Unread reports whether a message has reached this machine and has yet to be taken. If so, the caller's silence is the server's own doing.
func (c *Caller) Unread() bool { return sock.Under(c.conn).Unread() || c.reading.Load() }

// serve takes the messages that crypto/tls has read already, and leaves the next to a new goroutine. That waits
// on the smallest stack, where this one would keep four times as much, all of which each collection of garbage scans.
func (c *Caller) serve() {
	socket := sock.Under(c.conn)
	for {
		_ = socket.SetReadDeadline(time.Unix(1, 0)) // A read now gives only what needs no system call.
		kind, err := readKind(c.conn)
		_ = socket.SetReadDeadline(time.Now().Add(idleTime)) // If either fails, so does the next read.
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.reading.Store(false)
			go c.await()
			return
		}
		if err != nil || c.take(kind) != nil {
			c.end()
			return
		}
	}
}

func (c *Caller) await() {
	c.reading.Store(sock.Under(c.conn).AwaitReadable())
	c.turnstile.pass()
	economy.GrowStack()
	if kind, err := readKind(c.conn); err != nil || c.take(kind) != nil {
		c.end()
		return
	}
	c.serve()
}

func (c *Caller) end() {
	c.abort()
	c.release()
	c.listener.Leave()
}

// take reads the rest of a frame, and acts on it.
func (c *Caller) take(kind byte) error {
	f, err := readRest(c.conn, kind)
	switch err = cmp.Or(err, c.server.Admit(c.state)); {
	case err != nil:
		return err
	case kind == frameResponse:
		return errProtocol
	case kind == frameNotice:
		return c.listener.Hear(f.payload)
	case kind == frameQuery:
		return c.answerQuery(f)
	}
	select {
	case c.running <- struct{}{}:
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
	go func() {
		defer func() { <-c.running }()
		economy.GrowStack()
		c.answer(f)
	}()
	return nil
}

func (c *Caller) answer(f frame) {
	// As under net/http, a handler that panics costs the caller its connection, and does not end the server.
	defer func() {
		if recover() != nil {
			c.abort()
		}
	}()
	request, err := http.ReadRequest(newReader(f.payload))
	if err != nil {
		c.abort()
		return
	}
	request.TLS = &c.state
	reply := &recorder{header: http.Header{}}
	if c.server.Handler.ServeHTTP(reply, request.WithContext(c.ctx)); reply.overflowed {
		reply = &recorder{header: http.Header{}}
		respond.Problem(reply, problem.New(problem.TooLarge, "the response does not fit in a session's message"))
	}
	head := bytes.NewBuffer(fmt.Appendf(make([]byte, 0, 256), "HTTP/1.1 %d \r\n", cmp.Or(reply.status, http.StatusOK)))
	reply.header.Set("Content-Length", strconv.Itoa(reply.body.Len()))
	_ = reply.header.Write(head) // it is in memory
	head.WriteString("\r\n")
	_ = c.send(frame{frameResponse, f.call, head.Bytes()}, reply.body.Bytes()) // the session ends if that fails
}

// newReader has a small buffer, since the message is in memory already.
func newReader(message []byte) *bufio.Reader {
	return bufio.NewReaderSize(bytes.NewReader(message), 256)
}

// A recorder is the http.ResponseWriter of one call.
type recorder struct {
	status     int
	header     http.Header
	body       bytes.Buffer
	overflowed bool
}

func (r *recorder) Header() http.Header    { return r.header }
func (r *recorder) WriteHeader(status int) { r.status = cmp.Or(r.status, status) }

func (r *recorder) Write(p []byte) (int, error) {
	const roomForHeader = 64 << 10
	if r.overflowed = r.overflowed || r.body.Len()+len(p) > MaxMessage-roomForHeader; r.overflowed {
		return 0, errTooLarge
	}
	return r.body.Write(p)
}
