package link

import (
	"errors"

	"golang.org/x/sys/unix"
)

const (
	udpHeaders  = 28
	maxDatagram = 1500 - udpHeaders
	// maxUnread stands for the phone's receive buffer, and for what the link holds on the way to it.
	maxUnread = 4096
)

// A udpConn is the phone's end of a UDP socket.
type udpConn struct {
	socket
	up, down queue
	arrived  fifo[int] // the sizes of the datagrams at the front of down that the phone may read
}

func (c *udpConn) advance(horizon moment) moment {
	for c.up.next() <= horizon && !c.silent {
		_, _ = c.transmit(c.up.take(c.up.packets.pop().size)) // a failure is a loss
	}
	if c.failed != nil {
		if c.up.packets.len() == 0 || c.silent {
			c.release()
		}
		return c.up.next()
	}
	if c.news&readable != 0 {
		c.news = 0
		c.receive()
	}
	for c.down.next() <= horizon {
		c.arrived.push(c.down.packets.pop().size)
		c.signal()
	}
	return min(c.up.next(), c.down.next())
}

// receive puts what the server has sent on the link.
func (c *udpConn) receive() {
	buf := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buf)
	for {
		n, came, err := receive(c.fd, buf[:])
		if errors.Is(err, unix.ECONNREFUSED) || n > maxDatagram {
			continue // mobile networks seldom pass ICMP, and never a larger packet
		}
		if err != nil {
			return
		}
		arrival, ok := c.link.carry(&c.link.down, came, n+udpHeaders)
		if ok && c.down.packets.len()+c.arrived.len() < maxUnread {
			c.down.Write(buf[:n])
			c.down.packets.push(packet{arrival, n})
		}
	}
}

func (c *udpConn) tryRead(p []byte) (int, error) {
	if c.failed != nil || c.arrived.len() == 0 {
		return 0, c.failed
	}
	return copy(p, c.down.take(c.arrived.pop())), nil
}

func (c *udpConn) Write(p []byte) (int, error) {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.failed != nil {
		return 0, c.failed
	}
	arrival, ok := l.carry(&l.up, now(), len(p)+udpHeaders)
	if ok && len(p) <= maxDatagram && !c.silent {
		c.up.Write(p)
		c.up.packets.push(packet{arrival, len(p)})
		c.step()
	}
	return len(p), nil
}
