package client

import (
	"bytes"
	"context"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/timing"
)

// PrepareDraft gets ready for a question, so that one asked in the next 20 seconds takes a single round trip.
// It returns at once and reports nothing. Cancelling ctx has no effect. It also uploads the draft's photo, under a key
// that leaves the device only if a question that holds the same photo is then sealed to the same seat.
// A draft with no Body only names the model.
func (c *Client) PrepareDraft(ctx context.Context, draft Question) {
	draft.Body = bytes.Clone(draft.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed || askDevice(c, func(call.Time) bool { return c.device.Asking() }):
	case c.stopPreparing != nil && draft.Body != nil:
		c.nextDraft = &draft
	case c.stopPreparing == nil:
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		c.stopPreparing = cancel
		c.background.Go(func() {
			defer cancel()
			for next := &draft; next != nil; next = c.takeNextDraft() {
				c.prepareOnce(ctx, next)
			}
		})
	}
}

// takeNextDraft returns the draft that came during a preparation. If there is none, the preparing is over.
func (c *Client) takeNextDraft() *Question {
	c.mu.Lock()
	defer c.mu.Unlock()
	draft := c.nextDraft
	c.nextDraft = nil
	if draft == nil || c.closed {
		c.stopPreparing = nil
		return nil
	}
	return draft
}

// prepareOnce readies a draw for a new question, and the seat of the newest chat for its next turn.
// A failure needs no report: the question will meet it again, or will not need to.
func (c *Client) prepareOnce(ctx context.Context, draft *Question) {
	ctx, cancel := context.WithTimeout(ctx, timing.PreparedHold)
	defer cancel()
	model, cleaned := cleanDraft(draft)
	var content *draw.Content
	if cleaned != nil {
		content = &cleaned.Content
	}
	st, err := device.ReadFor(ctx, c.opts.Storage, content)
	if err != nil {
		return
	}
	for _, plan := range askDevice(c, func(now call.Time) []call.Plan { return c.device.Plans(now, st, model, cleaned) }) {
		if ctx.Err() == nil {
			c.runPreparation(ctx, plan)
		}
	}
}

// cleanDraft returns a draft's model, and the rest of it unless that is missing or unusable.
func cleanDraft(draft *Question) (string, *call.Draft) {
	q, err := draft.clean()
	if draft.Body == nil || err != nil {
		return draft.Model, nil
	}
	return q.Model, &call.Draft{Question: q, Final: draft.Final}
}

// runPreparation follows a plan until it is over, or a question has adopted its upload.
func (c *Client) runPreparation(ctx context.Context, plan call.Plan) {
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	adopted, done := make(chan struct{}), make(chan struct{})
	plan.Stop, plan.Adopted = stop, func() { close(adopted) }
	r := c.newRun(work)
	var first *call.Update
	if c.with(func(now call.Time) { r.call, first = c.device.Prepare(now, r, plan) }); r.call == nil {
		stop()
		return
	}
	go func() {
		defer close(done)
		defer stop()
		r.prepare(first, plan.HasPhoto())
	}()
	select {
	case <-done:
	case <-adopted:
	case <-ctx.Done():
		stop()
		<-done
	}
}

func (r *run) prepare(first *call.Update, uploads bool) {
	c := r.client
	defer c.with(r.call.Close)
	if r.update(first) != nil {
		return
	}
	_ = r.drive()
	if uploads {
		time.AfterFunc(timing.PartLife, func() { c.with(r.call.ForgetPart) })
	}
	if unused := r.unusedTokens(); len(unused) > 0 {
		var record call.Record
		c.with(func(now call.Time) { record, _ = r.call.End(now, call.Ending{}) })
		c.recordEnd(r.ctx, record, unused)
	}
}
