package client

import (
	"context"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/problem"
)

// send starts a request on a goroutine of its own, which posts its reports to the run's.
func (r *run) send(request *call.Request) {
	ctx, cancel := context.WithCancel(r.ctx)
	r.open[request.ID] = cancel
	post := func(deliver func()) {
		select {
		case r.reports <- posted{request.ID, deliver}:
		case <-ctx.Done():
		}
	}
	sign := func(report func(call.Time, *call.Request)) func() {
		deliver := func() { r.with(func(now call.Time) { report(now, request) }) }
		return func() {
			select {
			case r.reports <- posted{request.ID, deliver}:
			default: // The run has other reports to wake it, and the next sign will do.
			}
		}
	}
	x := r.client.newFetch(request)
	x.issuer, x.heard, x.dialed = r.issuerRequest, sign(r.call.Heard), sign(r.call.Dialed)
	x.received = func(chunks []seal.Chunk, o *call.Offer) {
		post(func() {
			// Verifying and storing a view takes milliseconds, which must not come before an answer's first bytes.
			r.takeChunks(request, chunks)
			if o != nil {
				r.call.Offered(request, *o)
			}
		})
	}
	// A part must not hold up the small request that was made before it.
	if request.Need == question.Part {
		x.after = r.lastSent
	} else {
		r.lastSent = make(chan struct{})
		x.sent = r.lastSent
	}
	go func() {
		result := x.do(ctx)
		post(func() { r.ended(x, result) })
	}()
}

func (r *run) takeChunks(request *call.Request, chunks []seal.Chunk) {
	for _, chunk := range chunks {
		if r.stream != nil && !r.stream.pieces.awaitRoom(r.ctx) {
			r.with(r.call.Full)
			return
		}
		var content []byte
		var more bool
		r.with(func(now call.Time) { content, more = r.call.Chunk(now, request, chunk) })
		if content != nil {
			r.stream.pass(content)
		}
		if !more {
			return
		}
	}
}

func (r *run) ended(x *fetch, result call.Result) {
	if x.Need == question.Issuer && result.Fault == nil && x.issuer.Accept(x.response.Header, result.Content) != nil {
		result = pathFailure(errors.New("the issuer's reply is not valid"))
	}
	r.with(func(now call.Time) { r.call.Ended(now, x.Request, result) })
	// A gateway may say "replayed" as it likes, so only the storage can end the call.
	if r.named.own.Secret != nil && result.Fault != nil && errors.Is(result.Fault.Err, problem.Replayed) {
		ctx, cancel := r.storageContext()
		defer cancel()
		if device.TakenOver(ctx, r.client.opts.Storage, r.named.own, r.client.now()) {
			r.call.Abort(call.Errorf(call.Interrupted, "a later call under the same name has taken the answer over"))
		}
	}
}

// elseAfter is how long a cancel waits for its first relay. Over QUIC, one that has just ended says nothing.
const elseAfter = 500 * time.Millisecond

// aside returns the work of a request that the call wants no report of, and that may outlast it. received may be nil.
func (r *run) aside(request *call.Request, limit time.Duration, received func(context.Context, *call.Offer)) func() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), limit)
	x := r.client.fetchAside(ctx, request, received)
	return func() {
		defer cancel()
		elseDone := make(chan struct{})
		doubt := time.AfterFunc(elseAfter, func() {
			if request.Else != nil {
				r.aside(request.Else, limit, received)()
			}
			close(elseDone)
		})
		f := x.doAside(ctx).Fault
		if unsent := doubt.Stop(); f != nil && f.Cause < question.Seat {
			if unsent {
				doubt.Reset(0)
			}
			<-elseDone
		}
	}
}

func (c *Client) fetchAside(ctx context.Context, request *call.Request, received func(context.Context, *call.Offer)) *fetch {
	request.Meter = new(meter)
	x := c.newFetch(request)
	x.heard, x.received = func() {}, func(_ []seal.Chunk, o *call.Offer) { received(ctx, o) }
	return x
}

// doAside is do for a request that no question will repeat. It goes once more if its connection proves useless.
func (x *fetch) doAside(ctx context.Context) call.Result {
	if result := x.do(ctx); result.Fault == nil || !result.Fault.Replaced {
		return result
	}
	return x.do(ctx)
}
