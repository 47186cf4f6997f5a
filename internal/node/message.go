package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// A message is the link.Receiver of one stream from a gateway. The stream's first frame
// has the digest of a token that the gateway has just spent, or zeros, and then the start of
// one of these:
//
//   - an envelope of version 1, which was paid for;
//   - a resume, which an envelope follows only if it was paid for;
//   - a part.
type message struct {
	reader reader

	// mu guards the rest. It is taken before an answer's lock.
	mu      sync.Mutex
	begun   bool
	resume  *envelope.Resume // nil in version 1
	upload  *upload          // set while an envelope is arriving
	arrival *arrival         // and this, if it has not come in one piece
	part    *partUpload      // set while a part is
}

// Accept takes a stream that a gateway has opened.
func (n *Node) Accept(gateway link.Stream) link.Receiver { return n.accept(gateway, nil) }

// accept is Accept for a stream whose paced chunks may go to a peer as datagrams.
func (n *Node) accept(gateway link.Stream, to *peer) link.Receiver {
	n.streams.Add(1)
	return &message{reader: reader{node: n, gateway: gateway, peer: to, grid: to.grid(), pairing: to.pairing()}}
}

func (m *message) Data(b *link.Batch, p []byte, last bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.take(b, p, last); err != nil {
		m.discard()
		m.reader.refuse(b, outgoing.Problem(err))
	}
}

func (m *message) Drained(b *link.Batch) { m.reader.drained(b) }

func (m *message) Closed(b *link.Batch, cause *problem.Error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.begun = true
	m.discard()
	m.reader.leave(b, cause)
}

// discard lets go of whatever was arriving.
func (m *message) discard() {
	m.reader.node.arrivals.forget(m)
	if m.upload != nil {
		m.upload.discard()
	}
	if m.part != nil {
		m.part.abandon()
	}
	m.upload, m.part = nil, nil
}

func (m *message) take(b *link.Batch, p []byte, last bool) (err error) {
	if !m.begun {
		m.begun = true
		p, err = m.begin(b, p, last)
		if err != nil {
			return err
		}
	}
	switch {
	case m.part != nil:
		err = m.part.add(p, last)
		if err == nil && last {
			m.part = nil
			m.reader.acknowledge(b)
		}
	case m.upload != nil:
		err = m.upload.add(p, last)
		if err == nil && last {
			err = m.start(b)
		} else if err == nil {
			m.reader.node.arrivals.brought(m, len(p))
		}
	}
	return err
}

// begin acts on the start of the stream, and returns what follows that.
func (m *message) begin(b *link.Batch, p []byte, last bool) (rest []byte, err error) {
	n := m.reader.node
	if len(p) < nodestate.DigestSize+envelope.HeaderSize {
		return nil, chunk.ErrTruncated
	}
	token, p := [nodestate.DigestSize]byte(p), p[nodestate.DigestSize:]
	if envelope.Version(p[0]) != envelope.V2 {
		m.upload, err = n.newUpload(envelope.V1, token, p)
		return p, err
	}
	if envelope.Kind(p[1]) == envelope.KindPart {
		header, err := unpack.ParsePartHeader(p)
		if err != nil {
			return nil, err
		}
		m.part = n.parts.expect(header)
		return p[envelope.PartHeaderSize:], nil
	}

	resume, err := envelope.ParseResume(p)
	if err != nil {
		return nil, err
	}
	m.resume, m.reader.counter, p = &resume, resume.Counter, p[envelope.ResumeSize:]
	chunks, work, err := n.answers.Obey(resume, time.Now())
	paid := len(p) > 0 || !last
	if err == nil && paid && work != nil && work.giveWay(b, resume) {
		err = held.ErrNotHeld
	}
	switch {
	case err == nil:
		m.obey(b, chunks, work)
	case paid && errors.Is(err, problem.NotHeld) && !n.formerHolds(resume.Handle):
		if work := n.answers.StopTrimmed(resume, time.Now()); work != nil {
			work.cancelled(b)
		}
		m.upload, err = n.newUpload(envelope.V2, token, p)
	}
	return p, err
}

// obey does what the resume asks of an answer that the node holds.
func (m *message) obey(b *link.Batch, chunks *held.Answer[*answer], work *answer) {
	switch {
	case m.resume.Kind == envelope.KindCancel:
		if work != nil {
			work.cancelled(b)
		}
		m.reader.refuse(b, held.ErrNotHeld)
	case work != nil:
		work.attach(b, &m.reader, m.resume.Offset)
	case m.reader.follow(chunks, nil, m.resume.Offset):
		m.reader.pump(b, tick{})
	}
}

// start begins the work on a whole envelope, unless another copy of the question has.
func (m *message) start(b *link.Batch) error {
	n, u := m.reader.node, m.upload
	if n.left.isSet() {
		return errVacated
	}
	ctx, cancel := context.WithCancel(context.Background())
	a := &answer{node: n, cancel: cancel, resumable: m.resume != nil, linger: u.linger, named: u.named}
	a.awaitsPart = u.part() != envelope.PartKey{}
	a.head.Status, a.changed.L = http.StatusOK, &a.mu
	if a.resumable {
		id := u.key.ID()
		a.addField(layout.EncodeField(layout.KeyField, id[:])) // The phone may seal the same secret to the seat's next node too.
	}

	// A resume can find the answer as soon as the table has it, and waits here until it has begun.
	a.mu.Lock()
	chunks, work, err := m.register(a)
	if err == nil && work == a {
		a.begin(chunks, &m.reader)
	}
	a.mu.Unlock()
	if errors.Is(err, held.ErrFull) {
		n.announceFull()
	}
	if err != nil || work != a {
		cancel()
		m.discard()
		if err == nil {
			m.obey(b, chunks, work)
		}
		return err
	}

	m.upload = nil
	n.arrivals.forget(m)
	tolerance := nodestate.Full // A phone of version 1 cannot say that it will not move.
	if m.resume != nil {
		tolerance = nodestate.RefusedAt(m.resume.Patient)
	}
	n.governor.noteJob()
	go n.run(ctx, u, tolerance, a)
	return nil
}

func (m *message) register(a *answer) (*held.Answer[*answer], *answer, error) {
	answers, opener := m.reader.node.answers, m.upload.opener
	if m.resume != nil {
		return answers.Start(*m.resume, opener.Preamble().Secret, a, time.Now())
	}
	sealer, err := opener.Response()
	if err != nil {
		return nil, nil, err
	}
	return answers.Unnamed(sealer), a, nil
}
