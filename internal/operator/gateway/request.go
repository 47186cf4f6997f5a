package gateway

import (
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// A request is what every encapsulated request has, and the link.Receiver of what the relay sends. Only its loop may use it.
type request struct {
	out  outbox
	in   *upload // nil once all of it has been passed on, or the rest is not wanted
	kind kind    // nil unless the request has been sent on to the ledger or a node
	seat *seat   // the one that it names, if that has an address

	sealer    *ohttp.Sealer // nil until some of the request has been authenticated
	timedFrom tick          // when it named its seat or ended its upload; 0 while a reply may leave at once

	whole bool // the relay has sent all of it
	spent bool // a spend was tried
	sent  bool // part of the answer has gone to the outbox
	ended bool // only the outbox has anything left to do
}

// A kind is the state of a question, a resume or a part. Other requests are answered at once, and have none.
type kind interface {
	// more is called when more of the upload has been opened.
	more(q *request)
	// nodeSent takes the response's next bytes.
	nodeSent(q *request, p []byte, last bool, leave departure)
	// nodeReset takes the node's refusal, or its reason to end an answer.
	nodeReset(q *request, cause *problem.Error)
}

// acceptor returns the link.Options.Accept of one relay's link.
func (r *router) acceptor() func(link.Stream) link.Receiver {
	from := new(source)
	return func(relay link.Stream) link.Receiver { return r.balancer.loopFor(from, r.clock.in(0)).accept(relay) }
}

func (r *router) acceptHTTP(relay link.Stream, mode ohttp.Mode, _ int64) link.Receiver {
	q := r.balancer.anyLoop().accept(relay)
	q.out.credit.overHTTP, q.in.phase, q.in.mode = true, awaitKeyID, mode
	return q
}

func (l *loop) accept(relay link.Stream) *request {
	l.underWay.Add(1)
	return &request{out: outbox{loop: l, relay: relay}, in: new(upload)}
}

func (q *request) loop() *loop { return q.out.loop }

// Data takes the next bytes of the sealed request.
func (q *request) Data(b *link.Batch, p []byte, last bool) {
	l := q.loop()
	l.enter(b)
	defer l.leave()
	if q.whole = last; !last {
		q.out.received(len(p))
	}
	part, _ := q.kind.(*part)
	if last && (part != nil || q.in != nil && q.in.phase == passing) {
		q.timedFrom = l.now // The upload's own length must not lengthen the wait for its reply.
	}
	if q.in != nil {
		q.take(p)
	}
	if last && part != nil && part.owed != nil && !q.ended {
		q.reply(part.owed)
	}
}

// Drained says that the relay can take more of the answer.
func (q *request) Drained(b *link.Batch) {
	q.loop().enter(b)
	defer q.loop().leave()
	q.out.relayDrained()
}

// Closed says that the phone or the relay has gone.
func (q *request) Closed(b *link.Batch, _ *problem.Error) {
	l := q.loop()
	l.enter(b)
	defer l.leave()
	if question, ok := q.kind.(*question); !q.ended && (!ok || !question.outlivesRelay(q)) {
		q.end()
		l.abandoned.Inc()
	}
	q.out.close()
}

// startTiming has any reply but an answer held until one of the refusalTimes.
func (q *request) startTiming() {
	if q.timedFrom == 0 {
		q.timedFrom = q.loop().now
	}
}

// refuse ends the request with err, sealed if the phone could open that.
func (q *request) refuse(err error) {
	cause := outgoing.Problem(err)
	q.loop().outcomes.Refused(cause)
	var n *node
	if cause.Code == problem.StaleKey && q.seat != nil { // A repeated word has no seat.
		n = q.seat.serving()
	}
	switch {
	case q.sent:
		q.out.cut()
		q.end()
	case q.sealer == nil:
		q.out.resetNow(cause)
		q.end()
	case n != nil:
		q.reply(replies.StaleKey(n.Bundle, !q.spent))
	default:
		q.reply(exchange.Refusal(cause, !q.spent))
	}
}

// reply ends an authenticated request with a whole message.
func (q *request) reply(message []byte) {
	if part, ok := q.kind.(*part); ok && !q.whole {
		part.owe(q, message)
		return
	}
	defer q.end()
	q.sealer.Discard() // A plain answer may have broken off.
	if latest := q.loop().keys.mirror.Latest(); latest != nil && latest.Root().Hardware {
		message = replies.Widen(message)
	} else if len(message) > exchange.ReplySize { // A node has offered a bundle whose size would show the relay its seat.
		if message = seatDownReply; q.spent {
			message = exchange.Refusal(errSeatDown, false)
		}
	}
	sealed, err := q.seal(message, true)
	switch {
	case err != nil:
		q.out.cut()
	case q.timedFrom == 0:
		q.out.sendNow(sealed.B)
		sealed.Free()
	default:
		q.out.holdUntilRefusalTime(q.timedFrom)
		q.out.send(sealed, true, departure{})
	}
}

// seal puts the outer layer on the response's next bytes.
func (q *request) seal(plain []byte, last bool) (sealed *link.Buffer, err error) {
	const overhead = 128
	sealed = link.GetBuffer(len(plain) + overhead)
	sealed.B, err = q.sealer.Append(sealed.B, plain, last)
	return sealed, err
}

// end lets go of all that the request holds, but for its outbox.
func (q *request) end() {
	q.ended = true
	q.leaveNode()
	q.dropUpload()
}

// leaveNode resets the stream to the node, if there is one. The node stops an answer of version 1 at once,
// and waits for another reader of one of version 2.
func (q *request) leaveNode() {
	if s := q.out.source; s != nil {
		s.stream.Reset(q.loop().b, hop.ErrGone)
		s.leaveWindow()
		if s.link.invited.Load() {
			s.loop.seats.datagrams.ignore(s)
			s.loop.pieces.Forget(&s.response)
		}
	}
	// The rest of the upload gets its credit as if the node kept up.
	q.out.source, q.out.credit.nodeBehind = nil, 0
}
