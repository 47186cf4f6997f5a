package link

import (
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// A tcpConn is the phone's end of a TCP connection.
type tcpConn struct {
	socket
	up, down stream
	// ending is how the server ended the connection, and ended says that the phone knows.
	ending error
	ended  bool
	// full says that the kernel takes no more until it has news.
	full bool
	// writers counts the calls that wait for room.
	writers int
}

func (c *tcpConn) advance(horizon moment) moment {
	if c.failed != nil && !c.up.ending {
		c.up.end(now())
	}
	moved, next := c.up.advance(horizon)
	c.upload()
	if c.up.blocked() { // the upload may have made room
		next = min(next, c.up.acks.first())
	}
	next = min(next, c.up.next())
	if c.failed != nil {
		if c.up.ends <= horizon || c.full {
			c.release()
			return never
		}
		return next
	}
	c.download()
	came, nextDown := c.down.advance(horizon)
	ended := c.down.ends <= horizon
	if moved && c.writers > 0 || came || ended != c.ended {
		c.ended = ended
		c.signal()
	}
	return min(next, nextDown)
}

// upload gives the server what has crossed the link.
func (c *tcpConn) upload() {
	if c.news&writable != 0 {
		c.news &^= writable
		c.full = false
	}
	for c.up.arrived > 0 && !c.full && !c.silent {
		n, err := c.transmit(c.up.Bytes()[:c.up.arrived])
		c.full = errors.Is(err, unix.EAGAIN)
		if err != nil && !c.full {
			n = c.up.arrived
			c.noteEnd(err)
		}
		c.up.consume(n)
		if c.writers > 0 {
			c.changed.Broadcast()
		}
	}
}

// download puts what the server has sent on the link.
func (c *tcpConn) download() {
	if c.news&readable == 0 {
		return
	}
	buf := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buf)
	for c.news&readable != 0 && !c.down.ending && c.down.unsent < bufferBytes && c.down.arrived < bufferBytes {
		n, came, err := receive(c.fd, buf[:])
		switch {
		case errors.Is(err, unix.EAGAIN):
			c.news &^= readable | hungUp
		case err != nil || n == 0:
			c.noteEnd(err)
			c.down.end(now())
		default:
			c.down.write(came, buf[:n])
			if n < len(buf) && c.news&hungUp == 0 {
				c.news &^= readable // another read would find nothing
			}
		}
	}
}

// noteEnd keeps the first cause. The kernel tells of a reset only once, whether to a read or to a write.
func (c *tcpConn) noteEnd(err error) {
	switch {
	case c.ending != nil:
	case err == nil, errors.Is(err, unix.EPIPE):
		c.ending = io.EOF
	default:
		c.ending = &net.OpError{Op: "read", Net: "tcp", Addr: c.remote, Err: os.NewSyscallError("read", err)}
	}
}

func (c *tcpConn) tryRead(p []byte) (int, error) {
	switch {
	case c.failed != nil:
		return 0, c.failed
	case c.down.arrived == 0 && c.ended:
		return 0, c.ending
	}
	full := c.down.arrived >= bufferBytes
	n := copy(p, c.down.consume(len(p)))
	if full {
		c.step()
	}
	return n, nil
}

func (c *tcpConn) Write(p []byte) (written int, err error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.link.ideal && c.up.Len() == 0 && c.failed == nil && !c.silent && now() >= c.link.pausedUntil {
		var sendErr error
		written, sendErr = c.transmit(p)
		if sendErr != nil && !errors.Is(sendErr, unix.EAGAIN) {
			c.noteEnd(sendErr)
		}
	}
	for c.failed == nil && !c.silent && written < len(p) {
		room := bufferBytes - c.up.unsent - max(c.up.arrived-bufferBytes, 0)
		if c.receiver != nil {
			room = len(p)
		}
		if room <= 0 {
			c.writers++
			c.changed.Wait()
			c.writers--
			continue
		}
		n := min(len(p)-written, room)
		c.up.write(now(), p[written:][:n])
		written += n
		c.step()
	}
	if c.failed != nil {
		return written, c.failed
	}
	return len(p), nil
}
