package gateway

import (
	"errors"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

const (
	messageHeaders = envelope.ResumeSize + envelope.HeaderSize
	// slowSpend is the longest that a repeated message's resume waits for the ledger. If the token has been spent,
	// the verdict can hang on one lost replica.
	slowSpend = 50 * time.Millisecond
)

var (
	errMismatch = problem.New(problem.Malformed, "the envelope does not belong to this kind of request, or to its seat")
	errNoToken  = problem.New(problem.Malformed, "nothing may follow a resume that has no token")
)

// A question is a request whose token has gone to the ledger.
type question struct {
	message  *message // nil in version 1
	orphaned bool     // its relay went during the spend
	// decided says that the ledger has given its verdict. That is acted on once the question is not resuming,
	// which it is while its node has the resume alone and has not replied.
	decided, resuming bool
	verdict           error
}

// A message is what the gateway keeps of the resume that starts each request of version 2.
type message struct {
	resume   [envelope.ResumeSize]byte
	name     name
	repeated bool // it is not its question's first
	cancels  bool // it asks the node to stop
}

// startAsk takes an envelope of version 1.
func startAsk(q *request, content []byte) error {
	tok, header, err := q.parsePayment(content, envelope.V1)
	if err != nil {
		return err
	}
	q.startTiming()
	key, err := q.tokenKey(tok)
	if err != nil {
		return err
	}
	n, err := q.reach(header.Seat)
	if err != nil {
		return err
	}
	return new(question).pay(q, n, header, key, tok, nodestate.Full)
}

// startMessage takes a resume, and the envelope and token that may come with it. The node gets the
// resume whatever becomes of the token, since it may hold the answer already.
func startMessage(q *request, content []byte) error {
	name := nameOf(q.in.start, content[:min(len(content), messageHeaders)])
	if q.answerRepeat(name) {
		return nil
	}
	resume, err := envelope.ParseResume(content)
	if err != nil {
		return err
	}
	sealed := content[envelope.ResumeSize:]
	paying := q.in.decoder.Request.Header.Get("authorization") != ""
	if !paying && len(sealed) > 0 {
		return errNoToken
	}
	q.startTiming()
	n, err := q.reach(resume.Seat)
	if err != nil {
		return err
	}
	m := &message{resume: [envelope.ResumeSize]byte(content), name: name, repeated: resume.Counter > 1, cancels: resume.Kind == envelope.KindCancel}
	if !paying {
		return startResume(q, m, nil)
	}

	tok, header, err := q.parsePayment(sealed, envelope.V2)
	if err == nil && header.Seat != resume.Seat {
		err = errMismatch
	}
	if err != nil {
		return err
	}
	key, err := q.tokenKey(tok)
	if err == nil {
		err = (&question{message: m}).pay(q, n, header, key, tok, nodestate.RefusedAt(resume.Patient))
	}
	// No message comes before the first, so the node holds nothing for it. A fleet that
	// is full, and a flood of bad tokens, thus cost the nodes nothing.
	if err == nil || errors.Is(err, errWaiting) || resume.Counter == 1 {
		return err
	}
	return startResume(q, m, err)
}

// parsePayment decodes the request's token, and the header of the envelope that it pays for.
func (q *request) parsePayment(sealed []byte, version envelope.Version) (token.Token, envelope.Header, error) {
	decoder := q.in.decoder
	tok, err := redeem.ParseAuthorization(decoder.Request.Header.Get("authorization"))
	if err != nil {
		return tok, envelope.Header{}, err
	}
	header, err := envelope.ParseHeader(sealed)
	switch {
	case err != nil:
	case header.Version != version:
		err = errMismatch
	case uint64(len(sealed))+decoder.Remaining() > uint64(envelope.MaxRequestSize):
		err = hop.ErrTooLarge
	}
	return tok, header, err
}

// tokenKey returns the key that a token names. It asks the log once for one that it lacks.
func (q *request) tokenKey(tok token.Token) (tokenKey, error) {
	key, known := q.loop().keys.tokenKey(tok.KeyID)
	switch {
	case known:
		return key, nil
	case !q.in.askedLog:
		q.in.askedLog = true
		q.awaitLog(waiting, func(answered bool) {
			q.in.logAnswered = answered
			q.judge()
		})
		return key, errWaiting
	case q.in.logAnswered:
		return key, errRetiredKey
	default:
		return key, errUnsureKey
	}
}

// pay has the token spent, unless something shows that the question would fail. The
// cheapest checks come first.
func (k *question) pay(q *request, n *node, header envelope.Header, key tokenKey, tok token.Token, refusedAt nodestate.Load) error {
	l := q.loop()
	switch {
	case !l.takesQuestions(n):
		return errSeatDown
	case !slices.Contains(n.Keys, header.KeyID):
		return problem.StaleKey
	case n.Load >= refusedAt:
		return nodestate.ErrBusy
	case !q.whole && n.link.Backlog() > busyNodeBacklog:
		return errBacklog
	case l.seats.sheds():
		return errLagging
	case key.homes.For(tok.Nonce) != l.keys.home:
		return errOtherHome
	}
	if err := redeem.Verify(key.PublicKey, tok); err != nil {
		return err
	}
	digest := tok.Digest()
	copy(q.in.pending.B, digest[:])
	q.pause(waiting)
	q.kind, q.spent = k, true
	spend := l.ledger.Start(l.b, *key.epoch, digest, func(_ *link.Batch, err error) {
		l.do(func() { k.decide(q, l.keys.current().explain(key, err)) })
	})
	if k.message != nil && k.message.repeated && q.whole {
		time.AfterFunc(slowSpend, func() { l.do(func() { k.resume(q, spend) }) })
	}
	return nil
}

// resume asks the node for the answer while the spend goes on, if the token seems to have paid for an earlier message.
func (k *question) resume(q *request, spend ledger.Pending) {
	if k.decided || k.orphaned || q.ended || !spend.Contested() {
		return
	}
	k.resuming = true
	if err := (&resume{message: k.message}).ask(q, q.seat.connected()); err != nil {
		k.stopResuming(q)
	}
}

// stopResuming leaves the question to the ledger's verdict.
func (k *question) stopResuming(q *request) {
	q.leaveNode()
	if k.resuming = false; k.decided {
		k.paid(q, k.verdict)
	}
}

func (k *question) decide(q *request, verdict error) {
	if k.decided, k.verdict = true, verdict; !k.resuming {
		k.paid(q, verdict)
	}
}

// outlivesRelay reports whether the question goes on to its node although its relay has gone.
// It does while its token is being spent, since the phone will ask for this answer by another way.
func (k *question) outlivesRelay(q *request) bool {
	if !k.orphaned && k.message != nil && q.whole && q.in != nil {
		k.orphaned = true
		q.loop().underWay.Add(1)
		if k.resuming {
			k.stopResuming(q)
		}
	}
	return k.orphaned
}

// paid takes the ledger's word. Its yes is the only way for an envelope to reach a node.
func (k *question) paid(q *request, err error) {
	if k.orphaned {
		defer q.loop().underWay.Add(-1)
	}
	if q.ended {
		return
	}
	q.spent = !errors.Is(err, ledger.ErrNotTried)
	switch {
	case err == nil:
		err = q.passTo(q.seat.node.Load())
	case k.message != nil && !k.orphaned:
		err = startResume(q, k.message, err)
	}
	if k.orphaned {
		q.end()
		q.loop().abandoned.Inc()
	} else if err != nil {
		q.refuse(err)
	}
}

func (*question) more(q *request) { q.forward() }

func (k *question) nodeSent(q *request, p []byte, last bool, leave departure) {
	if k.resuming {
		q.becomeResume(k.message, nil).nodeSent(q, p, last, leave)
		return
	}
	// A later message that was paid for may have been resumed, unless its first bytes come so late that they must have waited for the engine.
	resumed := !q.out.source.begun && k.message != nil && k.message.repeated && q.loop().now-q.timedFrom <= refusalTimes[1]
	q.passAnswer(p, last, leave, resumed)
}

func (k *question) nodeReset(q *request, cause *problem.Error) {
	if k.message == nil {
		q.refuse(cause)
		return
	}
	if k.resuming && errors.Is(cause, problem.NotHeld) {
		k.stopResuming(q)
		return
	}
	// The node has dropped the envelope, so only its resume is left, whose answer a former node of the seat may hold.
	q.becomeResume(k.message, nil).nodeReset(q, cause)
}
