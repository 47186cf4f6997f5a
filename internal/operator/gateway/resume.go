package gateway

import (
	"errors"

	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// A resume is a message that goes to the node with no envelope.
//
// A node that stops by plan vacates its seat as soon as its answers are finished, and keeps them a
// little longer for phones that resume. The seat then has several nodes, and a resume does not say which
// of them it is for. So the gateway asks the present node, and then each former one.
type resume struct {
	*message
	withheld error   // why the envelope was dropped, if there was one
	unasked  []*node // of the seat's former nodes
	skipped  bool    // a node that might hold the answer could not be asked
}

// startResume sends the node the request's resume alone, and drops whatever follows it. If the
// node holds no answer, the phone is told why the envelope was withheld.
func startResume(q *request, m *message, withheld error) error {
	k := q.becomeResume(m, withheld)
	if len(k.unasked) > 0 && q.seat.connected() == nil {
		k.skipped = true
		return k.askFormer(q)
	}
	return k.ask(q, q.seat.node.Load())
}

func (q *request) becomeResume(m *message, withheld error) *resume {
	k := &resume{message: m, withheld: withheld, unasked: q.seat.formers.all()}
	k.skipped = len(q.seat.unlinked(k.unasked)) > 0
	q.kind = k
	q.dropUpload()
	return k
}

// askFormer sends the resume to the next of the seat's former nodes. One that is silent may only be paused, so
// the phone is not told that its answer is lost.
func (k *resume) askFormer(q *request) error {
	for len(k.unasked) > 0 {
		n := k.unasked[0]
		k.unasked = k.unasked[1:]
		if !n.link.Silent() {
			return k.ask(q, n)
		}
		k.skipped = true
	}
	return k.ask(q, nil)
}

func (k *resume) ask(q *request, n *node) error {
	s, err := q.openStream(n)
	if err != nil {
		return err
	}
	window := &q.seat.unanswered.resumes
	if k.cancels {
		window = &q.seat.unanswered.cancels
	}
	if !s.enterWindow(window) {
		return errUnanswered
	}
	noDigest := append(q.loop().spare(), make([]byte, nodestate.DigestSize)...)
	s.stream.Send(q.loop().b, append(noDigest, k.resume[:]...), true)
	return nil
}

// more is never called, since the upload has been dropped.
func (*resume) more(*request) {}

func (*resume) nodeSent(q *request, p []byte, last bool, leave departure) {
	q.passAnswer(p, last, leave, true)
}

func (k *resume) nodeReset(q *request, cause *problem.Error) {
	var err error = cause
	switch notHeld := errors.Is(cause, problem.NotHeld); {
	case notHeld && len(k.unasked) > 0 && !q.out.source.begun:
		err = k.askFormer(q)
	case notHeld && k.skipped:
		err = errSeatDown
	case notHeld && k.withheld != nil:
		err = k.withheld
		fallthrough
	default:
		q.loop().repeats.note(k.name, outgoing.Problem(err).Code)
	}
	if err != nil {
		q.refuse(err)
	}
}
