package gateway

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/wire/problem"
)

// errCut is all that a relay learns of why an answer broke off.
var errCut = problem.New(problem.Unavailable, "the answer was cut short")

// refusalTimes are the only delays, from when a request has named its seat or ended its upload, after which
// a refusal of a question or a part leaves. A relay can then time neither the way to the node, nor
// a silence that several requests have met together. The first covers a spend and a trip to the
// node, and so a refusal looks the same whether or not the seat is up. After the last come its multiples.
var refusalTimes = []tick{ticks(20 * time.Millisecond), ticks(120 * time.Millisecond), ticks(400 * time.Millisecond)}

// cutSpread is the time over which the cuts that one event causes are scattered.
const cutSpread = 400 * time.Millisecond

// nextRefusalTime returns the first of the refusalTimes after from that is not before now.
func nextRefusalTime(from, now tick) tick {
	for _, delay := range refusalTimes {
		if now <= from+delay {
			return from + delay
		}
	}
	last := refusalTimes[len(refusalTimes)-1]
	return from + ((now-from)/last+1)*last
}

// An outbox makes every write on one relay's stream, so that no write shows the request's seat.
// Whatever a node causes goes through the loop's queue. docs/protocol/links.md lists the tick that each kind of write takes.
type outbox struct {
	loop  *loop
	relay link.Stream

	unsent    *link.Buffer // has all left by sendAt; nil if there is nothing to send
	sendAt    tick
	sooner    []portion // of unsent, from its start, that leave before sendAt
	notBefore tick      // nothing leaves earlier
	last      bool      // unsent ends the response
	closed    bool

	congested bool        // the relay is behind with the answer
	source    *nodeStream // of the answer; it gets credit only once the relay has been sent all that has come
	credit    uploadCredit
}

// A portion is so many bytes that leave at one tick.
type portion struct {
	size int
	at   tick
}

// A departure says when a node's bytes may leave for the relay.
type departure struct {
	at    tick
	paced bool // a tick of the node's pace made them, so they hurry nothing that waits before them
}

// sendNow ends the response with a reply that has involved neither a node nor the ledger.
func (o *outbox) sendNow(reply []byte) {
	o.relay.Send(o.loop.b, reply, true)
	o.close()
}

// resetNow refuses a request that could not be opened, and so has named no seat.
func (o *outbox) resetNow(cause *problem.Error) {
	o.relay.Reset(o.loop.b, cause)
	o.close()
}

// holdUntilRefusalTime lets nothing leave before the next of the refusalTimes after from. It comes before any send.
func (o *outbox) holdUntilRefusalTime(from tick) {
	o.notBefore = nextRefusalTime(from, o.loop.now)
}

// send queues the response's next bytes, and takes over their buffer.
// They never leave early with bytes that wait ahead of them, since those of a near seat wait longer.
func (o *outbox) send(sealed *link.Buffer, last bool, leave departure) {
	at := max(leave.at, o.notBefore)
	switch {
	case o.closed || len(sealed.B) == 0:
		sealed.Free()
		return
	case o.unsent == nil:
		o.unsent, o.last = sealed, last
	default:
		if leave.paced {
			at = max(at, o.sendAt)
		}
		o.divideBefore(at)
		o.unsent.Grow(len(sealed.B))
		o.unsent.B, o.last = append(o.unsent.B, sealed.B...), last
		sealed.Free()
		if at == o.sendAt {
			return
		}
	}
	o.sendAt = at
	o.loop.queue.add(at, write{o, writeData})
}

// divideBefore lets the bytes that are due before a tick keep their times. The rest leave at that tick.
func (o *outbox) divideBefore(at tick) {
	rest := len(o.unsent.B)
	for _, p := range o.sooner {
		rest -= p.size
	}
	o.sooner = slices.DeleteFunc(append(o.sooner, portion{rest, o.sendAt}), func(p portion) bool { return p.at >= at })
}

// cut resets the stream after what is queued, at a random tick. The cuts that one lost link causes are so mixed with those
// of other links, and a relay that carried a resume or a cancel cannot time the node by the end of the old stream.
func (o *outbox) cut() {
	l := o.loop
	at := max(l.now, o.notBefore) + ticks(pace.Step+rand.N(cutSpread-2*pace.Step))
	l.queue.add(l.clock.onGrid(max(at, o.sendAt)), write{o, writeCut})
}

// close drops what is queued, since the relay has gone or has had the last of it.
func (o *outbox) close() {
	if o.closed {
		return
	}
	o.closed = true
	if o.unsent != nil {
		o.unsent.Free()
		o.unsent, o.sooner = nil, nil
	}
	o.loop.underWay.Add(-1)
}

// write is called by the queue.
func (o *outbox) write(kind writeKind) {
	switch kind {
	case writeData:
		if o.sendAt <= o.loop.now {
			o.flush()
		} else {
			o.flushPortions()
		}
	case writeCut:
		if o.flush(); !o.closed {
			o.resetNow(errCut)
		}
	case writeCredit:
		o.creditRelay()
	}
}

// flushPortions sends those that are due. There are none if this tick's bytes have left with more urgent ones.
func (o *outbox) flushPortions() {
	size := 0
	for ; len(o.sooner) > 0 && o.sooner[0].at <= o.loop.now; o.sooner = o.sooner[1:] {
		size += o.sooner[0].size
	}
	if size > 0 {
		o.congested = o.relay.Send(o.loop.b, o.unsent.B[:size], false) || o.congested
		o.unsent.B = slices.Delete(o.unsent.B, 0, size)
	}
}

func (o *outbox) flush() {
	if o.unsent == nil {
		return
	}
	o.congested = o.relay.Send(o.loop.b, o.unsent.B, o.last) || o.congested
	o.unsent.Free()
	o.unsent, o.sooner = nil, nil
	o.creditNode()
	if o.last {
		o.close()
	}
}
