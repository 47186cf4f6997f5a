// Package sock provides TCP connections that one goroutine can write to on
// behalf of many, because a write never waits for the peer, and a TLS listener
// that hands them out.
package sock

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Conn is a TCP connection. Until Detach is called, its writes block as usual.
type Conn struct {
	mu       sync.Mutex
	drained  func()  // nil until Detach
	fd       uintptr // valid while err is nil, since only fail closes it
	err      error
	draining bool         // a goroutine is writing the backlog
	waiting  atomic.Int64 // the backlog, and the block that is being written
	wrote    atomic.Bool
	closed   atomic.Bool
	corked   bool
	closing  bool     // close once the backlog is written
	gathered []byte   // written while corked
	backlog  []*block // accepted, and not yet given to the kernel

	net.Conn
	raw              syscall.RawConn
	reading, writing call
	// simulated is nil on the real system, and otherwise takes the place of raw and fd.
	simulated SimulatedConn
	dialled   string // the address that Connect was given

	// BeforeRead, if set, runs on the reading goroutine each time that
	// everything read so far has been used up.
	BeforeRead func()
}

// A call holds one system call's argument and result, so that the function
// given to syscall.RawConn is allocated once.
type call struct {
	p   []byte
	n   int
	err error
	try func(fd uintptr) (done bool)
}

// A Socket is a TCP connection that the runtime polls, such as a [net.TCPConn].
type Socket interface {
	net.Conn
	syscall.Conn
}

// New takes over c.
func New(c Socket) (*Conn, error) {
	if simulated, ok := c.(SimulatedConn); ok {
		return &Conn{Conn: c, simulated: simulated}, nil
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	s := &Conn{Conn: c, raw: raw}
	r, w := &s.reading, &s.writing
	r.try = func(fd uintptr) bool {
		r.n, r.err = read(fd, r.p)
		return !errors.Is(r.err, syscall.EAGAIN)
	}
	w.try = func(fd uintptr) bool {
		w.n, w.err = s.writeSome(fd, w.p)
		return true
	}
	return s, nil
}

// Quiet takes the result of a TCP dial or accept, and gives it as a Conn. Unlike
// those of package net, a Conn's reads and writes wake no other thread.
func Quiet(c net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	s, err := New(c.(Socket))
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Under returns the Conn beneath a TLS connection from Dial or Serve.
func Under(c *tls.Conn) *Conn { return c.NetConn().(*Conn) }

// Read is for one goroutine at a time.
func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if c.BeforeRead != nil {
		c.BeforeRead()
	}
	if c.simulated != nil {
		return c.simulated.Read(p)
	}
	r := &c.reading
	r.p = p
	err := c.raw.Read(r.try)
	r.p = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, r.err
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}

// Unread reports whether the kernel holds bytes that have yet to be read. A simulated machine is never behind.
func (c *Conn) Unread() (unread bool) {
	if c.simulated == nil {
		_ = c.raw.Control(func(fd uintptr) { // A closed connection has none.
			n, _ := peek(fd, make([]byte, 1))
			unread = n > 0
		})
	}
	return unread
}

// Detach makes later writes return at once. What the kernel will not take joins
// a backlog, which the caller must bound. Each time that a backlog has been
// written out, drained runs on a goroutine of its own.
//
// Writes then go straight to the descriptor, so nothing but c may close it.
func (c *Conn) Detach(drained func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drained = drained
	if err := c.control(func(fd uintptr) { c.fd = fd }); err != nil {
		c.err = err
	}
}

func (c *Conn) Write(p []byte) (int, error) {
	c.wrote.Store(true)
	c.mu.Lock()
	if c.drained == nil {
		defer c.mu.Unlock()
		n, err := c.tryWrite(p)
		if err != nil || n == len(p) {
			return n, err
		}
		c.mu.Unlock()
		defer c.mu.Lock()
		m, err := c.Conn.Write(p[n:])
		return n + m, err
	}
	defer c.mu.Unlock()
	switch {
	case c.err != nil:
	case c.corked:
		c.gathered = append(c.gathered, p...)
	case c.draining:
		c.postpone(p)
	default:
		c.send(p)
	}
	if c.err != nil {
		return 0, c.err
	}
	return len(p), nil
}

// writeSome writes what the kernel will take now.
func (c *Conn) writeSome(fd uintptr, p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if c.simulated != nil {
		return c.simulated.TryWrite(p)
	}
	n, err := write(fd, p)
	if errors.Is(err, syscall.EAGAIN) {
		return 0, nil
	}
	return n, err
}

// control runs f on the descriptor, if there is one.
func (c *Conn) control(f func(fd uintptr)) error {
	if c.simulated != nil {
		return nil
	}
	return c.raw.Control(f)
}

// fail closes the descriptor, and makes later writes return cause. It needs c.mu.
func (c *Conn) fail(cause error) error {
	if c.err == nil {
		c.err = cause
	}
	c.closed.Store(true)
	return c.Conn.Close()
}

func (c *Conn) tryWrite(p []byte) (int, error) {
	if c.simulated != nil {
		return c.simulated.TryWrite(p)
	}
	w := &c.writing
	w.p = p
	err := c.raw.Write(w.try)
	w.p = nil
	if err == nil {
		err = w.err
	}
	if err != nil {
		return 0, err
	}
	return w.n, nil
}

// send gives p to the kernel, and leaves the rest to a goroutine.
func (c *Conn) send(p []byte) {
	n, err := c.writeSome(c.fd, p)
	if err != nil {
		_ = c.fail(err) // so that the reader finds out
	} else if n < len(p) {
		c.draining = true
		c.postpone(p[n:])
		go c.drain()
	}
}

// A block is a piece of a backlog. One slice would be copied each time that it grew, and held until its last byte had left.
type block struct {
	room *[blockSize]byte
	used int
}

const blockSize = 64 << 10

var blocks = sync.Pool{New: func() any { return &block{room: new([blockSize]byte)} }}

// postpone adds p to the backlog. It needs c.mu.
func (c *Conn) postpone(p []byte) {
	c.waiting.Add(int64(len(p)))
	for len(p) > 0 {
		if len(c.backlog) == 0 || c.backlog[len(c.backlog)-1].used == blockSize {
			c.backlog = append(c.backlog, blocks.Get().(*block))
		}
		b := c.backlog[len(c.backlog)-1]
		n := copy(b.room[b.used:], p)
		b.used, p = b.used+n, p[n:]
	}
}

func (c *Conn) drain() {
	c.mu.Lock()
	var err error
	for err == nil && len(c.backlog) > 0 {
		b := c.backlog[0]
		c.backlog[0], c.backlog = nil, c.backlog[1:]
		c.mu.Unlock()
		_, err = c.Conn.Write(b.room[:b.used])
		c.waiting.Add(-int64(b.used))
		b.used = 0
		blocks.Put(b)
		c.mu.Lock()
	}
	c.draining, c.backlog = false, nil
	c.waiting.Store(0)
	if err != nil || c.closing {
		_ = c.fail(cmp.Or(err, net.ErrClosed))
	}
	open, drained := c.err == nil, c.drained
	c.mu.Unlock()
	if open {
		drained()
	}
}

// Gather runs f, and gives all that it wrote to the kernel in one call. scratch
// is room to gather in; Gather returns it, perhaps grown, for another use.
func (c *Conn) Gather(scratch []byte, f func()) []byte {
	c.mu.Lock()
	if c.draining {
		c.mu.Unlock()
		f()
		return scratch
	}
	c.corked, c.gathered = true, scratch[:0]
	c.mu.Unlock()
	f()
	c.mu.Lock()
	defer c.mu.Unlock()
	scratch, c.gathered, c.corked = c.gathered, nil, false
	if c.err == nil {
		c.send(scratch)
	}
	return scratch
}

// Backlog returns how many accepted bytes the kernel has not taken yet.
func (c *Conn) Backlog() int { return int(c.waiting.Load()) }

// Wrote reports whether there has been a write since its last call.
func (c *Conn) Wrote() bool { return c.wrote.Swap(false) }

// Hearing returns when the peer's last packet came, and the round trip to it. If the peer has acknowledged
// everything, or the system does not say, that time is now.
func (c *Conn) Hearing() (last time.Time, trip time.Duration) {
	h := c.silence()
	return time.Now().Add(-h.quiet), h.trip
}

// Acknowledged reports whether the peer's kernel keeps up with what was sent, as far as the system says.
func (c *Conn) Acknowledged() bool { return c.silence().quiet == 0 }

// A silence is what the kernel knows of a peer that has yet to acknowledge everything.
type silence struct {
	quiet, trip time.Duration
	inFlight    bool // otherwise the bytes wait for the peer's window
}

func (c *Conn) silence() (s silence) {
	if c.simulated != nil {
		s.quiet, s.trip = c.simulated.Hearing()
		s.inFlight = s.quiet > 0
	}
	_ = c.control(func(fd uintptr) { s = hearing(fd) }) // fails only if c is closed
	return s
}

// Closed reports whether the descriptor has been closed.
func (c *Conn) Closed() bool { return c.closed.Load() }

// Close closes the connection once its backlog is written.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closing = true
	if c.draining {
		return c.SetWriteDeadline(deadline(lingerTime))
	}
	return c.fail(net.ErrClosed)
}

// Nearby says that the peer is a server close by, so that a lost packet is sent
// again well before the usual 200 ms.
func (c *Conn) Nearby() {
	_ = c.control(func(fd uintptr) { setResendTime(fd, resendTime) }) // fails only if c is closed
}

// Abort closes the connection now.
func (c *Conn) Abort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.fail(net.ErrClosed) // it may be closed already
}

// Reset is Abort for a peer that has been given up. The kernel would otherwise send the unacknowledged bytes again for minutes.
// After a cut, thousands of such sockets would all get through at one instant, and each would draw replies.
func (c *Conn) Reset() {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if c is closed
	}
	c.Abort()
}

// A SimulatedConn is a simulated TCP connection. It has no descriptor, so its SyscallConn fails.
type SimulatedConn interface {
	net.Conn
	syscall.Conn
	// TryWrite writes as much as fits without waiting.
	TryWrite(p []byte) (int, error)
	// Hearing returns for how long the peer has left data unacknowledged, and the round trip to it.
	Hearing() (quiet, trip time.Duration)
}
