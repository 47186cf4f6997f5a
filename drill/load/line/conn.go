package line

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/server/link/sock"
)

// silentFor is how long a silent phone's socket stays open. A server that has not given up on it
// by then gets a reset.
const silentFor = time.Minute

// A conn is the phone's end of a TCP connection.
type conn struct {
	net.Conn // the socket, or a pipe that reaches it at the link's speed
	socket   *net.TCPConn
	shaped   bool
	cut      atomic.Bool
	trap     atomic.Pointer[trap]
}

// A trap goes off part of the way through what is written next.
type trap struct {
	bytes  int
	sprung func()
}

func newConn(socket *net.TCPConn, link workload.Link) (*conn, error) {
	// Real phones each have their own ports. Closing with a reset keeps this machine's from
	// all lying in TIME_WAIT.
	_ = socket.SetLinger(0)
	c := &conn{socket: socket, shaped: !link.Ideal()}
	if c.shaped {
		c.Conn = c.shape(link)
		return c, nil
	}
	var err error
	c.Conn, err = sock.New(socket)
	return c, err
}

// SyscallConn lets an idle line see that its server has closed it.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

// SetReadDeadline must not undo the deadline of a line that was cut.
func (c *conn) SetReadDeadline(t time.Time) error {
	if c.cut.Load() {
		return net.ErrClosed
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return 0, net.ErrClosed
	}
	t := c.trap.Load()
	if t == nil {
		return c.Conn.Write(p)
	}
	if t.bytes >= len(p) {
		t.bytes -= len(p)
		return c.Conn.Write(p)
	}
	n, _ := c.Conn.Write(p[:t.bytes])
	c.trap.Store(nil)
	t.sprung()
	return n, net.ErrClosed
}

func (c *conn) Close() error {
	if c.shaped {
		_ = c.Conn.Close()
	}
	if c.cut.Load() {
		return nil
	}
	return c.socket.Close()
}

// AfterWriting lets only the given number of bytes more leave on the line, and then calls sprung.
func (l *Line) AfterWriting(bytes int, sprung func()) { l.conn.trap.Store(&trap{bytes, sprung}) }

// Cut ends the line as a phone does when it vanishes: with a reset, or with no word at all.
func (l *Line) Cut(silent bool) {
	c := l.conn
	if c.cut.Swap(true) {
		return
	}
	if !silent {
		_ = c.socket.Close()
		return
	}
	deafen(c.socket)
	_ = c.socket.SetDeadline(time.Unix(1, 0)) // frees whoever waits on it
	time.AfterFunc(silentFor, func() { _ = c.socket.Close() })
}
