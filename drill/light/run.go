package light

import (
	"cmp"
	"context"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/envelope"
)

// A run drives one call, and is its call.Driver. Whatever has news for the call reports it, and then calls step.
type run struct {
	*Phone
	ctx       context.Context
	call      *call.Call
	transport *lean.Transport
	stock     call.Stock

	loop  *link.Loop
	timer *link.Timer
	// flowing is the request that brings the answer, while the call waits for nothing else. It waits for so long as patience.
	flowing  *request
	patience time.Duration
	backlog  *backlog

	open []*request
	over bool
	done func(error)

	asking       bool // it is a question's
	deliver      func([]byte) error
	refused      error     // by deliver
	waitingSince time.Time // when the app last had something
	// envelopes counts those that the present token has been sealed into.
	envelopes int

	// batch is what a visit sends to each issuer, and signed is the reply.
	batch  lean.Request
	signed []byte
}

// now reads a light phone's clocks. Its wall clock is never wrong.
func (f *Fleet) now() call.Time { return call.Time{Steady: f.Loop.Now(), Wall: time.Now()} }

func (p *Phone) now() call.Time {
	now := p.fleet.now()
	now.Steady = now.Steady.Add(p.memory.ahead)
	return now
}

func (p *Phone) newRun(ctx context.Context) *run {
	r := &run{Phone: p, loop: p.fleet.Loop, ctx: ctx}
	r.transport, _ = p.fleet.App.Transport(ctx)
	r.timer = p.fleet.Loop.NewTimer(func() {
		r.catchUp()
		r.memory.ahead += r.timer.Early()
		r.step()
	})
	return r
}

func (r *run) begin(first *call.Update) {
	if err := r.update(first); err != nil {
		r.call.Abort(err)
	}
	r.step()
}

func (r *run) abort(cause error) {
	r.catchUp()
	r.call.Abort(cause)
	r.step()
}

// step performs the call's actions until it must wait. A light phone stores no clock's lead and no evidence.
func (r *run) step() {
	r.catchUp()
	for !r.over {
		now := r.now()
		action, until := r.call.Next(now)
		r.call.Tell(r.ctx, r.fleet.Watcher)
		switch action := action.(type) {
		case nil:
			if !until.IsZero() {
				r.wait(until.Sub(now.Steady))
			}
			return
		case *call.Request:
			r.send(action)
		case call.Drop:
			if i := slices.IndexFunc(r.open, func(x *request) bool { return x.ID == action.ID }); i >= 0 {
				r.open[i].cancel()
				r.open = slices.Delete(r.open, i, i+1)
			}
		case *call.Update:
			_ = r.update(action) // The call has been told.
		case call.Compute:
			action()
		case call.TakeToken:
			r.takeToken()
		case call.Done:
			r.over = true
			r.timer.Stop()
			for _, x := range r.open {
				x.cancel()
			}
			r.done(action.Err)
		}
	}
}

// longestStretch is the most that a starved loop may make of a shorter wait in mid-answer. The node counts its 8 s in real time.
const longestStretch = time.Second

func (r *run) wait(patience time.Duration) {
	if r.call.Delivered() {
		r.timer.ResetWithin(patience, longestStretch)
	} else {
		r.timer.Reset(patience)
	}
	if len(r.open) == 1 && r.open[0].answered >= hurriedPieces {
		r.flowing, r.patience = r.open[0], patience
	}
}

func (r *run) update(u *call.Update) error {
	now, st := r.now(), r.memory.State
	_, err := u.Apply(now, st)
	r.stock.FirstContact = st.Wallet.Used == 0 && !st.Draws.Alarm.Raised()
	r.stock.Empty = (r.asking || r.preparing) && !r.HasToken(nil, nil)
	u.Done(now, err)
	r.memory.snapshot = r.device.Snapshot()
	return err
}

// end records how a question ended, and returns the error for the app.
func (r *run) end(cause error) error {
	now := r.now()
	e := call.Ending{Waited: now.Steady.Sub(r.waitingSince)}
	if r.call.Delivered() {
		cause = call.Interruption(cause)
	}
	if cause != nil {
		e.Failure = call.Explain(cause, r.ctx.Err())
	}
	record, farewell := r.call.End(now, e)
	r.call.Tell(r.ctx, r.fleet.Watcher)
	if farewell != nil {
		r.sendAside(farewell)
	}
	record.Apply(now, r.memory.State)
	r.call.Close(now)
	return cmp.Or(r.refused, record.Err(e, record.Alarm(r.memory.State)))
}

func (r *run) takeToken() {
	took := func(t device.Token, err error) {
		if err != nil {
			r.call.NoToken(r.now(), call.TokenFault(err))
			return
		}
		r.envelopes, r.stock.Empty, r.memory.State.Wallet.Used = 0, false, 1
		r.call.GotToken(t)
	}
	switch app, m := r.fleet.App, r.device.Manifest(); {
	case !r.asking:
		r.call.GotToken(device.Token{}) // The question itself fetches a light phone's first tokens.
	case app.HasToken(r.ctx, m):
		took(app.TakeToken(r.ctx, m, nil))
	default:
		go func() {
			t, err := app.TakeToken(r.ctx, m, r.visit)
			r.fleet.Loop.Post(func() {
				took(t, err)
				r.step()
			})
		}()
	}
}

// encapsulate is the question's seal.Encapsulator.
func (r *run) encapsulate(publicKey, info []byte) ([]byte, envelope.Exporter, error) {
	r.envelopes++
	return r.fleet.encapsulate(r.envelopes-1, publicKey, info)
}

// Connected implements call.Driver.
func (r *run) Connected(_ *trustroot.Root, server string, _ bool) bool {
	addr, _ := splitURL(server)
	return r.transport.Connected(addr)
}

// Trip implements call.Driver.
func (r *run) Trip() time.Duration { return r.transport.Trips.Usual() }

// ObserveTrip implements call.Driver.
func (r *run) ObserveTrip(took, usual time.Duration) {
	r.transport.Trips.Observe(transport.Plausible(took, usual))
}

// HasToken implements call.Driver.
func (r *run) HasToken(*device.State, *manifest.Manifest) bool {
	return r.fleet.App.HasToken(r.ctx, nil)
}

// Stock implements call.Driver.
func (r *run) Stock() call.Stock { return r.stock }

// Wake implements call.Driver.
func (r *run) Wake() { r.fleet.Loop.Post(r.step) }
