// Package light is a phone that costs the generator far less than the real client, and the servers the same.
//
// It is a second driver of package call, so it draws, waits, hedges, resumes and moves as the client does.
// Its envelopes and tokens are real. What it leaves out is the phone's own protection: all phones of a Fleet
// share one verification of each view and bundle and use the same keys, none checks a consistency proof,
// and its state is never saved. So it must stay in the drill, and only real clients show P1, P2 and P4, or give waits.
//
// All of a Fleet's work is done on the goroutine of its loop, so it needs no locks.
package light

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/timing"
)

// Options are what light phones need. The Watcher and the App are called on the Loop, which must be Coarse.
type Options struct {
	Root    *trustroot.Root
	Loop    *link.Loop
	Watcher *call.Watcher
	App     App
}

// An App is the rest of the phone whose call made ctx.
type App interface {
	// Transport returns the phone's, and whether that is still its own. It passes on once the phone is put away.
	Transport(ctx context.Context) (_ *lean.Transport, own bool)
	// Sending is shown each message as it leaves.
	Sending(ctx context.Context, r *lean.Request)
	// HasToken reports whether TakeToken need not visit an issuer. If it must, it is called on a goroutine of its own, and given a Visit.
	// m is the manifest that the phone would pay under, or nil if that is not known yet.
	HasToken(ctx context.Context, m *manifest.Manifest) bool
	TakeToken(ctx context.Context, m *manifest.Manifest, visit Visit) (device.Token, error)
}

// A Fleet is what light phones share.
type Fleet struct {
	Options
	verifier  *verifier
	installed map[string]*call.Snapshot               // by the stored view with which phones begin
	nodeKeys  map[string]nodeKey                      // by their X25519 halves
	outerKeys [ohttp.Chunked + 1]map[string]*outerKey // by the gateway's key
	inner     bytes.Buffer                            // the request that is being sealed
}

// NewFleet returns a Fleet that has verified nothing yet.
func NewFleet(opts Options) *Fleet {
	return &Fleet{
		Options: opts, verifier: newVerifier(opts.Root), installed: map[string]*call.Snapshot{},
		nodeKeys: map[string]nodeKey{}, outerKeys: [...]map[string]*outerKey{{}, {}},
	}
}

func (f *Fleet) outerKey(config []byte, mode ohttp.Mode) (*outerKey, error) {
	if k := f.outerKeys[mode][string(config)]; k != nil {
		return k, nil
	}
	k, err := newOuterKey(config, mode)
	f.outerKeys[mode][string(config)] = k
	return k, err
}

// Memory is what a light phone keeps while its app is closed.
type Memory struct {
	// State is a real client's, with no tokens: those come from the App. Nil means a new device's.
	State *device.State
	// snapshot is that of State, so that no start of the app verifies it again. It is nil before the first.
	snapshot *call.Snapshot
	// ahead is how far its steady clock is ahead of the loop's, by the waits that were cut short.
	ahead time.Duration
}

// A Phone asks questions for one device. It is safe for concurrent use.
type Phone struct {
	fleet     *Fleet
	memory    *Memory
	device    *call.Device // nil until its first call
	preparing bool
}

// NewPhone starts the app of a phone that remembers m, and updates m as it goes.
func (f *Fleet) NewPhone(m *Memory) *Phone { return &Phone{fleet: f, memory: m} }

// Close does nothing, since a light phone has nothing to finish.
func (p *Phone) Close() error { return nil }

// post runs work on the loop, with the phone's Device at hand.
func (p *Phone) post(work func()) {
	p.fleet.Loop.Post(func() {
		if p.device == nil {
			p.device = call.NewDevice(p.fleet.Root, p.fleet.verifier)
			if p.memory.State == nil {
				p.memory.State = device.NewState()
			}
			if p.memory.snapshot == nil {
				p.memory.snapshot = p.fleet.install(p.memory.State)
			}
			p.device.Restore(p.memory.snapshot)
		}
		work()
	})
}

// await has start make a run on the loop, and waits until that is over or ctx ends it.
func (p *Phone) await(ctx context.Context, start func(r *run, done func(error)) *call.Update) error {
	var r *run
	result := make(chan error, 1)
	p.post(func() {
		r = p.newRun(ctx)
		r.begin(start(r, func(err error) { result <- err }))
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		p.post(func() { r.abort(nil) })
		return <-result
	}
}

// Refresh fetches a view.
func (p *Phone) Refresh(ctx context.Context) error {
	return p.await(ctx, func(r *run, done func(error)) *call.Update {
		r.call, r.done = p.device.Begin(p.now(), r, question.Call{Goal: question.Refresh, NewView: true}), done
		return r.call.Load()
	})
}

// Prepare draws a seat and fetches its bundle in the background, and refreshes that of the newest chat.
func (p *Phone) Prepare(ctx context.Context) {
	p.post(func() {
		if !p.preparing && !p.device.Asking() {
			p.prepare(ctx, p.device.Plans(p.now(), p.memory.State, "", nil), time.Now().Add(timing.PreparedHold))
		}
	})
}

// prepare follows each plan in turn, until the deadline.
func (p *Phone) prepare(ctx context.Context, plans []call.Plan, deadline time.Time) {
	if p.preparing = len(plans) > 0 && time.Now().Before(deadline); !p.preparing {
		return
	}
	r := p.newRun(ctx)
	var first *call.Update
	if r.call, first = p.device.Prepare(p.now(), r, plans[0]); r.call == nil {
		p.prepare(ctx, plans[1:], deadline)
		return
	}
	limit := p.fleet.Loop.NewTimer(func() { r.abort(nil) })
	limit.Reset(time.Until(deadline))
	r.done = func(error) {
		limit.Stop()
		r.call.Close(p.now())
		p.prepare(ctx, plans[1:], deadline)
	}
	r.begin(first)
}

// Ask sends a question, and passes its answer to deliver, on the loop, as it comes. An error from deliver ends it.
func (p *Phone) Ask(ctx context.Context, q client.Question, deliver func([]byte) error) error {
	spec := question.Call{MaxAttempts: q.MaxAttempts}
	return p.await(ctx, func(r *run, done func(error)) (claim *call.Update) {
		r.asking, r.deliver, r.waitingSince = true, deliver, r.now().Steady
		if deadline, ok := ctx.Deadline(); ok {
			spec.Deadline = r.now().Steady.Add(time.Until(deadline))
		}
		r.done = func(cause error) { done(r.end(cause)) }
		asked := describe(q)
		asked.Request.Encapsulate = r.encapsulate
		r.call, claim = p.device.Ask(p.now(), r, spec, asked, nil)
		return claim
	})
}

var (
	askHead  = &bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: exchange.AskPath}
	chatHead = &bhttp.Request{
		Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: chat.Path,
		Header: bhttp.Fields{{Name: "content-type", Value: chat.JSONType}},
	}
)

// telling is how much of either end of a drill's question tells it from others. Each turn of a chat starts alike.
const telling = 128

// describe stands in for the client's reading of a question. A drill's needs no cleaning.
func describe(q client.Question) call.Question {
	n := min(len(q.Body), telling)
	start, end := string(q.Body[:n]), q.Body[len(q.Body)-n:]
	asked := call.Question{Request: seal.Request{Head: askHead, Body: q.Body}, Content: draw.Single(start, end), Model: q.Model, Streamed: true}
	if q.Chat {
		asked.Request.Head, asked.Content, asked.Chat, asked.AnyStatus = chatHead, draw.Chat(nil, append([]byte(start), end...)).Named(q.ChatName), true, true
		asked.Prompt = len(q.Body) - len("]}") // Its messages come last.
		if q.ChatName == "" {                  // Only then does it matter whether the request opens its chat.
			asked.Answers = bytes.Count(q.Body, []byte(`"role":"assistant"`))
		}
	}
	return asked
}

// install returns the snapshot of a state that the generator has made.
func (f *Fleet) install(st *device.State) *call.Snapshot {
	if known := f.installed[string(st.Trust.Memory)]; known != nil {
		return known
	}
	d := call.NewDevice(f.Root, f.verifier)
	if _, err := d.Begin(f.now(), nil, question.Call{}).Load().Apply(f.now(), st); err == nil {
		f.installed[string(st.Trust.Memory)] = d.Snapshot()
	} // Otherwise the phone's own first Update meets the error again.
	return d.Snapshot()
}
