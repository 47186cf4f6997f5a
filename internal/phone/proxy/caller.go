package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/direct"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
)

// Servers can time an answer so that it reaches the proxy just as its caller gives up. The caller then asks again,
// and must not win a draw. The only sign is that the kernel resets a connection that is closed with bytes unread.

// lingerLimit is how long after an answer a connection that the proxy closes is watched for a reset.
const lingerLimit = time.Second

// NewServer returns the server for a Handler and a listener from Listen.
func NewServer(h http.Handler) *http.Server {
	return &http.Server{
		Handler:           h,
		ReadHeaderTimeout: 10 * time.Second,
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, callerKey{}, c) },
	}
}

type callerKey struct{}

// watchDelivery has the connection of a request report whether the answer that was just written is left unread.
func watchDelivery(r *http.Request, d *client.Delivery) {
	if c, ok := r.Context().Value(callerKey{}).(*caller); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.last = d
		c.answered = time.Now()
	}
}

// doubt has the same request go to the same seat if it comes again soon. It does nothing unless the question has been answered.
func doubt(d *client.Delivery) {
	if reopen := d.Reopen.Swap(nil); reopen != nil {
		(*reopen)(draw.Settled)
	}
}

type callers struct {
	net.Listener
	exchanges *exchanges
}

func newCallers(l net.Listener) callers {
	return callers{l, &exchanges{byBody: map[uint64]map[*exchange]bool{}}}
}

func (l callers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &caller{socket: conn.(socket), out: direct.Conn(conn), exchanges: l.exchanges}, nil
}

// A socket is a connection of TCP or of a Unix socket.
type socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// A caller is a connection to the proxy.
type caller struct {
	socket
	out       io.Writer // the socket
	exchanges *exchanges
	exchange  atomic.Pointer[exchange]

	mu       sync.Mutex
	last     *client.Delivery // of the last answer, until another request shows that it was read
	answered time.Time
	reset    bool
}

func (c *caller) Read(p []byte) (int, error) {
	n, err := c.socket.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if n > 0 && c.last != nil {
		c.last = nil
		c.settle()
	}
	c.reset = c.reset || isReset(err)
	return n, err
}

func (c *caller) Write(p []byte) (int, error) {
	n, err := c.out.Write(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reset = c.reset || isReset(err)
	return n, err
}

// pendingError returns what the kernel has yet to report of the connection. A caller that closed
// before the answer came has reset it since, which no read shows.
func (c *caller) pendingError() syscall.Errno {
	var errno int
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { errno = socketError(fd) })
	}
	return syscall.Errno(errno)
}

func (c *caller) Close() error {
	pending := c.pendingError()
	c.mu.Lock()
	last, reset, until := c.last, c.reset || isReset(pending), c.answered.Add(lingerLimit)
	c.last = nil
	c.mu.Unlock()
	switch {
	case last != nil && reset:
		doubt(last)
	case last != nil && time.Now().Before(until):
		go c.linger(last, until)
		return nil
	}
	c.settle()
	return c.socket.Close()
}

// linger closes the connection once the caller has.
func (c *caller) linger(last *client.Delivery, until time.Time) {
	defer c.socket.Close()
	defer c.settle()
	err := errors.Join(c.CloseWrite(), c.SetReadDeadline(until))
	if err == nil {
		_, err = c.socket.Read(make([]byte, 1))
	}
	if isReset(err) {
		doubt(last)
	}
}
