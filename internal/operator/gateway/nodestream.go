package gateway

import (
	"errors"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A node's link takes no new large request once this much waits for it, and a large
// request that is under way ends at maxNodeBacklog.
const (
	busyNodeBacklog = 32 << 20
	maxNodeBacklog  = 96 << 20
)

// maxUncredited is how far a node may overrun an answer's window, by either path.
const maxUncredited = 4 * link.Window

var (
	errBacklog = problem.New(problem.Busy, "the node is behind with the uploads that it has")
	answerHead = exchange.AppendAnswerHead(nil)
)

// A nodeStream is a request's stream to a node. As a link.Receiver it only posts events, and so uses only its first two fields.
type nodeStream struct {
	loop *loop
	link *nodeLink

	request    *request
	stream     link.Stream
	response   datagram.Response[*nodeStream]
	uncredited int           // how much of the answer has come since the node's last credit
	window     *atomic.Int32 // set while it counts among the seat's unanswered
	overtook   tick          // when a piece that waits behind a gap was to leave, if it is not paced
	silentFrom tick          // when the stream was opened, or its latest bytes leave
	playout    playout
	shifts     uint32 // the link's, when the stream was opened
	begun      bool   // some of the answer has come
}

// openStream replaces the request's stream, if it has one, by one to n, which may be nil. The node learns of it with the first Send.
func (q *request) openStream(n *node) (*nodeStream, error) {
	q.leaveNode()
	if n == nil {
		return nil, errSeatDown
	}
	s := &nodeStream{loop: q.loop(), link: n.link, request: q, shifts: n.link.alignment.shifts.Load()}
	s.response.Owner = s
	if s.stream = n.link.Open(s); s.stream == nil {
		return nil, errSeatDown
	}
	s.stream.Hold() // Only the outbox gives credit.
	s.silentFrom = s.loop.now
	q.out.source = s
	if s.link.invited.Load() {
		s.loop.seats.datagrams.expect(s)
		s.link.askForPairs(s.loop.b, s.loop.pairs.draw())
	}
	return s, nil
}

// passTo sends n the upload, from its start.
func (q *request) passTo(n *node) error {
	if _, err := q.openStream(n); err != nil {
		return err
	}
	q.proceed(passing)
	q.forward()
	return nil
}

// forward sends the node what has been opened.
func (q *request) forward() {
	s := q.out.source
	for _, buf := range q.in.earlier {
		s.send(buf.B, false)
	}
	if p := q.in.pending.B; len(p) > 0 || q.whole {
		s.send(p, q.whole)
	}
	q.freeContent()
	if q.whole {
		q.dropUpload()
	} else if s.link.Backlog() > maxNodeBacklog {
		q.refuse(errBacklog)
	}
}

func (s *nodeStream) send(p []byte, last bool) {
	if s.stream.Send(s.loop.b, p, last) {
		c := &s.request.out.credit
		c.nodeBehind, c.behindAt = c.nodeBehind+1, s.loop.now
	}
}

func (s *nodeStream) Data(b *link.Batch, p []byte, last bool) {
	s.loop.post(event{from: s, kind: gotData, last: last, leave: s.departure(b.IsPaced())}, p)
}

// Drained says that the node can take more of the question.
func (s *nodeStream) Drained(*link.Batch) {
	s.loop.post(event{from: s, kind: gotCredit, leave: departure{at: s.loop.clock.in(0)}}, nil)
}

func (s *nodeStream) Closed(_ *link.Batch, cause *problem.Error) {
	s.loop.post(event{from: s, kind: gotReset, cause: cause, leave: departure{at: s.loop.clock.in(0)}}, nil)
}

// departure says when bytes that come now may leave. What a tick of the node's pace made waits for the
// pace's grid. What the user waits for takes the fine one, as if it had come from the farthest seat.
func (s *nodeStream) departure(paced bool) departure {
	if paced {
		return departure{s.loop.clock.nextGrid(0), true}
	}
	return departure{at: s.loop.clock.in(s.link.distance.lead())}
}

// handle runs on the loop.
func (s *nodeStream) handle(e *event, p []byte) {
	q, l := s.request, s.loop
	if q.out.source != s {
		return
	}
	switch e.kind {
	case gotData:
		if s.link.invited.Load() {
			l.pieces.Count(&s.response, len(p), e.last, l.now.duration())
		}
		s.deliver(p, e.last, s.onStride(e.leave))
	case gotPiece, gotDatagram:
		piece := datagram.Piece{Offset: e.offset, Next: e.next, Last: e.last, Data: p}
		if e.kind == gotDatagram && l.pieces.NoteDatagram(&s.response, piece) {
			s.link.SendFrameLater(datagram.FrameLate, nil) // It is ahead of any further request.
		}
		s.takePiece(piece, e.leave)
	case gotCredit:
		q.out.credit.nodeBehind--
	case gotReset:
		switch cause := e.cause; {
		case cause == link.ErrLost || cause == link.ErrUnread:
			q.refuse(errSeatDown)
		case q.sent && (errors.Is(cause, problem.Replayed) || errors.Is(cause, problem.NotHeld)): // Its reader was replaced or cancelled.
			q.refuse(cause)
		default:
			q.kind.nodeReset(q, cause)
		}
	}
}

func (s *nodeStream) takePiece(p datagram.Piece, leave departure) {
	l := s.loop
	came := max(l.now, leave.at) // A paced piece counts as having come at its tick, however early it was collected.
	switch {
	case !leave.paced:
		s.overtook = leave.at
	case s.overtook != 0: // An answer's end must not wait for the grid just because its seat's last datagram was late.
		leave = departure{at: s.overtook}
	default:
		leave = s.onStride(leave)
	}
	err := l.pieces.Take(&s.response, p, came.duration(), func(p []byte, last bool) {
		if s.overtook = 0; last {
			link.Finish(s.stream)
		}
		s.deliver(p, last, leave)
	})
	if err != nil {
		s.request.refuse(errSeatDown)
	}
}

func (s *nodeStream) deliver(p []byte, last bool, leave departure) {
	s.leaveWindow()
	s.silentFrom = max(leave.at, s.request.out.notBefore)
	if s.uncredited += len(p); s.uncredited > maxUncredited {
		s.request.refuse(errSeatDown)
		return
	}
	s.request.kind.nodeSent(s.request, p, last, leave)
}

// askAgain asks the node for what its datagrams have not brought.
func (s *nodeStream) askAgain(missing datagram.Range) {
	s.loop.seats.datagrams.resends.Inc()
	s.link.SendFrame(s.loop.b, datagram.FrameResend, link.NumberOf(s.stream), missing.Append(s.loop.spare()))
}

// passAnswer seals the node's next bytes for the phone. The first bytes of an answer that may have been resumed
// wait for one of the refusalTimes: the node sends them at once, so their time would be the round trip to the seat.
func (q *request) passAnswer(p []byte, last bool, leave departure, resumed bool) {
	l := q.loop()
	plain := l.spare()
	if s := q.out.source; !s.begun {
		s.begun, plain = true, append(plain, answerHead...)
		if resumed {
			q.out.holdUntilRefusalTime(q.timedFrom)
		}
	}
	l.scratch = bhttp.AppendContent(plain, p, last)
	sealed, err := q.seal(l.scratch, last)
	if err != nil {
		q.refuse(err)
		return
	}
	// Plain Oblivious HTTP leaves whole, so there is nothing to send before the end.
	q.sent = q.sent || len(sealed.B) > 0
	q.out.send(sealed, last, leave)
	if last {
		q.end()
		l.answered.Inc()
	}
}
