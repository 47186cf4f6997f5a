package link

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	udpHeaders  = 28
	maxDatagram = 1500 - udpHeaders
	// maxUnread stands for the phone's receive buffer.
	maxUnread = 256
)

// A udpConn is the phone's end of a UDP socket. It has no deadlines.
type udpConn struct {
	*socket
	changed sync.Cond // on the link's lock, which guards what follows
	unread  [][]byte
	end     error
	// lastArrival is when the last datagram that the phone sent reaches the socket.
	lastArrival time.Time
}

func newUDPConn(s *socket) *udpConn {
	c := &udpConn{socket: s}
	c.changed.L = &s.link.mu
	s.abort = func() { c.fail(errAborted) }
	go c.receive()
	return c
}

func (c *udpConn) fail(err error) {
	c.end = err
	c.changed.Broadcast()
}

// receive puts what the server sends on the link.
func (c *udpConn) receive() {
	l, buf := c.link, make([]byte, maxDatagram+1)
	for {
		n, err := c.socket.Read(buf)
		if errors.Is(err, syscall.ECONNREFUSED) || n > maxDatagram {
			continue // mobile networks seldom pass ICMP, and never a larger packet
		}
		if err != nil {
			return
		}
		datagram := bytes.Clone(buf[:n])
		l.mu.Lock()
		arrival, ok := l.carry(&l.down, time.Now(), n+udpHeaders)
		l.mu.Unlock()
		if ok {
			l.timers.at(arrival, func() { c.arrive(datagram) })
		}
	}
}

func (c *udpConn) arrive(datagram []byte) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if len(c.unread) < maxUnread && !c.lost.Load() {
		c.unread = append(c.unread, datagram)
		c.changed.Signal()
	}
}

func (c *udpConn) Read(p []byte) (int, error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	for len(c.unread) == 0 && c.end == nil {
		c.changed.Wait()
	}
	if c.end != nil {
		return 0, c.end
	}
	n := copy(p, c.unread[0])
	c.unread[0], c.unread = nil, c.unread[1:]
	return n, nil
}

func (c *udpConn) Write(p []byte) (int, error) {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.end != nil {
		return 0, c.end
	}
	arrival, ok := l.carry(&l.up, time.Now(), len(p)+udpHeaders)
	if ok && len(p) <= maxDatagram {
		datagram := bytes.Clone(p)
		c.lastArrival = arrival
		l.timers.at(arrival, func() { _, _ = c.socket.Write(datagram) }) // a failure is a loss
	}
	return len(p), nil
}

// Close lets what has been sent arrive first.
func (c *udpConn) Close() error {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	c.fail(net.ErrClosed)
	c.link.timers.at(c.lastArrival, func() { go c.socket.Close() })
	return nil
}
