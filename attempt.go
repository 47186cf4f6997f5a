package blindlot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/token"
)

// An attempt is one sealed sending of a question. It is an io.Reader of the answer's content.
type attempt struct {
	question *question
	ctx      context.Context
	cancel   context.CancelCauseFunc
	relay    atomic.Pointer[server]
	seal     probe.Seal
	receipt  *Receipt
	size     int
	silences int  // the question's, before this attempt
	last     bool // the call may make no other
	relays   []string

	upload  *loan
	way     *delivery
	head    *bhttp.Response // the node's
	content *stream.Reader
	unspent bool

	began   time.Time
	timer   atomic.Pointer[time.Timer]
	viewed  time.Time   // when the watchdog last fetched a view
	started atomic.Bool // the node has been heard from
	once    sync.Once
	vitals
}

// send seals the question to a verified seat, and returns once that seat's answer has a head.
func (q *question) send(snap *snapshot) (*attempt, error) {
	c, to, now := q.client, q.recipient, q.client.now()
	tok, err := token.Parse(q.token.Bytes)
	if err != nil {
		return nil, blamed(blameToken, Unavailable, err)
	}
	inner, err := envelope.Seal(to, tok.Digest(), now)
	if err != nil {
		return nil, c.sealFault(err)
	}
	outer, err := snap.toGateway(ohttp.Chunked)
	if err != nil {
		return nil, err
	}
	a, relay := &attempt{question: q, size: len(q.body), silences: q.silences}, c.relays.current(snap.Root().Relays)
	a.relay.Store(&relay)
	size := len(q.head.AppendHead(make([]byte, 0, 128), len(q.body))) + len(q.body) + 1 // the last byte says that there are no trailers
	body, err := a.sealed(stream.Chain{
		q.head.Encoder(len(q.body)), inner, exchange.AskRequest(tok).Encoder(envelope.RequestSize(size)), outer,
	})
	if err != nil {
		return nil, err
	}
	a.receipt = newReceipt(to, snap.memory, now)
	a.seal = probe.Seal{
		Attempt: q.plan.attempts + 1, Seat: q.pick.Seat, Measurement: to.Measurement(), KeyID: to.KeyID(),
		Checkpoint: snap.tree(), LiveSeats: int(q.pick.Live), Relay: relay.url,
		Token: probe.Token(*q.token), TokenDigest: tok.Digest(), At: now,
	}
	if hook := c.opts.Probe.Seal; hook != nil {
		hook(q.ctx, a.seal)
	}

	q.plan.attempts++
	q.tokenLeft = true
	a.ctx, a.cancel = context.WithCancelCause(q.ctx)
	a.began, a.last, a.relays = time.Now(), q.plan.attemptsLeft() <= 0, snap.Root().Relays
	a.way = a.deliver(body, outer)
	err = a.open(inner.Response())
	if !a.unspent {
		q.token = nil
		q.plan.spent++
	}
	if err != nil {
		a.end(err)
		return nil, err
	}
	return a, nil
}

// open judges the delivery, and opens its reply as far as the node's head.
func (a *attempt) open(inner *envelope.ResponseOpener) error {
	q, d := a.question, a.way
	a.unspent = d.unspent
	q.reached = q.reached || d.reply.body != nil && (d.refusal == nil || d.vouched)
	switch {
	case d.reply.body == nil:
		return a.broke(blameLink, d.broke)
	case d.broke != nil:
		return a.broke(blamePath, d.broke)
	case d.refusal != nil:
		return a.refused(d.refusal)
	case d.sealed == nil:
		return q.rekeyed(d.bundle)
	}

	node := bhttp.NewResponseDecoder()
	a.content = stream.NewReader(d.sealed, stream.Chain{inner, node})
	if err := a.content.Until(node.HasHead); err != nil {
		return a.broke(blameSeat, err)
	}
	a.head = &node.Response
	a.started.Store(true)
	if a.head.Header.Get("content-type") == problem.ContentType {
		content, _ := io.ReadAll(io.LimitReader(a, exchange.ReplySize)) // a cut body is judged by its status
		return nodeFault(problem.Parse(a.head.Status, content))
	}
	return nil
}

// nodeFault judges a problem that the node sealed, having opened the question.
func nodeFault(p *problem.Error) *fault {
	switch p.Code {
	case problem.Malformed, problem.NotFound:
		return blamed(hopeless, Rejected, p)
	case problem.Busy, problem.Overloaded:
		return blamed(blameBusy, Busy, p)
	case problem.TooLarge:
		return blamed(hopeless, TooLarge, p)
	default:
		return blamed(blameEngine, Unavailable, p)
	}
}

// rekeyed takes the bundle that a seat sent in place of an answer.
func (q *question) rekeyed(bundle []byte) error {
	stale := problem.New(problem.StaleKey, "seat %d has a new key", q.pick.Seat)
	if q.rekeys++; q.rekeys > 2 {
		return blamed(blameSeat, Unavailable, stale)
	}
	q.recipient, q.newBundle = nil, bundle
	return blamed(blameKey, Unavailable, stale)
}

// refused moves on from the relay, unless the fault is plainly not of its path.
func (a *attempt) refused(f *fault) error {
	if f.blame != blameBusy && !errors.Is(f, problem.TokenSpent) {
		a.question.client.relays.leave(*a.relay.Load())
	}
	return f
}

// broke is the fault for a failure to send or to read.
func (a *attempt) broke(b blame, err error) error {
	switch cause := context.Cause(a.ctx); {
	case errors.Is(cause, errOnlyRelay):
		a.question.silences++
		b, err = blameLink, cause
	case errors.Is(cause, errSilentRelay), errors.Is(cause, errLostConnection):
		a.question.silences++
		a.question.client.NetworkChanged()
		b, err = blameLink, cause
	case errors.Is(cause, errSilentPath):
		// The first time, the likeliest cause is that the phone has changed networks.
		if b, err = blamePath, cause; a.silences > 0 {
			b = blameSeat
		}
		a.question.silences++
		a.question.client.NetworkChanged()
	case errors.Is(cause, errSilentSeat):
		b, err = blameSeat, cause
	case cause != nil:
		return blamed(hopeless, Unavailable, cause)
	case errors.As(err, new(linkError)):
		// The phone's own loss of signal looks the same, and is no reason to redraw.
		b = blameLink
	}
	a.question.client.relays.leave(*a.relay.Load())
	if b == blameLink && !a.started.Load() {
		return blamed(b, Offline, err)
	}
	return blamed(b, Unavailable, err)
}

// Read returns the answer's content. Its error is io.EOF once the answer is whole, and otherwise a fault.
func (a *attempt) Read(p []byte) (int, error) {
	waiting := &a.question.waiting
	if waiting.since.Load() == 0 {
		waiting.touch()
	}
	n, err := a.content.Read(p)
	if n > 0 {
		waiting.rest()
	}
	if err != nil && err != io.EOF { //nolint:errorlint // only a bare io.EOF means that the answer is whole
		err = a.broke(blameSeat, err)
	}
	return n, err
}

// awaitContent waits for the answer's first byte, or its end. Until then the question can still be sent again.
func (a *attempt) awaitContent() error {
	if _, err := a.content.Peek(1); err != nil {
		if _, err := a.Read(nil); err != io.EOF { //nolint:errorlint // as in Read
			return err
		}
	}
	return nil
}

// failure returns the error that the node's status stands for, if any.
func (a *attempt) failure() error {
	switch status := a.head.Status; {
	case status < http.StatusMultipleChoices:
		return nil
	case status < http.StatusInternalServerError && status != http.StatusTooManyRequests:
		return errorf(Rejected, "the node answered with status %d", status)
	default:
		return blamed(blameEngine, Unavailable, fmt.Errorf("the node answered with status %d", status))
	}
}

// end frees the attempt and reports its outcome, once.
func (a *attempt) end(err error) {
	a.once.Do(func() {
		a.timer.Load().Stop()
		a.cancel(context.Canceled)
		a.way.close()
		if a.upload != nil {
			a.upload.recall()
		}
		if hook := a.question.client.opts.Probe.Outcome; hook != nil {
			hook(a.question.ctx, probe.Outcome{Seal: a.seal, Started: a.started.Load(), Unspent: a.unspent, Err: err})
		}
	})
}

// A listener reads a reply, and notes how long each read waits. An app that is slow to read causes no silence.
type listener struct {
	body  io.ReadCloser
	heard *activity
}

// A linkError is a failure of the connection, as opposed to a message that did not open.
type linkError struct{ error }

func (e linkError) Unwrap() error { return e.error }

func (l *listener) Read(p []byte) (int, error) {
	l.heard.touch()
	n, err := l.body.Read(p)
	if err != nil && err != io.EOF {
		return n, linkError{err}
	}
	l.heard.rest()
	return n, err
}
