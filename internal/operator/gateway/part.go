package gateway

import (
	"cmp"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/problem"
)

var errCopies = problem.New(problem.Unavailable, "the same sealed request has come too often")

// A part is a sealed upload that needs no token, since the node stores it in memory of a bounded size.
//
// A relay must not learn whether its seat is up. So its reply waits until the upload has ended, and a part
// that no node takes is opened all the same, and as many bytes of padding are written to another node.
type part struct {
	name    name
	owed    []byte    // the reply, if it was ready before the upload had ended
	standIn *nodeLink // gets the padding; nil until some is due, or if no node is in reach
}

func startPart(q *request, content []byte) error {
	k := &part{name: nameOf(q.in.start, content[:min(len(content), envelope.PartHeaderSize)])}
	q.kind = k
	header, err := unpack.ParsePartHeader(content)
	if err != nil {
		q.dropUpload()
		return err
	}
	q.startTiming()
	repeats := &q.loop().repeats
	if !repeats.admitCopy(k.name) {
		q.dropUpload()
		err = errCopies
	} else {
		q.proceed(passing)
		if _, answered := repeats.find(k.name); !answered {
			err = k.open(q, header)
		}
		taken := q.out.source != nil
		if k.more(q); taken {
			return nil
		}
	}
	if q.answerRepeat(k.name) {
		return nil
	}
	return cmp.Or(err, error(errCopies)) // The node's word may just have been forgotten.
}

func (*part) open(q *request, header envelope.PartHeader) error {
	n, err := q.reach(header.Seat)
	if err != nil {
		return err
	}
	if former := q.seat.formers.awaiting(header.ID); former != nil {
		n = former
	} else if n.Vacated {
		return errSeatDown
	}
	if n.link.Backlog() > busyNodeBacklog {
		return errBacklog
	}
	_, err = q.openStream(n)
	return err
}

func (k *part) more(q *request) {
	switch s := q.out.source; {
	case s == nil:
		k.pad(q)
	case q.whole && !s.enterWindow(&q.seat.unanswered.parts): // Uploads that never end must not fill the window.
		q.refuse(errUnanswered)
	default:
		q.forward()
	}
}

// pad does the work of forwarding what has been opened, and drops it. It adds to no link that is behind.
func (k *part) pad(q *request) {
	if k.standIn == nil {
		k.standIn = q.loop().seats.anyLink()
	}
	if k.standIn != nil && k.standIn.Backlog() < link.Window {
		k.standIn.Pad(q.loop().b, len(q.in.pending.B))
	}
	q.freeContent()
}

// owe keeps the first reply until the upload has ended.
func (k *part) owe(q *request, reply []byte) {
	if k.owed == nil {
		k.owed = reply
	}
	q.leaveNode()
}

func (k *part) nodeSent(q *request, _ []byte, _ bool, _ departure) {
	q.loop().parts.Inc()
	q.loop().repeats.note(k.name, "")
	q.reply(replies.Part())
}

func (k *part) nodeReset(q *request, cause *problem.Error) {
	q.loop().repeats.note(k.name, cause.Code)
	q.refuse(cause)
}
