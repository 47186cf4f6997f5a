package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A tcpConn is the part of a Conn that speaks HTTP/1.1 over TLS.
type tcpConn struct {
	sessions sessions
	corked   corked
	tls      *tls.Conn
	in       *responses
	// readable gets the outcome of each watch.
	readable chan error
	// last is the newest request's turn. Conn.mu guards it.
	last *turn
}

// openTCP dials c and makes its handshake. It closes c if that fails.
func (t *Transport) openTCP(ctx context.Context, c *Conn, to target, connected func()) error {
	ctx, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	socket, err := t.dialTCP(ctx, to)
	if err != nil {
		c.Close()
		return err
	}
	connected()
	return t.secure(ctx, c, to, socket)
}

// secure makes c's handshake over socket. Its last bytes leave with the first request, or when c is parked.
// It offers no ticket, which over TCP would save no round trip.
func (t *Transport) secure(ctx context.Context, c *Conn, to target, socket net.Conn) error {
	if err := c.setSocket(socket); err != nil {
		return err
	}
	tcp := c.tcp
	tcp.corked.Conn = socket
	tcp.corked.holding = true
	config := tcp.sessions.tlsConfig(t, c, to.host, nil)
	if to.relay && t.hasTicket(to.host) {
		config.CurvePreferences = cheapestCurve
	}
	if to.priority == refusal.Begun {
		config.NextProtos = append(config.NextProtos, refusal.BegunProtocol)
	}
	tcp.tls = tls.Client(&tcp.corked, config)
	if err := tcp.tls.HandshakeContext(ctx); err != nil {
		_ = tcp.corked.flush() // an alert, perhaps
		c.Close()
		return err
	}
	tcp.corked.holding = false
	tcp.in = newResponses(tcp.tls)
	tcp.readable = make(chan error, 1)
	go c.watch()
	return nil
}

// park completes the handshake of a connection that has no request to carry yet, and leaves it idle.
func (c *Conn) park() error {
	defer c.leave()
	err := c.tcp.corked.flush()
	if err != nil {
		c.Close()
	}
	return err
}

// watch waits for the first byte of the next response. If no request is waiting for one, whatever comes ends the connection.
func (c *Conn) watch() {
	err := c.tcp.in.await()
	c.mu.Lock()
	if err != nil || c.tcp.last == nil {
		c.close()
	}
	c.mu.Unlock()
	c.tcp.readable <- err
}

// takesTurn reports whether c is a TCP connection on which a request would leave at once. That is so if it is idle,
// and at a Blindlot relay if its one request is brief. Other servers may not read requests that overlap.
func (c *Conn) takesTurn() bool {
	if c.tcp == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.tcp.last
	return !c.retired && (c.users == 0 || c.users == 1 && last != nil && last.brief && c.tcp.sessions.issued.Load())
}

// A turn is one request's place on a TCP connection, and its channel.
type turn struct {
	conn  *Conn
	brief bool
	// The request before it, if that has not ended, closes these once it has been written and once it has ended.
	mayWrite, mayRead <-chan struct{}
	written, ended    chan struct{}
}

func (c *Conn) nextTurn(brief bool) *turn {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := &turn{conn: c, brief: brief, written: make(chan struct{}), ended: make(chan struct{})}
	if before := c.tcp.last; before != nil {
		next.mayWrite = before.written
		next.mayRead = before.ended
	}
	c.tcp.last = next
	return next
}

func (n *turn) Write(p []byte) (int, error) {
	if n.mayWrite != nil {
		<-n.mayWrite
	}
	return n.conn.tcp.tls.Write(p)
}

func (n *turn) endRequest() { close(n.written) }

func (n *turn) awaitResponse(ctx context.Context) (*responses, error) {
	if n.mayRead != nil {
		select {
		case <-n.mayRead:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if n.conn.isClosed() {
			return nil, net.ErrClosed
		}
	}
	options, _ := ctx.Value(optionsKey{}).(Options)
	n.conn.tcp.corked.arrived.Store(&options.Arrived)
	return n.conn.tcp.in, <-n.conn.tcp.readable
}

func (c *Conn) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}

func (n *turn) release(outcome outcome) {
	c := n.conn
	c.mu.Lock()
	last := c.tcp.last == n
	if last {
		c.tcp.last = nil
		c.tcp.corked.arrived.Store(nil)
	}
	switch {
	case outcome == whole && (!last || c.tcp.in.Buffered() == 0):
		go c.watch()
	case n.mayRead != nil && !isDone(n.mayRead):
		c.retired = true // the request before it may still finish
	default:
		c.close()
	}
	c.mu.Unlock()
	close(n.ended)
	c.leave()
}

func isDone(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// A corked socket holds back what a handshake writes until it next reads. So the handshake's last
// flight shares a packet with the first request, and the server wakes once for the two.
type corked struct {
	net.Conn
	holding bool // only during the handshake
	// arrived is Options.Arrived of the request whose response is being read.
	arrived atomic.Pointer[func(int)]

	mu   sync.Mutex
	held []byte
}

func (c *corked) Read(p []byte) (int, error) {
	if c.holding {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	n, err := c.Conn.Read(p)
	if arrived := c.arrived.Load(); n > 0 && arrived != nil && *arrived != nil {
		(*arrived)(n)
	}
	return n, err
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.holding && c.held == nil {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	if c.holding {
		return len(p), nil
	}
	return len(p), c.writeHeld()
}

func (c *corked) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writeHeld()
}

func (c *corked) writeHeld() error {
	if c.held == nil {
		return nil
	}
	_, err := c.Conn.Write(c.held)
	c.held = nil
	return err
}
