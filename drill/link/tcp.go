package link

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// These are Linux's figures, on a path whose packets hold 1,500 bytes.
const (
	segmentBytes, tcpHeaders = 1448, 52
	initialWindow            = 10 // segments
	leastTimeout             = 200 * time.Millisecond
	// A loss is noticed in one round trip if so many segments follow it.
	duplicateAcks = 3
	// backOff is the part of its window that CUBIC keeps after a loss.
	backOff = 0.7
	// bufferBytes stands for each side's buffers.
	bufferBytes = 256 << 10
)

// A stream is one direction of a TCP connection, from the sender's buffer to the receiver's.
// Its link's lock guards it.
type stream struct {
	link    *Link
	way     *direction
	changed sync.Cond

	unsent, unread bytes.Buffer
	// ending is how the sender ended the stream, and end is set once the receiver knows.
	ending, end error
	ended       bool // ending is on its way

	window, threshold float64     // in segments
	acks              []time.Time // when each segment in flight will be acknowledged
	lastSent          time.Time
	lastArrival       time.Time
	recovered         time.Time // until then, more losses do not shrink the window again
	waking            bool      // a timer will call send
}

func (s *stream) init(l *Link, way *direction) {
	s.link, s.way, s.changed.L = l, way, &l.mu
	s.window, s.threshold = initialWindow, bufferBytes/segmentBytes
}

func (s *stream) timeout() time.Duration { return s.link.rtt() + leastTimeout }

// send puts on the link as much as the window allows.
func (s *stream) send() {
	now := time.Now()
	s.takeAcks(now)
	for s.unsent.Len() > 0 && len(s.acks) < int(s.window) && s.unread.Len() < bufferBytes {
		segment := bytes.Clone(s.unsent.Next(segmentBytes))
		s.transmit(now, len(segment), func() { s.unread.Write(segment) })
		s.changed.Broadcast()
	}
	switch {
	case s.unsent.Len() == 0 && s.ending != nil && !s.ended:
		s.ended = true
		s.transmit(now, 0, func() { s.end = s.ending })
	case s.unsent.Len() > 0 && len(s.acks) > 0 && !s.waking:
		s.waking = true
		s.at(s.acks[0], func() {
			s.waking = false
			s.send()
		})
	}
}

// takeAcks opens the window for what has been acknowledged by now, and closes it again after a rest.
func (s *stream) takeAcks(now time.Time) {
	for ; len(s.acks) > 0 && !s.acks[0].After(now); s.acks = s.acks[1:] {
		if s.window < s.threshold {
			s.window++
		} else {
			s.window += 1 / s.window
		}
	}
	if len(s.acks) == 0 && now.Sub(s.lastSent) > s.timeout() {
		s.window = min(s.window, initialWindow)
	}
}

// transmit sends one segment, again if need be, and calls arrived once it and all before it have come.
func (s *stream) transmit(now time.Time, size int, arrived func()) {
	l := s.link
	arrival, ok := l.carry(s.way, now, size+tcpHeaders)
	if !ok {
		arrival = s.retransmit(now, size)
	}
	s.lastSent, s.lastArrival = now, latest(arrival, s.lastArrival)
	s.acks = append(s.acks, s.lastArrival.Add(l.rtt()/2))
	s.at(s.lastArrival, arrived)
}

// retransmit returns when a segment that was lost at now arrives after all.
func (s *stream) retransmit(now time.Time, size int) time.Time {
	l, timeout := s.link, s.timeout()
	again := now.Add(timeout)
	if s.unsent.Len() >= duplicateAcks*segmentBytes && !now.Before(l.pausedUntil) {
		again = latest(now, s.way.free).Add(l.rtt())
	}
	for again.Before(l.pausedUntil) || l.loses() {
		timeout *= 2
		again = again.Add(timeout)
	}
	if now.After(s.recovered) {
		s.threshold = max(s.window*backOff, 2)
		s.window, s.recovered = s.threshold, again
	}
	return again.Add(s.way.transfer(size+tcpHeaders) + l.rtt()/2)
}

// at calls do under the lock, and wakes whoever waits for the stream.
func (s *stream) at(t time.Time, do func()) {
	s.link.timers.at(t, func() {
		s.link.mu.Lock()
		defer s.link.mu.Unlock()
		do()
		s.changed.Broadcast()
	})
}

// write waits for room, unless stop returns an error.
func (s *stream) write(p []byte, stop func() error) (int, error) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for written := 0; ; s.changed.Wait() {
		if err := stop(); err != nil {
			return written, err
		}
		n := min(len(p)-written, bufferBytes-s.unsent.Len())
		s.unsent.Write(p[written:][:n])
		written += n
		s.send()
		if written == len(p) {
			return written, nil
		}
	}
}

// read waits for bytes or the end, unless stop returns an error.
func (s *stream) read(p []byte, stop func() error) (int, error) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for ; ; s.changed.Wait() {
		if err := stop(); err != nil {
			return 0, err
		}
		if s.unread.Len() > 0 {
			defer s.send() // the receiver has room again
			return s.unread.Read(p)
		}
		if s.end != nil {
			return 0, s.end
		}
	}
}

func (s *stream) finish(err error) {
	s.ending = err
	s.send()
}

// A tcpConn is the phone's end of a TCP connection.
type tcpConn struct {
	*socket
	up, down stream
	// The link's lock guards these.
	failed                      error
	readDeadline, writeDeadline deadline
}

func newTCPConn(s *socket) *tcpConn {
	c := &tcpConn{socket: s}
	c.up.init(s.link, &s.link.up)
	c.down.init(s.link, &s.link.down)
	s.abort = func() { c.fail(errAborted) }
	go c.upload()
	go c.download()
	return c
}

func (c *tcpConn) fail(err error) {
	c.failed = err
	c.up.finish(io.EOF)
	c.up.changed.Broadcast()
	c.down.changed.Broadcast()
}

const copyBytes = 4 << 10

// upload gives the server what has crossed the link, and closes the socket after the phone has.
func (c *tcpConn) upload() {
	defer c.socket.Close()
	buf := make([]byte, copyBytes)
	for {
		n, err := c.up.read(buf, func() error { return nil })
		if err != nil {
			return
		}
		_, _ = c.socket.Write(buf[:n]) // download sees the failure too
	}
}

// download puts what the server sends on the link.
func (c *tcpConn) download() {
	buf := make([]byte, copyBytes)
	for {
		n, err := c.socket.Read(buf)
		if err == nil {
			_, err = c.down.write(buf[:n], func() error { return c.failed })
		}
		if err != nil {
			c.link.mu.Lock()
			defer c.link.mu.Unlock()
			c.down.finish(err)
			return
		}
	}
}

func (c *tcpConn) Read(p []byte) (int, error) {
	return c.down.read(p, func() error { return c.readDeadline.or(c.failed) })
}

func (c *tcpConn) Write(p []byte) (int, error) {
	return c.up.write(p, func() error { return c.writeDeadline.or(c.failed) })
}

func (c *tcpConn) Close() error {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	c.fail(net.ErrClosed)
	return nil
}

func (c *tcpConn) SetDeadline(t time.Time) error {
	c.writeDeadline.set(t, &c.up.changed)
	return c.SetReadDeadline(t)
}

func (c *tcpConn) SetReadDeadline(t time.Time) error {
	c.readDeadline.set(t, &c.down.changed)
	return nil
}

func (c *tcpConn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.set(t, &c.up.changed)
	return nil
}

// A deadline wakes those who wait on a condition.
type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) set(t time.Time, waiting *sync.Cond) {
	waiting.L.Lock()
	defer waiting.L.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	d.at = t
	if !t.IsZero() {
		d.timer = time.AfterFunc(time.Until(t), func() {
			waiting.L.Lock()
			defer waiting.L.Unlock()
			waiting.Broadcast()
		})
	}
}

// or returns err, or else the error for a deadline that has passed.
func (d *deadline) or(err error) error {
	if err == nil && !d.at.IsZero() && !time.Now().Before(d.at) {
		return os.ErrDeadlineExceeded
	}
	return err
}
