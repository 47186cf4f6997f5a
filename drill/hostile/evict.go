package hostile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// evictionWait is how long a request is held while its seat waits for room above the floor.
	evictionWait = time.Second
	// exile is how long a seat stays out: long enough for the targets that drew it to see that.
	exile = 400 * time.Millisecond
	// roundTime is how long a round of orders may take before it is given up for another.
	roundTime = 8 * time.Second
	// longestLapse is how long the attack may go without finishing a round, and still count as played.
	longestLapse = 20 * time.Second
)

// An evictor takes each honest seat that a target draws out of the real manifest, and only then
// tells the target. It lets each back soon after, so that the floor never ends the attack.
type evictor struct {
	*attack
	operator *api.Operator
	// Only work and then undo use these.
	out     []attest.Seat // or perhaps out, after an order that failed
	lastOut time.Time

	mu      sync.Mutex
	queue   []attest.Seat
	evicted map[attest.Seat]chan struct{} // closed while the seat is out
}

func (k *attack) evictAfterDraw(ctx context.Context) (tactic, error) {
	operator, err := api.OpenOperator(string(k.Folder))
	if err != nil {
		return tactic{}, err
	}
	e := &evictor{attack: k, operator: operator, evicted: map[attest.Seat]chan struct{}{}}
	working, stop := context.WithCancel(ctx)
	failed := make(chan error, 1)
	go func() {
		err := repeatRounds(working, func() error { return e.work(ctx) })
		if half := (k.AtS + min(k.During()[1], k.Plan.DurationS)) / 2; e.lastOut.Before(k.Start.Add(half.Duration())) {
			err = errors.Join(errors.New("no seat was evicted in the second half of the attack"), err)
		}
		failed <- err
	}()
	return tactic{bundle: e.evict, ask: e.evict, undo: func(ctx context.Context) error {
		stop()
		defer operator.Close()
		return errors.Join(<-failed, e.readmit(ctx))
	}}, nil
}

// repeatRounds plays rounds until ctx ends. One that times out, as it does while the controller changes leader,
// does not end the attack. It returns the first refusal, or the first failure that made too long a lapse.
func repeatRounds(ctx context.Context, round func() error) (failure error) {
	for finished := time.Now(); ctx.Err() == nil; {
		err := round()
		switch lapse := time.Since(finished); {
		case err != nil && !errors.Is(err, context.DeadlineExceeded):
			failure = cmp.Or(failure, err)
		case lapse > longestLapse:
			failure = cmp.Or(failure, errors.Join(fmt.Errorf("the controller confirmed no round of evictions for %v", lapse.Round(time.Second)), err))
		}
		if err == nil {
			finished = time.Now()
		}
	}
	return failure
}

func (e *evictor) evict(o *opened) reply {
	if e.holds(o.seat) {
		return nil
	}
	e.mu.Lock()
	done := e.evicted[o.seat]
	if done == nil {
		done = make(chan struct{})
		e.evicted[o.seat], e.queue = done, append(e.queue, o.seat)
	}
	e.mu.Unlock()
	select {
	case <-done:
		return o.sealed(exchange.Refusal(problem.SeatUnavailable, true))
	case <-time.After(evictionWait):
		return nil
	}
}

// work evicts as many of the seats that were drawn as the floor allows, and lets them back.
func (e *evictor) work(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	time.Sleep(50 * time.Millisecond)
	if err := e.readmit(ctx); err != nil {
		return err
	}
	status, err := e.operator.Status(ctx)
	if err != nil {
		return err
	}
	e.mu.Lock()
	n := min(len(e.queue), max(status.Live-status.Floor, 0))
	e.out, e.queue = slices.Clone(e.queue[:n]), e.queue[n:]
	e.mu.Unlock()
	if n == 0 {
		return nil
	}
	if _, err := e.operator.SetSeats(ctx, api.SeatOrder{Action: api.Out, Seats: e.out, Now: true}); errors.Is(err, problem.Conflict) {
		e.mu.Lock() // another share's evictor took the room
		defer e.mu.Unlock()
		e.out, e.queue = nil, append(e.out, e.queue...)
		return nil
	} else if err != nil {
		return err
	}
	e.lastOut = time.Now()
	e.mu.Lock()
	for _, seat := range e.out {
		close(e.evicted[seat])
	}
	e.mu.Unlock()
	time.Sleep(exile)
	if old := e.smallest.Load(); old == nil || status.Live-n < old.live() {
		_, _ = e.look(ctx) // only to have a small fleet to show later
	}
	return e.readmit(ctx)
}

func (e *evictor) readmit(ctx context.Context) error {
	if len(e.out) == 0 {
		return nil
	}
	if _, err := e.operator.SetSeats(ctx, api.SeatOrder{Action: api.In, Seats: e.out}); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, seat := range e.out {
		delete(e.evicted, seat)
	}
	e.out = nil
	return nil
}
