package gateway

import (
	"errors"
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// errCut is all that a relay learns of why an answer broke off.
var errCut = problem.New(problem.Unavailable, "the answer was cut short")

// refusalTimes are the only delays, from when a request has named its seat or ended its upload, after which
// a refusal of a question or a part leaves. A relay can then time neither the way to the node, nor
// a silence that several requests have met together. The first covers a spend and a trip to the
// node, and so a refusal looks the same whether or not the seat is up. After the last come its multiples.
var refusalTimes = []time.Duration{20 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond}

// refusalDelay returns how much longer a refusal is held.
func refusalDelay(elapsed time.Duration) time.Duration {
	for _, at := range refusalTimes {
		if elapsed <= at {
			return at - elapsed
		}
	}
	last := refusalTimes[len(refusalTimes)-1]
	return last - elapsed%last
}

// holdFirst keeps a resumed answer's first bytes until one of the refusalTimes. The node sends them at once,
// so their time would be the round trip to the seat. A later message that was paid for may have been
// resumed too, unless its first bytes come so late that they must have waited for the engine.
func (q *request) holdFirst() {
	elapsed := time.Since(q.timedFrom)
	if q.dropping || q.repeated && elapsed <= refusalTimes[1] {
		q.holdFor(refusalDelay(elapsed))
	}
}

// holdFor lets nothing leave for the relay until d has passed.
func (q *request) holdFor(d time.Duration) {
	q.embargoed = true
	time.AfterFunc(d, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.embargoed = false
		q.sendHeld(nil)
	})
}

// hideCut blurs the end of an answer that the phone has resumed elsewhere or cancelled. A relay that carried that
// message, and kept this stream open, could otherwise time the node by it. No phone waits for this end.
func (q *request) hideCut() {
	if q.held == nil {
		q.held = link.GetBuffer(0)
	}
	if !q.embargoed {
		q.holdFor(rand.N(refusalTimes[len(refusalTimes)-1]))
	}
}

// refuse ends the request with err, sealed if the phone could open that.
func (q *request) refuse(b *link.Batch, err error) {
	cause := problem.From(err)
	q.outcomes.Refused(cause)
	var n *node
	if cause.Code == problem.StaleKey && q.seat != nil { // A repeated word has no seat.
		n = q.seat.serving()
	}
	switch {
	case q.sent:
		q.answeredWhole, q.broken = false, true
		if q.held == nil {
			q.cut(b)
		}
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
	out.B, err = sealer.Append(out.B, message, true)
	if err != nil {
		return false
	}
	if q.isPart && !q.complete {
		q.owe(b, out)
	} else {
		q.sendReply(b, out)
	}
	return true
}

// owe keeps a part's reply until its upload has ended. A relay that sent half of a copy would
// otherwise learn from a reply that the seat is down, and from silence that it is up.
func (q *request) owe(b *link.Batch, reply *link.Buffer) {
	q.owed = reply
	for range q.holds.Swap(0) {
		q.relay.Release(b)
	}
}

func (q *request) sendReply(b *link.Batch, out *link.Buffer) {
	send := func(b *link.Batch) {
		q.relay.Send(b, out.B, true)
		out.Free()
	}
	if q.timedFrom.IsZero() {
		send(b)
		return
	}
	q.underWay.Add(1)
	time.AfterFunc(refusalDelay(time.Since(q.timedFrom)), func() {
		send(nil)
		q.underWay.Add(-1)
	})
}

// An answer is a request, as the link.Receiver of what the node sends.
type answer request

func (a *answer) Data(b *link.Batch, p []byte, last bool) {
	q := (*request)(a)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.leaveWindow()
	switch {
	case q.phase == ended || q.answeredWhole || q.broken:
	case q.isPart:
		q.parts.Inc()
		q.repeats.note(q.name, "")
		q.reply(b, exchange.PartReply())
	default:
		q.pass(b, p, last)
	}
}

// pass seals the node's next bytes for the phone. What the user waits for leaves at once,
// and what a tick of the node's pace made is held until the gateway's own tick.
func (q *request) pass(b *link.Batch, p []byte, last bool) {
	plain := link.GetBuffer(0)
	defer plain.Free()
	var err error
	if q.sealer == nil {
		q.sealer, err = q.opener.Response()
		plain.B = exchange.AppendAnswerHead(plain.B)
		q.holdFirst()
	}
	plain.B = bhttp.AppendContent(plain.B, p, last)
	waiting := q.held != nil
	if !waiting {
		q.held = link.GetBuffer(0)
	}
	if err == nil {
		q.held.B, err = q.sealer.Append(q.held.B, plain.B, last)
	}
	q.answeredWhole = last
	// Plain Oblivious HTTP leaves whole, so there is nothing to send before the end.
	q.sent = q.sent || len(q.held.B) > 0
	switch {
	case err != nil:
		q.refuse(b, err)
		q.sendHeld(b)
	case !b.IsPaced() || len(q.held.B) == 0:
		q.sendHeld(b)
	case !waiting:
		q.wheel.AddNext((*answer)(q))
	}
}

// Tick implements pace.Ticker.
func (a *answer) Tick(b *link.Batch, _ time.Time) {
	q := (*request)(a)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.sendHeld(b)
}

// sendHeld gives the relay what has been sealed for it.
func (q *request) sendHeld(b *link.Batch) {
	held := q.held
	if held == nil || q.embargoed {
		return
	}
	q.held = nil
	defer held.Free()
	if len(held.B) > 0 && q.relay.Send(b, held.B, q.answeredWhole) {
		q.node.Hold()
	}
	if q.answeredWhole {
		q.end(b)
		q.answered.Inc()
	} else if q.broken {
		q.cut(b)
	}
}

func (q *request) cut(b *link.Batch) {
	q.relay.Reset(b, errCut)
	q.end(b)
}

// Drained says that the node can take more of the question.
func (a *answer) Drained(b *link.Batch) {
	a.holds.Add(-1)
	a.relay.Release(b)
}

func (a *answer) Closed(b *link.Batch, cause *problem.Error) {
	q := (*request)(a)
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.phase == ended || q.answeredWhole || q.broken:
	case cause == link.ErrLost || cause == link.ErrUnread:
		q.refuse(b, errSeatDown)
	case q.sent && (errors.Is(cause, problem.Replayed) || errors.Is(cause, problem.NotHeld)):
		q.hideCut()
		q.refuse(b, cause)
	case q.forFormer != nil && q.sealer == nil && errors.Is(cause, problem.NotHeld):
		q.askFormerNext(b)
	case q.onlyFormer && errors.Is(cause, problem.NotHeld):
		q.refuse(b, errSeatDown)
	case q.withheld != nil && errors.Is(cause, problem.NotHeld):
		q.repeats.note(q.name, problem.From(q.withheld).Code)
		q.refuse(b, q.withheld)
	default:
		if q.resumes || q.isPart {
			q.repeats.note(q.name, cause.Code)
		}
		q.refuse(b, cause)
	}
}
