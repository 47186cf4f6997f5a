package simnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

const (
	// window is how much one direction of a stream holds, on the way and unread, as two kernels' buffers do.
	window = 512 << 10
	// resendTime is what a lost packet costs a stream beyond a round trip. It doubles with each loss in a row.
	resendTime = 200 * time.Millisecond
)

// A pipe is one direction of a stream.
type pipe struct {
	waiter
	from, to *Machine
	opening  string // the first write

	flight []segment
	ready  [][]byte
	size   int   // of both
	end    error // what the reader gets after ready, once that has arrived
	// deaf says that the reader has closed, and broken that the writer has learned so.
	deaf, broken bool
	dropped      bool // nothing more arrives
}

// A segment is one write, or with end set the last word of the writer.
type segment struct {
	data      []byte
	end       error
	sent, due time.Time
}

func newPipe(from, to *Machine) *pipe {
	p := &pipe{from: from, to: to}
	p.init(from.net)
	return p
}

func (p *pipe) send(s segment) {
	n := p.from.net
	path := n.path(p.from, p.to)
	delay := n.flightTime(path) + n.queueTime(p.from, p.to)
	for wait := resendTime + 2*path.Delay; wait < time.Minute && n.happens(path.Loss); wait *= 2 {
		delay += wait
	}
	s.sent = time.Now()
	s.due = s.sent.Add(delay)
	p.flight, p.size = append(p.flight, s), p.size+len(s.data)
	if delay > 0 {
		time.AfterFunc(delay, func() {
			p.L.Lock()
			defer p.L.Unlock()
			p.deliver()
		})
	}
	p.deliver()
}

// deliver hands over, in order, the segments that are due.
func (p *pipe) deliver() {
	if p.dropped {
		return
	}
	n := p.from.net
	cut := n.path(p.from, p.to).Cut
	for now := time.Now(); !cut && len(p.flight) > 0 && !p.flight[0].due.After(now); p.flight = p.flight[1:] {
		switch s := p.flight[0]; {
		case p.deaf:
			p.broken = true
		case s.end != nil:
			p.end = s.end
		default:
			p.ready = append(p.ready, s.data)
		}
		p.flight[0] = segment{}
		p.Broadcast()
	}
	if cut && len(p.flight) > 0 {
		n.pipes[p] = struct{}{}
	} else {
		delete(n.pipes, p)
	}
}

// A conn is one end of a stream. It implements sock.SimulatedConn.
type conn struct {
	in, out          *pipe
	local, remote    netip.AddrPort
	reading, writing deadline
	closed           bool
}

func (c *conn) Read(b []byte) (n int, err error) {
	p := c.in
	p.L.Lock()
	defer p.L.Unlock()
	for {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case p.to.paused:
		case c.reading.passed():
			return 0, os.ErrDeadlineExceeded
		case len(p.ready) > 0 || len(b) == 0:
			return p.take(b), nil
		case p.end != nil:
			return 0, p.end
		}
		p.Wait()
	}
}

func (p *pipe) take(b []byte) (n int) {
	for n < len(b) && len(p.ready) > 0 {
		copied := copy(b[n:], p.ready[0])
		n += copied
		if p.ready[0] = p.ready[0][copied:]; len(p.ready[0]) == 0 {
			p.ready[0], p.ready = nil, p.ready[1:]
		}
	}
	p.size -= n
	p.Broadcast()
	return n
}

func (c *conn) TryWrite(b []byte) (int, error) {
	c.out.L.Lock()
	defer c.out.L.Unlock()
	return c.tryWrite(b)
}

func (c *conn) tryWrite(b []byte) (int, error) {
	p := c.out
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.writing.passed():
		return 0, os.ErrDeadlineExceeded
	case p.broken:
		return 0, syscall.EPIPE
	}
	n := min(len(b), window-p.size)
	if n > 0 {
		if p.opening == "" {
			p.opening = string(b[:n])
		}
		p.from.net.observe(Packet{From: p.from.name, To: p.to.name, Size: n, Opening: p.opening})
		p.send(segment{data: bytes.Clone(b[:n])})
	}
	return n, nil
}

func (c *conn) Write(b []byte) (n int, err error) {
	c.out.L.Lock()
	defer c.out.L.Unlock()
	for {
		more, err := c.tryWrite(b[n:])
		if n += more; n == len(b) || err != nil {
			return n, err
		}
		if more == 0 {
			c.out.Wait()
		}
	}
}

func (c *conn) Close() error {
	c.in.L.Lock()
	defer c.in.L.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.close(io.EOF)
	return nil
}

// reset fails this end's reads and writes at once, and loses what was on its way to it.
func (c *conn) reset() {
	in := c.in
	in.flight, in.ready, in.size, in.end, c.out.broken = nil, nil, 0, syscall.ECONNRESET, true
	in.Broadcast()
	c.out.Broadcast()
}

// close has the peer read end after all that was written.
func (c *conn) close(end error) {
	c.closed = true
	c.reading.stop()
	c.writing.stop()
	delete(c.out.from.conns, c)
	c.in.deaf, c.in.ready, c.in.size = true, nil, 0
	c.in.Broadcast()
	c.out.send(segment{end: end})
	c.out.Broadcast()
}

func (c *conn) Hearing() (quiet, trip time.Duration) {
	p := c.out
	p.L.Lock()
	defer p.L.Unlock()
	if len(p.flight) > 0 {
		quiet = time.Since(p.flight[0].sent) + 1 // The peer was last heard before that write.
	}
	return quiet, 2 * p.from.net.path(p.from, p.to).Delay
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadline(&c.reading, t, c.in) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writing, t, c.out) }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) setDeadline(d *deadline, t time.Time, p *pipe) error {
	p.L.Lock()
	defer p.L.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	d.set(t, &p.waiter)
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (*conn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
