package front

import (
	"sync/atomic"

	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/relay/quic/loop"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
)

// leastProgress is how much of its backlog a phone must take in each hop.StallTime.
const leastProgress = 16 << 10

// hurriedWrites is how many of a response's first writes a user may be waiting for. The very first may be the node's heartbeat.
const hurriedWrites = 2

// These are the kinds of message that a stream posts to itself.
const (
	write = iota
	// writeResponse is a write that is no interim response.
	writeResponse
	finish
	reset
	hold
	release
)

// A stream is the channel of one reply over QUIC. Any goroutine may use it, since it acts by posting to its loop.
type stream struct {
	reply
	loop *loop.Loop
	// queued counts the bytes that are on their way to the loop, and those in unsent.
	queued atomic.Int64
	// direct is set while the loop itself writes a reply that no other goroutine knows of. The bytes then leave in this turn.
	direct bool

	// Only the loop uses these.
	finished  bool
	responses uint8 // writes of the response, up to hurriedWrites
	quic      *quic.Stream
	// unsent counts what has been written since the QUIC stream became full, and is zero while it is not.
	unsent int
	// stall runs while the QUIC stream is full. taken is unsent less what was buffered, when it was last set.
	stall quic.Timer
	taken int
	holds int
	beats loopTimer
	// request is the other half of the QUIC stream.
	request *request
}

func (s *stream) post(kind int, p []byte) {
	if s.direct {
		s.act(kind, p)
		return
	}
	s.loop.Post(s, kind, p)
	s.loop.Wake()
}

func (s *stream) send(p []byte) (behind bool) {
	behind = !s.direct && s.queued.Add(int64(len(p))) > maxBacklog
	if s.started {
		s.postLocked(writeResponse, p)
	} else {
		s.postLocked(write, p)
	}
	return behind
}

// postLocked is post for the holder of the reply's lock. A link's reader leaves its letters until it has read all that has come.
func (s *stream) postLocked(kind int, p []byte) {
	if s.batch == nil {
		s.post(kind, p)
		return
	}
	s.loop.Post(s, kind, p)
	s.batch.Attend(s.loop)
}

func (s *stream) backlog() int   { return int(s.queued.Load()) }
func (s *stream) close()         { s.post(finish, nil) }
func (s *stream) abort()         { s.post(reset, nil) }
func (s *stream) replied(*reply) { s.postLocked(finish, nil) }

// Hold implements link.Stream.
func (s *stream) Hold() { s.post(hold, nil) }

// Release implements link.Stream.
func (s *stream) Release(*link.Batch) { s.post(release, nil) }

// Deliver implements loop.Recipient.
func (s *stream) Deliver(kind int, p []byte) {
	full := s.act(kind, p)
	switch {
	case s.unsent > 0:
		s.unsent += len(p)
	case full:
		s.unsent = len(p)
		s.stall.Fire = s.checkProgress
		s.awaitProgress()
	default:
		s.dequeue(len(p))
	}
}

// act reports whether a write has left the QUIC stream full.
func (s *stream) act(kind int, p []byte) (full bool) {
	switch kind {
	case writeResponse:
		full = s.act(write, p)
		if s.responses < hurriedWrites {
			s.responses++
			s.beats.Stop()
			s.quic.Hurry()
		}
		return full
	case write:
		return !s.finished && s.quic.Write(p)
	case finish:
		if !s.finished {
			s.finished = true
			s.quic.Close()
			s.request.discard()
		}
	case reset:
		s.drop()
	case hold:
		s.changeHolds(1)
	case release:
		if s.changeHolds(-1); s.request.stage == inBody {
			s.request.awaitMore()
		}
	}
	return false
}

// changeHolds withholds credit from the phone while there are more holds than releases.
func (s *stream) changeHolds(change int) {
	s.holds += change
	switch {
	case s.holds == 1 && change > 0:
		s.quic.Hold()
	case s.holds == 0 && change < 0:
		s.quic.Release()
	}
}

func (s *stream) dequeue(n int) {
	if left := s.queued.Add(int64(-n)); left <= maxBacklog && left+int64(n) > maxBacklog {
		s.drained()
	}
}

// caughtUp follows the sending of all that the QUIC stream held.
func (s *stream) caughtUp() {
	s.loop.Endpoint().StopTimer(&s.stall)
	sent := s.unsent
	s.unsent = 0
	s.dequeue(sent)
}

func (s *stream) awaitProgress() {
	endpoint := s.loop.Endpoint()
	s.taken = s.unsent - s.quic.Buffered()
	endpoint.SetTimer(&s.stall, endpoint.Now().Add(hop.StallTime))
}

func (s *stream) checkProgress() {
	if s.unsent-s.quic.Buffered()-s.taken < leastProgress {
		s.drop()
		return
	}
	s.awaitProgress()
}

// drop ends both halves of the QUIC stream at once, and tells the gateway.
func (s *stream) drop() {
	s.finished = true
	if s.direct { // Otherwise a link's reader may be looking at it.
		s.direct = false
	}
	s.beats.Stop()
	s.quic.Reset(0)
	s.request.stop()
	s.abandon()
	s.caughtUp()
}
