// Package light is a phone that costs the generator less than the real client, and the servers the same.
//
// It is the client's own state machine over the shipped transport, so it sends the same requests on
// the same connections, and hedges, resumes and moves alike. Its envelopes and tokens are real. What
// it leaves out is the phone's own protection: all phones of a Fleet share one verification of each
// view and bundle, none checks a consistency proof, and nothing is stored. So it must stay in the
// drill, and only real clients show P1, P2 and P4, or give waits.
package light

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/token"
)

// A Fleet is what light phones share. It is safe for concurrent use.
type Fleet struct {
	Root    *trustroot.Root
	Watcher *client.Watcher
	Wallet  Wallet

	mu             sync.Mutex
	views          map[string]*view.Verified // by their bytes
	recipients     sync.Map                  // by seat
	bundleRequests sync.Map                  // by seat
}

// A Wallet has the tokens of the phone whose call made ctx.
type Wallet interface {
	// Has reports whether Take need not visit an issuer.
	Has(ctx context.Context) bool
	Take(ctx context.Context) (token.Token, error)
}

// A Network is a phone's transport.
type Network interface {
	http.RoundTripper
	Trips() *transport.Trips
	Connected(*url.URL) bool
}

// maxViews bounds the views that are remembered. Relays offer only a few at a time.
const maxViews = 256

func (f *Fleet) verify(data []byte) (*view.Verified, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if v := f.views[string(data)]; v != nil {
		return v, nil
	}
	pending, err := view.VerifyCosigned(f.Root, view.Memory{}, data, time.Now())
	if err != nil {
		return nil, err
	}
	v, err := pending.Complete(view.Memory{}, 0, nil, time.Now())
	if err != nil {
		return nil, err
	}
	if f.views == nil || len(f.views) == maxViews {
		f.views = map[string]*view.Verified{}
	}
	f.views[string(data)] = v
	return v, nil
}

func (f *Fleet) admit(v *view.Verified, seat attest.Seat, bundle []byte) (*view.Recipient, error) {
	if known, ok := f.recipients.Load(seat); ok && bytes.Equal(known.(*view.Recipient).Bundle(), bundle) {
		return v.Renew(known.(*view.Recipient), time.Now())
	}
	r, err := v.Admit(seat, bundle, time.Now())
	if err == nil {
		f.recipients.Store(seat, r)
	}
	return r, err
}

// Memory is what a light phone keeps while its app is closed.
type Memory struct {
	// Size is that of its last checkpoint, and View that checkpoint's if it is recent enough to draw ahead from.
	Size uint64
	View *view.Verified
	// FirstContact says that it began the run with nothing.
	FirstContact bool

	fetched time.Time
	// doubtful says that View's relay was out of touch with the log.
	doubtful bool
	moves    int // paid for so far
}

// A Phone asks questions for one device. It is safe for concurrent use.
type Phone struct {
	fleet   *Fleet
	network Network

	mu sync.Mutex // guards what follows, and all of the phone's calls
	*Memory
	held       *tie            // the draw that Prepare made
	ties       map[string]*tie // of chats and of unanswered questions, by the start of their bodies
	newestChat *tie
	inFlight   int
	preparing  bool
	overloaded time.Time
}

// A tie is a seat that a question or a chat has.
type tie struct {
	seat     attest.Seat
	live     int
	bundle   []byte
	used     time.Time
	answered bool
}

// The client's own figures.
const (
	strainLasts    = 30 * time.Second
	admissionLasts = 5 * time.Second
	doubtfulAge    = 2 // seconds
	redraws        = draw.MaxBudget / draw.Unit
)

// NewPhone starts the app of a phone that remembers m, and updates m as it goes.
func (f *Fleet) NewPhone(m *Memory, network Network) *Phone {
	return &Phone{fleet: f, network: network, Memory: m, ties: map[string]*tie{}}
}

// Close does nothing, since a light phone has nothing to finish.
func (p *Phone) Close() error { return nil }

// Refresh fetches a view.
func (p *Phone) Refresh(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newCall(ctx, question.Call{Goal: question.Refresh, NewView: true}).run()
}

// Prepare draws a seat and fetches its bundle in the background, and refreshes that of the newest chat.
func (p *Phone) Prepare(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inFlight > 0 || p.preparing {
		return
	}
	p.preparing = true
	go p.prepare(ctx)
}

func (p *Phone) prepare(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, draw.HoldFor)
	defer cancel()
	p.mu.Lock()
	defer p.mu.Unlock()
	defer func() { p.preparing = false }()
	if p.held == nil || time.Since(p.held.used) > draw.HoldFor {
		_ = p.newCall(ctx, question.Call{Goal: question.Prepare}).run() // the question will meet any failure again
	}
	if chat := p.newestChat; chat != nil && p.inFlight == 0 && time.Since(chat.used) > draw.HoldFor {
		c := p.newCall(ctx, question.Call{Goal: question.Prepare})
		c.tie = chat
		c.machine.Seated(question.Seating{Later: true})
		_ = c.run()
	}
}

// tieBytes is how much of a drill's question is unique to it, and the same in each later turn.
const tieBytes = 128

// Ask sends a question, and passes its answer to deliver as it comes. An error from deliver ends it.
func (p *Phone) Ask(ctx context.Context, q client.Question, deliver func([]byte) error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inFlight++
	defer func() { p.inFlight-- }()
	deadline, _ := ctx.Deadline()
	c := p.newCall(ctx, question.Call{MaxAttempts: q.MaxAttempts, Size: len(q.Body), PartSize: min(len(q.Body), envelope.MaxPart), Deadline: deadline})
	c.question, c.deliver = q, deliver
	key := string(q.Body[:min(len(q.Body), tieBytes)])
	c.claim(p.ties[key])

	err := c.run()
	c.endAttempt(err)
	switch {
	case c.tie == nil:
	case err == nil && !q.Chat:
		delete(p.ties, key)
	case err == nil:
		c.tie.used, c.tie.answered = time.Now(), true
		p.ties[key], p.newestChat = c.tie, c.tie
	default:
		p.ties[key] = c.tie
	}
	return err
}
