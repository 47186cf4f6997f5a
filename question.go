package blindlot

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A question is one call, from the moment it is asked until its answer ends.
type question struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	head   *bhttp.Request
	body   []byte
	plan   plan

	digest    draw.Digest
	pick      draw.Pick
	draws     int             // 0 until it holds a seat
	early     *preparation    // what Prepare fetched for that seat, until the first try
	recipient *view.Recipient // the seat, once verified
	newBundle []byte          // what the seat sent when its key was stale
	rekeys    int             // times that it has done so
	// stuck is set between a move that could not be paid for and the next try at the same seat.
	stuck bool

	token         *device.Token // out of the wallet, and unspent as far as is known
	tokenLeft     bool          // it has left the device, so no other question may have it
	tokenRefusals int
	swaps         int

	reached  bool     // a relay has answered
	failedAt uint64   // the next try needs a view from a later fetch than this
	silences int      // relays given up on for silence
	waiting  activity // for the app's next byte of answer

	mu     sync.Mutex
	over   bool
	result error
}

// begin claims the seat that is already a question's own, if any. It waits for no server,
// so that none can choose whether the question is in time for a prepared draw.
func (c *Client) begin(ctx context.Context, head *bhttp.Request, body []byte) (*question, error) {
	switch {
	case len(body) > MaxQuestion:
		return nil, errTooLarge
	case c.closed():
		return nil, errorf(Canceled, "the client is closed")
	case ctx.Err() != nil:
		return nil, &Error{Canceled, ctx.Err()}
	}
	q := &question{client: c, head: head, body: body}
	q.plan.maxAttempts = probe.Attempts(ctx, c.opts.MaxAttempts)
	if q.plan.deadline, q.plan.appDeadline = ctx.Deadline(); !q.plan.appDeadline {
		q.plan.deadline = time.Now().Add(patience)
	}
	q.ctx, q.cancel = context.WithTimeout(ctx, draw.MaxFlight)
	q.waiting.touch()
	c.inFlight.Add(1)
	if err := q.claim(); err != nil {
		return nil, q.end(err)
	}
	if q.draws == 0 {
		q.failedAt = c.admission()
		c.turnedAway.asked.Store(new(time.Now()))
	}
	return q, nil
}

// run tries until an answer starts and accept takes it. If it returns an error, the question has ended.
func (q *question) run(accept func(*attempt) error) (*attempt, error) {
	var last *fault
	for {
		before := q.plan.attempts
		a, err := q.try()
		if err == nil {
			if err = accept(a); err == nil {
				q.client.retries.answered()
				return a, nil
			}
			a.end(err)
		}
		if q.ctx.Err() != nil {
			return nil, q.end(lastError(last, err))
		}
		f := faultOf(err)
		if f.blame == blameBudget && last != nil {
			f.err = last.err // why it wanted to move says more
		}
		// Finding that it cannot pay to move sends nothing, so the turn that the question has had still holds.
		// One that waits to be admitted must not hold up those that have seats: Client.turnedAway paces it.
		paced := (f.blame != blameBudget || last != nil && last.blame == blameBudget) && (f.blame != blameLoad || q.draws > 0)
		last, q.reached, q.plan.seated = f, q.reached || f.blame == blameLoad, q.draws > 0
		wait, ok := q.plan.next(f, q.plan.attempts > before, time.Now())
		if !ok || sleep.For(q.ctx, wait) != nil || paced && q.awaitTurn() != nil {
			return nil, q.end(f.err)
		}
		q.learn(f)
	}
}

// awaitTurn waits for the question's turn among the device's retries.
func (q *question) awaitTurn() error {
	ctx, cancel := context.WithDeadline(q.ctx, q.plan.lastChance())
	defer cancel()
	return q.client.retries.await(ctx, q.plan.retries)
}

// lastError is why a question whose time ran out had no answer: the try that was cut off says little.
func lastError(last *fault, cutOff error) error {
	if last != nil {
		return last.err
	}
	return &Error{Unavailable, faultOf(cutOff).err.Err}
}

// try is one pass over the whole job: verify the manifest, draw, verify the seat, seal and send.
func (q *question) try() (*attempt, error) {
	snap, err := q.view()
	if err != nil {
		return nil, err
	}
	if snap, err = q.settle(snap); err != nil {
		return nil, err
	}
	tokens, err := q.orderToken(snap)
	if err != nil {
		return nil, err
	}
	if err := q.admit(snap); err != nil {
		return nil, err
	}
	if err := q.awaitToken(snap, tokens); err != nil {
		return nil, err
	}
	// Another question may have seen a newer manifest meanwhile, and that one governs.
	if latest := q.client.latest.Load(); latest != snap {
		snap = latest
		if err := q.admit(snap); err != nil {
			return nil, err
		}
	}
	if snap.Checkpoint().Size < q.client.size.Load() {
		return nil, errOvertaken
	}
	return q.send(snap)
}

// view returns the manifest for the next try. Only a prepared question's first try does without a recent one.
// A question that has no seat yet draws one as a new manifest is stored.
func (q *question) view() (*snapshot, error) {
	c := q.client
	if p := q.early; p != nil {
		q.reached = true
		if err := await(q.ctx, p.done); err != nil {
			return nil, err
		}
		q.early, q.recipient = nil, p.recipient
		if snap := c.latest.Load(); p.recipient != nil && snap.younger(draw.HoldFor+viewLife, c.now()) {
			return snap, nil
		}
	}
	var (
		first opening
		also  rider
	)
	if q.draws == 0 {
		also = func(st *device.State, snap *snapshot) { first = q.open(st, snap) }
	}
	snap, err := c.viewWith(q.ctx, q.failedAt, also)
	if q.reached = q.reached || err == nil; err == nil && first.snap == snap {
		q.adopt(first)
	}
	return snap, err
}

// learn drops what a fault has shown to be bad.
func (q *question) learn(f *fault) {
	switch f.blame {
	case blameKey, blameBusy:
	case blameToken:
		q.dropToken()
		if !errors.Is(f, problem.TokenSpent) {
			q.failedAt = q.client.fetches.Load()
		}
	case blameSeat:
		q.recipient, q.failedAt = nil, q.client.fetches.Load()
	case blameLoad:
		// A question that has a seat was admitted already, and need not be again.
		if q.draws == 0 {
			q.failedAt = q.client.fetches.Load()
		}
	default:
		if errors.Is(f, problem.LedgerUnavailable) {
			q.swapToken()
		}
		q.failedAt = q.client.fetches.Load()
	}
}

func (q *question) ended() (bool, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.over, q.result
}

// end records how the question ended, if nothing has yet, and returns the error for the app.
func (q *question) end(cause error) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.over {
		return q.result
	}
	q.over = true
	c := q.client
	defer func() {
		if c.inFlight.Add(-1) == 0 { // a question that is under way keeps its step, and so tries every relay
			c.relays.shuffle()
		}
	}()
	defer q.cancel()

	var e *Error
	if cause != nil {
		e = q.explain(faultOf(cause).err)
		q.result = e
	}
	// A claim of overload must not hide an alarm that is raised.
	if q.draws == 0 && q.token == nil && (e == nil || e.Code != Busy) {
		return q.result
	}
	var alarm, low bool
	// If this fails, the question stays on record as in flight, which is the safe side.
	_ = c.update(func(st *device.State) error {
		if q.draws > 0 {
			st.Draws.End(q.digest, q.pick, q.ending(e), c.now())
		}
		if q.token != nil && !q.tokenLeft {
			st.Wallet.Add(*q.token)
		}
		alarm, low = st.Draws.Alarm.Raised(), st.Wallet.Low()
		return nil
	})
	if low && q.plan.attempts > 0 {
		c.refillAhead(q.ctx)
	}
	if alarm && e != nil && (e.Code == Unavailable || e.Code == Busy) {
		q.result = &Error{SteeringSuspected, fmt.Errorf("many questions have gone unanswered, this one as %w: %w", e.Code, e.Err)}
	}
	return q.result
}

// explain adds the caller's own part, if any, to an error.
func (q *question) explain(e *Error) *Error {
	switch err := q.ctx.Err(); {
	case err == nil || errors.Is(e, err) && e.Code == Canceled:
		return e
	case errors.Is(err, context.Canceled):
		return &Error{Canceled, err}
	case errors.Is(e, err):
		return e
	default:
		return &Error{e.Code, fmt.Errorf("%w (%w)", e.Err, err)}
	}
}

// stalled is how long the servers must have kept a user waiting for the user's giving up to count against them.
const stalled = 2 * time.Second

// ending says whether a failure counts toward the steering alarm.
func (q *question) ending(e *Error) draw.Ending {
	switch {
	case e == nil:
		return draw.Answered
	case !q.reached || e.Code == StorageFailed || e.Code == Rejected:
		return draw.Abandoned
	case e.Code == Canceled && q.waiting.silence() < stalled:
		return draw.Abandoned
	default:
		return draw.Unanswered
	}
}

func (q *question) details(a *attempt) Details {
	return Details{
		Seat:        q.pick.Seat,
		LiveSeats:   int(q.pick.Live),
		Measurement: a.receipt.Measurement,
		Checkpoint:  a.receipt.Checkpoint,
		Draws:       q.draws,
		Attempts:    q.plan.attempts,
		Receipt:     a.receipt,
	}
}
