package sock

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/dial"
)

const (
	handshakeTime = 10 * time.Second
	resendTime    = 25 * time.Millisecond
	// lingerTime is how long a closed connection may take to write its backlog.
	lingerTime = 10 * time.Second
	// silenceTime is how long an accepted connection's peer may leave data
	// unacknowledged, as a phone does that has lost its signal.
	silenceTime = 5 * time.Second
)

func deadline(d time.Duration) time.Time { return time.Now().Add(d) }

// Dial connects to addr and completes a TLS handshake.
func Dial(ctx context.Context, addr string, config *tls.Config) (*tls.Conn, error) {
	c, err := Connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	return Handshake(ctx, c, config)
}

// Connect is the first half of Dial.
func Connect(ctx context.Context, addr string) (*Conn, error) {
	tcp, err := dial.TCP(ctx, net.Dialer{KeepAlive: -1}, addr)
	if err != nil {
		return nil, err
	}
	c, err := New(tcp.(Socket))
	if err == nil {
		c.dialled = addr
	}
	return c, err
}

// Handshake is the second half of Dial. It closes c if it fails.
func Handshake(ctx context.Context, c *Conn, config *tls.Config) (*tls.Conn, error) {
	if c.simulated != nil && ctx.Err() != nil { // The peer was started on demand, after the dial's time.
		ctx = context.WithoutCancel(ctx)
	}
	conn := tls.Client(c, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		c.Abort()
		return nil, err
	}
	return conn, nil
}

// Listen opens a listener for Serve.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	if m := machine.Of(ctx); m != nil {
		return m.Listen(addr)
	}
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		var err error
		return errors.Join(raw.Control(func(fd uintptr) { err = tuneListener(fd, silenceTime) }), err)
	}}
	config.SetMultipathTCP(false) // it does not support those options
	return config.Listen(ctx, "tcp", addr)
}

// Serve runs handle, on a goroutine of its own, for each connection that
// completes a TLS handshake. The handshake's read deadline is still set. When
// ctx ends, Serve closes l and returns.
func Serve(ctx context.Context, l net.Listener, config *tls.Config, handle func(*tls.Conn)) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		tcp, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(5 * time.Millisecond) // out of descriptors, until a connection ends
			continue
		}
		go func() {
			c, err := New(tcp.(Socket))
			if err != nil {
				return
			}
			conn := tls.Server(c, config)
			if c.SetReadDeadline(deadline(handshakeTime)) != nil || conn.Handshake() != nil {
				c.Abort()
				return
			}
			handle(conn)
		}()
	}
}

// A Handoff is a listener whose connections were accepted elsewhere. It lets
// an http.Server take some of the connections of Serve.
type Handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// NewHandoff returns a Handoff that reports addr as its own.
func NewHandoff(addr net.Addr) *Handoff {
	return &Handoff{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Give passes c to Accept, or closes it if h is closed.
func (h *Handoff) Give(c net.Conn) {
	_ = c.SetReadDeadline(time.Time{}) // fails only if c is closed, which its next read shows
	select {
	case h.conns <- c:
	case <-h.closed:
		c.Close()
	}
}

// Accept implements net.Listener.
func (h *Handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (h *Handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

// Addr implements net.Listener.
func (h *Handoff) Addr() net.Addr { return h.addr }
