package node

import (
	"cmp"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// maxStall is how long a reader may stay congested. The relay usually gives up on the
// phone first.
const maxStall = 20 * time.Second

var errStalled = problem.New(problem.Unavailable, "the phone has stopped reading")

// A reader sends an answer's sealed chunks down one stream, as fast as that takes them.
// Its lock is taken after its answer's.
type reader struct {
	node    *Node
	gateway link.Stream
	peer    *peer     // nil if the stream is not a link's
	grid    pace.Grid // the peer's, when the stream was opened
	// counter is that of the message which opened the stream.
	counter uint32

	mu     sync.Mutex
	chunks *held.Answer[*answer] // nil until the reader is attached
	work   *answer               // nil if the answer had ended by then
	next   uint32                // the number of the chunk to send next
	begun  bool                  // the head has left
	ended  bool
	offset uint32 // how many bytes have left
	// inPieces is set once a chunk has left as a datagram. Whatever follows on the link may overtake that, so it says where it belongs.
	inPieces bool
	pairing  pairing
	stall    *time.Timer // set while the stream is congested
}

// follow makes r a reader of chunks, from the one numbered offset. It reports false if
// the stream has ended.
func (r *reader) follow(chunks *held.Answer[*answer], work *answer, offset uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ended {
		r.chunks, r.work, r.next = chunks, work, offset
	}
	return !r.ended
}

// pump sends the chunks that have not left yet, and reports whether there were any.
func (r *reader) pump(b *link.Batch, t tick) (sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	buf := link.GetBuffer(0)
	defer buf.Free()
	for r.chunks != nil && r.stall == nil {
		out := buf.B[:0]
		if !r.begun {
			out = r.chunks.Head(out)
		}
		out, next, last, err := r.chunks.Read(out, r.next, bulk, time.Now())
		buf.B = out
		if err != nil {
			r.reset(b, outgoing.Problem(err))
		}
		if next == r.next {
			break
		}
		congested := r.send(b, t, out, last)
		r.next, r.begun, sent = next, true, true
		if last {
			r.end()
		} else if congested {
			r.stall = time.AfterFunc(maxStall, func() { r.leave(nil, errStalled) })
		}
	}
	return sent
}

// send is link.Stream.Send, except that what a tick made may leave as a datagram.
func (r *reader) send(b *link.Batch, t tick, chunks []byte, last bool) (congested bool) {
	piece := datagram.Piece{Offset: r.offset, Next: cmp.Or(t.untilNext, maxGap), Last: last, Data: chunks}
	r.offset += uint32(len(chunks))
	if r.pairing.wanted && r.sendPaired(b, t, piece) || r.sendPiece(b, t, piece) {
		return link.CountSent(b, r.gateway, len(chunks), last)
	}
	return r.gateway.Send(b, chunks, last)
}

// sendPiece reports false if the response has had no datagram, and the piece cannot be its first.
func (r *reader) sendPiece(b *link.Batch, t tick, piece datagram.Piece) bool {
	if r.sendAsDatagram(t, piece) {
		return true
	}
	if r.inPieces {
		r.peer.sendOverLink(b, link.NumberOf(r.gateway), piece)
	}
	return r.inPieces
}

func (r *reader) sendAsDatagram(t tick, piece datagram.Piece) bool {
	sent := t.untilNext > 0 && r.begun && r.peer != nil && r.peer.sendAsDatagram(link.NumberOf(r.gateway), piece, t.now)
	r.inPieces = r.inPieces || sent
	return sent
}

// drained goes on after the stream was congested.
func (r *reader) drained(b *link.Batch) {
	r.mu.Lock()
	r.stopStall()
	work := r.work
	r.mu.Unlock()
	r.pump(b, tick{})
	if work != nil {
		work.wake()
	}
}

// leave ends the stream and tells the answer, whose lock the caller must not hold.
func (r *reader) leave(b *link.Batch, cause *problem.Error) {
	r.mu.Lock()
	work := r.work
	r.reset(b, cause)
	r.mu.Unlock()
	if work != nil {
		work.detach(b, r)
	}
}

// refuse ends the stream without telling the answer.
func (r *reader) refuse(b *link.Batch, cause *problem.Error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reset(b, cause)
}

// acknowledge ends the stream with an empty response.
func (r *reader) acknowledge(b *link.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ended {
		r.gateway.Send(b, nil, true)
		r.end()
	}
}

func (r *reader) reset(b *link.Batch, cause *problem.Error) {
	if !r.ended {
		r.gateway.Reset(b, cause)
		r.end()
	}
}

func (r *reader) end() {
	r.ended, r.chunks, r.work = true, nil, nil
	r.stopStall()
	r.node.streams.Add(-1)
}

func (r *reader) stopStall() {
	if r.stall != nil {
		r.stall.Stop()
		r.stall = nil
	}
}
