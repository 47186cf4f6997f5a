package client

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/view"
)

// A run drives one call, and is its call.Driver. Only the goroutine in drive uses it, and afterwards the one that ends it.
type run struct {
	*network
	purse
	client *Client
	ctx    context.Context
	call   *call.Call
	// content is that of the call's question, or nil if it has none.
	content *draw.Content
	pass    *pass // the question's, until the run is over
	named   naming
	began   time.Time
	// inStorage is how long its updates have taken while the process was running.
	inStorage time.Duration

	reports chan posted
	woken   chan struct{}
	open    map[question.ID]context.CancelFunc
	// lastSent closes once the last request but a part has its place on a connection.
	lastSent chan struct{}

	stream        *Stream // that takes the answer, or nil
	issuerRequest wallet.Request
}

// posted is a report from a goroutine of the run's. It is dropped if its request has been.
type posted struct {
	id      question.ID // or 0
	deliver func()
}

// An AttendedKey marks the context of a caller that has a time limit of its own, which it cannot state. See question.Call.
type AttendedKey struct{}

// newRun returns a run that has yet to be given its call.
func (c *Client) newRun(ctx context.Context) *run {
	return &run{
		network: &c.network, client: c, ctx: ctx, began: time.Now(),
		reports: make(chan posted, 8), woken: make(chan struct{}, 1), open: map[question.ID]context.CancelFunc{},
	}
}

// Wake implements call.Driver.
func (r *run) Wake() { wake(r.woken) }

// with is Client.with, and then tells the Watcher.
func (r *run) with(use func(call.Time)) {
	r.client.with(use)
	r.call.Tell(r.ctx, r.client.opts.Watcher)
}

// drive performs the call's actions until it is done, or its context ends.
func (r *run) drive() error {
	defer r.pass.leave()
	defer r.dropAll()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		switch action, until := r.next(); action := action.(type) {
		case nil:
			r.wait(until, timer)
		case *call.Request:
			r.send(action)
		case call.Probe:
			r.probe(action)
		case call.Drop:
			r.drop(action.ID)
		case *call.Update:
			_ = r.update(action) // The call has been told.
		case call.Compute:
			action()
		case call.TakeToken:
			r.takeToken(action)
		case call.Yield:
			if waited, err := r.pass.yield(r.ctx); err != nil {
				r.call.Abort(err)
			} else if waited {
				r.with(r.call.Yielded)
			}
		case call.KeepAnswer:
			r.keepAnswer(action)
		case call.SaveLead:
			r.saveLead(action.Lead)
		case call.KeepEvidence:
			r.keepEvidence(action.Conflict)
		case call.ReviewEvidence:
			r.reviewEvidence(action.Own)
		case call.Done:
			return action.Err
		}
	}
}

func (r *run) next() (action call.Action, until time.Time) {
	if r.ctx.Err() != nil {
		r.call.Abort(nil)
	}
	r.with(func(now call.Time) {
		action, until = r.call.Next(now)
		if request, ok := action.(*call.Request); ok {
			request.Meter = new(meter)
		}
	})
	return action, until
}

// wait delivers one report, unless the time comes first.
func (r *run) wait(until time.Time, timer *time.Timer) {
	if until.IsZero() {
		timer.Stop()
	} else {
		timer.Reset(time.Until(until))
	}
	select {
	case p := <-r.reports:
		r.deliver(p)
	case <-r.woken:
	case <-r.ctx.Done():
	case <-timer.C:
		// A process that was held up must not take for silence what has come meanwhile.
		select {
		case p := <-r.reports:
			r.deliver(p)
		default:
		}
	}
}

func (r *run) deliver(p posted) {
	if p.id == 0 || r.open[p.id] != nil {
		p.deliver()
	}
}

func (r *run) drop(id question.ID) {
	if cancel := r.open[id]; cancel != nil {
		cancel()
		delete(r.open, id)
	}
}

func (r *run) dropAll() {
	for id := range r.open {
		r.drop(id)
	}
	r.stopWaiting()
}

// slowStorage is the least for which the storage must have held up a call that runs out of time, to be named as the cause.
const slowStorage = time.Second

// storageContext bounds a wait for the storage by the call's limit. The call keeps that, and does not run meanwhile.
func (r *run) storageContext() (context.Context, context.CancelFunc) {
	if _, bounded := r.ctx.Deadline(); bounded {
		return r.ctx, func() {}
	}
	return context.WithTimeout(r.ctx, max(time.Until(r.call.Limit()), slowStorage))
}

// update changes the device's state under its lock. A question that will need a token takes one in the same write.
func (r *run) update(u *call.Update) error {
	c, stopwatch := r.client, startStopwatch()
	var spare *taken
	ctx, cancel := r.storageContext()
	defer cancel()
	err := device.UpdateFor(ctx, c.opts.Storage, r.content, func(st *device.State) (err error) {
		c.recallLead()
		var verified *view.Verified
		r.with(func(now call.Time) { verified, err = u.Apply(now, st) })
		if err == nil {
			spare = r.review(st, verified, c.now())
		}
		return err
	})
	switch r.inStorage += stopwatch(); {
	case err != nil && ctx.Err() != nil && r.inStorage < max(slowStorage, time.Since(r.began)/2):
		err = r.call.Reason() // The call ran out of time here, but spent most of it elsewhere, or suspended, or waiting for a core.
	case err != nil:
		err = call.StorageError(err)
	case spare != nil:
		r.spare = spare
	}
	r.with(func(now call.Time) { u.Done(now, err) })
	return err
}

// recallLead reads the clock's stored lead, and erases expired answers, once. It needs the storage's lock. A failure only has the lead learnt again.
func (c *Client) recallLead() {
	if c.leadRecalled.Load() {
		return
	}
	_ = device.ChangeAnswers(c.opts.Storage, c.now(), func(all []device.Answer) ([]device.Answer, error) { return all, nil }) // or the next does
	if lead, err := device.ClockLead(c.opts.Storage); err == nil {
		c.with(func(call.Time) { c.device.RecallLead(lead) })
		c.leadRecalled.Store(true)
	}
}

func (r *run) saveLead(lead time.Duration) {
	ctx, cancel := r.storageContext()
	defer cancel()
	if c := r.client; device.SetClockLead(ctx, c.opts.Storage, lead) == nil {
		c.with(func(call.Time) { c.device.SavedLead(lead) })
	}
}
