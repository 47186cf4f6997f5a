package link

import "time"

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
	link *Link
	way  *direction

	// The queue's first arrived bytes have reached the receiver, and its last unsent ones have yet to leave.
	queue
	arrived, unsent int
	// ending says that the sender has ended the stream, and ends when the receiver knows, once that is on its way.
	ending bool
	ends   moment

	window, threshold float64      // in segments
	acks              fifo[moment] // when each segment in flight will be acknowledged
	lastSent          moment
	lastArrival       moment
	recovered         moment // until then, more losses do not shrink the window again
}

func (s *stream) init(l *Link, way *direction) {
	s.link, s.way, s.ends = l, way, never
	s.window, s.threshold = initialWindow, bufferBytes/segmentBytes
}

func (s *stream) timeout() time.Duration { return s.link.rtt + leastTimeout }

// write takes bytes that the sender had at t.
func (s *stream) write(t moment, p []byte) {
	s.resume(t)
	s.Write(p)
	s.unsent += len(p)
	s.send(t)
}

// end is the sender's last word, at t.
func (s *stream) end(t moment) {
	s.resume(t)
	s.ending = true
	s.send(t)
}

// blocked reports whether bytes wait for an acknowledgement.
func (s *stream) blocked() bool { return s.unsent > 0 && s.arrived < bufferBytes && s.acks.len() > 0 }

// resume sends what acknowledgements have made room for by t, each at its own time.
func (s *stream) resume(t moment) {
	for s.blocked() && s.acks.first() <= t {
		s.send(s.acks.first())
	}
}

// advance reports whether anything has left or arrived by the horizon, and when the next thing will.
func (s *stream) advance(horizon moment) (moved bool, next moment) {
	arrived, unsent := s.arrived, s.unsent
	s.resume(horizon)
	for s.next() <= horizon {
		s.arrived += s.packets.pop().size
	}
	next = s.next()
	if s.blocked() {
		next = min(next, s.acks.first())
	}
	if s.ends > horizon {
		next = min(next, s.ends)
	}
	return s.arrived != arrived || s.unsent != unsent, next
}

// consume removes up to n bytes that have arrived. They stay valid until the next write.
func (s *stream) consume(n int) []byte {
	full := s.arrived >= bufferBytes
	p := s.take(min(n, s.arrived))
	s.arrived -= len(p)
	if full {
		s.send(now())
	}
	return p
}

// send puts on the link, at t, as much as the window allows.
func (s *stream) send(t moment) {
	t = max(t, s.lastSent)
	if s.link.ideal && t >= s.link.pausedUntil && t >= s.lastArrival && s.unsent > 0 {
		s.packets.push(packet{t, s.unsent})
		s.unsent = 0
	}
	s.takeAcks(t)
	for s.unsent > 0 && s.acks.len() < int(s.window) && s.arrived < bufferBytes {
		size := min(s.unsent, segmentBytes)
		s.unsent -= size
		s.packets.push(packet{s.transmit(t, size), size})
	}
	if s.unsent == 0 && s.ending && s.ends == never {
		s.ends = s.transmit(t, 0)
	}
}

// takeAcks opens the window for what has been acknowledged by t, and closes it again after a rest.
func (s *stream) takeAcks(t moment) {
	for s.acks.len() > 0 && s.acks.first() <= t {
		s.acks.pop()
		if s.window < s.threshold {
			s.window++
		} else {
			s.window += 1 / s.window
		}
	}
	if s.acks.len() == 0 && t-s.lastSent > s.timeout() {
		s.window = min(s.window, initialWindow)
	}
}

// transmit sends one segment, again if need be, and returns when it and all before it have come.
func (s *stream) transmit(t moment, size int) moment {
	arrival, ok := s.link.carry(s.way, t, size+tcpHeaders)
	if !ok {
		arrival = s.retransmit(t, size)
	}
	s.lastSent, s.lastArrival = t, max(arrival, s.lastArrival)
	s.acks.push(s.lastArrival + s.link.rtt/2)
	return s.lastArrival
}

// retransmit returns when a segment that was lost at t arrives after all.
func (s *stream) retransmit(t moment, size int) moment {
	l, timeout := s.link, s.timeout()
	again := t + timeout
	if s.unsent >= duplicateAcks*segmentBytes && t >= l.pausedUntil {
		again = max(t, s.way.free) + l.rtt
	}
	for again < l.pausedUntil || l.loses() {
		timeout *= 2
		again += timeout
	}
	if t > s.recovered {
		s.threshold = max(s.window*backOff, 2)
		s.window, s.recovered = s.threshold, again
	}
	return again + s.way.transfer(size+tcpHeaders) + l.rtt/2
}
