package gateway

import (
	"errors"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// errCut is all that a relay learns of why an answer broke off.
var errCut = problem.New(problem.Unavailable, "the answer was cut short")

// unlock then starts the spend, if one is due: the ledger may answer at once.
func (q *request) unlock(b *link.Batch) {
	epoch := q.due
	if epoch == nil {
		q.mu.Unlock()
		return
	}
	digest := [hop.DigestSize]byte(q.pending.B)
	q.due = nil
	q.mu.Unlock()
	q.ledger.Start(b, *epoch, digest, q.paid)
}

// paid is the only way to the node.
func (q *request) paid(b *link.Batch, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.phase == ended {
		return
	}
	if err != nil {
		q.spent = !errors.Is(err, ledger.ErrNotTried)
		q.refuse(b, err)
		return
	}
	if n := q.seat.node.Load(); n != nil {
		q.node = n.link.Open((*answer)(q))
	}
	if q.node == nil {
		q.refuse(b, errSeatDown)
		return
	}
	q.resume(b, forwarding)
	q.forward(b)
}

// forward sends the node what has been opened.
func (q *request) forward(b *link.Batch) {
	for _, buf := range q.earlier {
		if q.node.Send(b, buf.B, false) {
			q.relay.Hold()
		}
	}
	if (len(q.pending.B) > 0 || q.complete) && q.node.Send(b, q.pending.B, q.complete) {
		q.relay.Hold()
	}
	if q.release(); q.complete {
		q.decoder = nil
	}
}

// refuse ends the request with err, sealed if the phone could open that.
func (q *request) refuse(b *link.Batch, err error) {
	cause := problem.From(err)
	q.outcomes.Refused(cause)
	var n *node
	if cause.Code == problem.StaleKey {
		n = q.seat.serving()
	}
	switch {
	case q.sent:
		q.relay.Reset(b, errCut)
		q.end(b)
	case n != nil:
		q.reply(b, exchange.StaleKeyReply(n.Bundle, !q.spent))
	case !q.reply(b, exchange.Refusal(cause, !q.spent)):
		q.relay.Reset(b, cause)
	}
}

// reply ends the request with a whole message, and reports whether it could seal it.
func (q *request) reply(b *link.Batch, message []byte) bool {
	defer q.end(b)
	if !q.opened {
		return false
	}
	sealer, err := q.opener.Response()
	if err != nil {
		return false
	}
	out := link.GetBuffer(0)
	defer out.Free()
	if out.B, err = sealer.Append(out.B, message, true); err != nil {
		return false
	}
	q.relay.Send(b, out.B, true)
	return true
}

// An answer is a request, as the link.Receiver of what the node sends.
type answer request

func (a *answer) Data(b *link.Batch, p []byte, last bool) {
	q := (*request)(a)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.phase == ended {
		return
	}
	plain, out := link.GetBuffer(0), link.GetBuffer(0)
	defer plain.Free()
	defer out.Free()
	var err error
	if q.sealer == nil {
		q.sealer, err = q.opener.Response()
		plain.B = exchange.AppendAnswerHead(plain.B)
	}
	if plain.B = bhttp.AppendContent(plain.B, p, last); err == nil {
		out.B, err = q.sealer.Append(out.B, plain.B, last)
	}
	if err != nil {
		q.refuse(b, err)
		return
	}
	if len(out.B) == 0 {
		return // plain Oblivious HTTP leaves whole, at the end
	}
	// The first chunk is what the user waits for. A later one can wait a moment
	// for other nodes' chunks, and share their write.
	toRelay := b
	if q.sent {
		toRelay = link.Soon
	}
	if q.sent = true; q.relay.Send(toRelay, out.B, last) {
		q.node.Hold()
	}
	if last {
		q.end(b)
		q.answered.Inc()
	}
}

// Drained says that the node can take more of the question.
func (a *answer) Drained(b *link.Batch) { a.relay.Release(b) }

func (a *answer) Closed(b *link.Batch, cause *problem.Error) {
	q := (*request)(a)
	q.mu.Lock()
	defer q.mu.Unlock()
	if cause == link.ErrLost || cause == link.ErrUnread {
		cause = errSeatDown
	}
	if q.phase != ended {
		q.refuse(b, cause)
	}
}
