package front

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/door"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const (
	handshakeTime = 10 * time.Second
)

func (s *Server) serveTCP(ctx context.Context, l net.Listener, config *tls.Config) error {
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go s.watch.run(watching)
	h2 := sock.NewHandoff(l.Addr())
	go s.accept(s.Crowd.Limit(l), config, h2)
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		<-ctx.Done()
		l.Close()
		s.drainTCP()
	}()
	err := s.Crowd.Serve(ctx, h2, s)
	<-drained
	return err
}

func (s *Server) accept(l net.Listener, config *tls.Config, h2 *sock.Handoff) {
	for {
		socket, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(5 * time.Millisecond) // out of descriptors, until a connection ends
			continue
		}
		go s.greet(socket.(door.Admitted), config, h2)
	}
}

func (s *Server) greet(socket door.Admitted, config *tls.Config, h2 *sock.Handoff) {
	under, err := sock.New(socket.Socket)
	if err != nil {
		return
	}
	s.watch.add(under)
	c := &conn{tls: tls.Server(under, config), sock: under, server: s}
	c.from.paid.Store(socket.Paid)
	c.from.source = door.SourceOf(socket.RemoteAddr().String())
	c.reading.Store(true)
	c.progress.Mark()
	s.Crowd.Add(c)
	defer s.Crowd.Remove(c)
	if err = under.SetReadDeadline(time.Now().Add(handshakeTime)); err == nil {
		err = c.tls.Handshake()
	}
	switch {
	case err != nil:
		if !under.Closed() { // otherwise the relay itself has ended it
			s.counts.failedTCP[tcpFailure(err)].Add(1)
		}
		if _, isRecord := errors.AsType[tls.RecordHeaderError](err); isRecord {
			_, _ = under.Write(notTLSAlert) // a client that has gone needs none
		}
		under.Abort()
	case c.tls.ConnectionState().NegotiatedProtocol == "h2":
		h2.Give(c.tls)
	default:
		c.source.Reader = c
		c.in = bufio.NewReaderSize(&c.source, 1<<10) // a body is read past it
		c.serve()
	}
}

func (s *Server) drainTCP() {
	for deadline := time.Now().Add(serve.DrainTime); s.closeIdle(time.Now().After(deadline)) > 0; {
		time.Sleep(10 * time.Millisecond)
	}
}

// closeIdle returns how many HTTP/1.1 connections were open.
func (s *Server) closeIdle(force bool) (open int) {
	for _, guest := range s.Crowd.Guests() {
		c, ours := guest.(*conn)
		if !ours {
			continue
		}
		open++
		if force || !c.secure.Load() {
			c.abort()
		} else if !c.reading.Load() && !c.answering() {
			c.close()
		}
	}
	return open
}

// A conn is the channel of one TCP connection. Its goroutine only reads. While an answer
// streams it waits for the next request, and so notices a phone that goes.
type conn struct {
	tls    *tls.Conn
	sock   *sock.Conn
	server *Server
	source source
	in     *bufio.Reader
	batch  link.Batch
	from   phone
	gone   bool // the phone has closed its end

	secure   atomic.Bool // the handshake is over
	reading  atomic.Bool // the handshake or a request is arriving
	progress serve.Progress
	reply    atomic.Pointer[reply] // to the latest request
}

// Read takes no more of a request from a phone that is behind with what was written to it. crypto/tls answers
// each key update from inside Read, so the backlog could otherwise grow without end.
func (c *conn) Read(p []byte) (int, error) {
	if c.reading.Load() && !awaitRoom(c) {
		c.abort()
		return 0, os.ErrDeadlineExceeded
	}
	n, err := c.tls.Read(p)
	c.progress.Add(n)
	c.gone = errors.Is(err, io.EOF)
	return n, err
}

func (c *conn) SetReadDeadline(t time.Time) error { return c.sock.SetReadDeadline(t) }

func (c *conn) send(p []byte) (behind bool) {
	if _, err := c.tls.Write(p); err != nil {
		c.sock.Abort() // the connection's goroutine then abandons its reply
	}
	return c.sock.Backlog() > 0
}

func (c *conn) backlog() int { return c.sock.Backlog() }

// close sends TLS's closing alert only if there is no backlog, which it would cut short.
func (c *conn) close() {
	if c.sock.Backlog() == 0 {
		_ = c.tls.CloseWrite() // the phone may have gone
	}
	_ = c.sock.Close()
}

func (c *conn) abort() { c.sock.Abort() }

func (c *conn) replied(r *reply) {
	c.progress.Mark()
	if r.closing && !c.reading.Load() {
		c.close()
	}
}

func (c *conn) answering() bool {
	r := c.reply.Load()
	return r != nil && !r.ended.Load()
}

// Waiting implements serve.Guest.
func (c *conn) Waiting() (since time.Duration, ok bool) {
	if c.reading.Load() {
		return c.progress.Since(), c.progress.Stalled()
	}
	return c.progress.Since(), !c.answering()
}

// Dismiss implements serve.Guest.
func (c *conn) Dismiss() {
	if c.reading.Load() {
		c.abort()
	} else {
		c.close()
	}
}

func (c *conn) serve() {
	c.sock.BeforeRead = c.batch.EndTurn
	c.sock.Detach(func() {
		if r := c.reply.Load(); r != nil {
			r.drained()
		}
	})
	defer func() {
		if r := c.reply.Load(); r != nil {
			r.abandon()
		}
		c.batch.Flush()
		if c.gone {
			c.server.closer.add(c.sock)
		} else {
			_ = c.sock.Close()
		}
	}()
	c.secure.Store(true)
	c.reading.Store(false)
	for c.awaitRequest() {
		c.progress.Mark()
		c.reading.Store(true)
		more := c.handle()
		c.reading.Store(false)
		// A reply that ended while its request was being read has left the closing to us.
		if r := c.reply.Load(); !more || (r.closing && r.ended.Load()) {
			c.close()
			return
		}
	}
}

// awaitRequest reports whether another request has begun, and can be answered.
func (c *conn) awaitRequest() bool {
	for {
		if c.sock.SetReadDeadline(time.Now().Add(servertiming.RelayIdleTCP)) != nil {
			return false
		}
		_, err := c.in.Peek(1)
		if err == nil {
			break
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || !c.answering() {
			return false
		}
	}
	// A pipelined request waits for the one before to be answered and read.
	if r := c.reply.Load(); r != nil {
		c.batch.Flush()
		r.await(func() bool { return c.SetReadDeadline(time.Time{}) != nil })
		if r.closing || !awaitRoom(c) {
			return false
		}
	}
	return c.sock.SetReadDeadline(time.Now().Add(hop.StallTime)) == nil
}
