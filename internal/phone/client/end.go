package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/wallet"
)

// end records how a question ended, and returns the error for the app. e has all but the failure.
func (a *asking) end(cause error, e call.Ending) error {
	defer close(a.over)
	defer a.client.askings.Delete(a)
	defer a.with(a.call.Close)
	defer a.cancel()
	if cause != nil {
		e.NoSignIn = a.empty && a.last.Bytes == nil && a.client.refiller(a.home()).AwaitsSignIn()
		if e.NoSignIn && errors.Is(cause, question.ErrSilent) {
			cause = call.Errorf(call.Unavailable, "the app's AccountToken did not return")
		}
		e.Failure = call.Explain(cause, a.ctx.Err())
	}
	var record call.Record
	var farewell *call.Request
	a.with(func(now call.Time) { record, farewell = a.call.End(now, e) })
	delivery, _ := a.ctx.Value(DeliveryKey{}).(*Delivery)
	delivery = cmp.Or(delivery, new(Delivery))
	if farewell != nil {
		delivery.Canceling.Go(a.aside(farewell, call.FarewellLimit, nil))
		a.client.inBackground(delivery.Canceling.Wait)
	}
	if errors.Is(cause, call.StorageFailed) && errors.Is(cause, context.DeadlineExceeded) {
		a.cancel() // The storage has had all of the call's time, so the app does not wait for it again.
	}
	alarm := a.client.recordEnd(a.ctx, record, a.unusedTokens())
	if record.How == draw.Answered {
		a.reopen = a.client.reopener(record)
		delivery.Reopen.Store(new(a.reopen))
		if cause == nil && a.ctx.Err() != nil {
			// The call's time ran out at the last moment, so its caller may already have reported a failure.
			a.reopen(draw.Settled)
		}
	}
	return record.Err(e, alarm)
}

// recordEnd stores a call's end, puts its unused tokens back, and returns the steering alarm.
// Nobody is told of a failure, which leaves the question on record as it was.
func (c *Client) recordEnd(ctx context.Context, record call.Record, unused []device.Token) draw.Alarm {
	var alarm atomic.Pointer[draw.Alarm]
	alarm.Store(new(draw.Alarm))
	_ = c.record(ctx, record.Content, func(now call.Time, st *device.State) {
		record.Apply(now, st)
		wallet.Put(&st.Wallet, unused...)
		alarm.Store(new(record.Alarm(st)))
	})
	return *alarm.Load()
}

// reopener returns a function that records another ending for a question that is on record as answered.
func (c *Client) reopener(record call.Record) func(draw.Ending) {
	return func(how draw.Ending) {
		ctx, cancel := context.WithTimeout(context.Background(), recordGrace)
		defer cancel()
		again := record
		again.How = how
		c.recordEnd(ctx, again, nil)
	}
}

// A Delivery lets a caller that passes an answer on say afterwards that it may not have arrived.
type Delivery struct {
	Reopen    atomic.Pointer[func(draw.Ending)] // records another ending. It is nil unless the question has been answered
	Canceling sync.WaitGroup                    // counts the question's cancel while that is on its way
}

// A DeliveryKey holds, in a context, the *Delivery of its one question.
type DeliveryKey struct{}
