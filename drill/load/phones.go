package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/light"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

// A phone is one installation of the app.
type phone struct {
	g        *Generator
	id       uint64 // its name in the history
	number   uint64 // the workload's device
	targeted bool
	storage  device.Memory // of the real client
	memory   light.Memory  // of a light phone
	light    bool
	// latest is the session whose connections the client is told of.
	latest atomic.Pointer[session]
	// asking counts its questions that hold lent tokens.
	asking atomic.Int32

	mu       sync.Mutex
	app      app // nil while the app is not running; users may read it without mu
	users    int
	used     bool
	closing  *time.Timer
	accepted record.Checkpoint // the last that was recorded
	viewed   time.Time         // when it last verified a view
}

// phones holds those that have asked so far, and what new ones start from.
type phones struct {
	warm     *device.State // as a successful question and its refill left it before warm-up
	byNumber sync.Map      // a *phone, or the *knownLog that is left of one
	installs atomic.Uint64
}

// How long a client stays in memory after use. Its view may be drawn from for less than the first.
// What else it holds is of use only to a phone that asks often, and most ask once in a run.
const (
	afterFirstUse = 6 * time.Second
	afterLaterUse = 25 * time.Second
)

// A knownLog is what a phone that has asked before knows of the log.
type knownLog struct {
	trust    device.Trust
	accepted record.Checkpoint
}

// install returns a phone that nothing else knows of, in the state in which it asks q. It has no tokens yet.
func (g *Generator) install(q workload.Question) *phone {
	if q.State == workload.FirstContact {
		return g.newPhone(q)
	}
	known := &knownLog{g.phones.warm.Trust, g.warmCheckpoint}
	if q.State == workload.Stale && !q.Targeted {
		known.accepted = g.Stale.Checkpoint
		known.trust.Memory, known.trust.Size, known.trust.Fetched = g.Stale.Memory, known.accepted.Size, time.Now().Add(-q.StaleAge)
	}
	return g.restore(q, known)
}

func (g *Generator) newPhone(q workload.Question) *phone {
	return &phone{g: g, id: g.newDeviceID(), number: q.Device, targeted: q.Targeted, light: g.Share.Light()}
}

func (g *Generator) restore(q workload.Question, known *knownLog) *phone {
	p := g.newPhone(q)
	p.accepted, p.viewed = known.accepted, known.trust.Fetched
	g.History.Add(&record.Accepted{Device: p.id, At: math.MinInt64, Checkpoint: p.accepted})
	st := device.NewState()
	st.Trust, st.Wallet.Used = known.trust, g.phones.warm.Wallet.Used
	if !p.light {
		st.Trust.Fetched = st.Trust.Fetched.Add(g.Plan.ClockOffset(p.number))
	}
	if p.light {
		p.memory.State = st
	} else {
		_ = p.storage.Save(device.StateRecord, st.Marshal()) // memory does not fail
	}
	return p
}

func (g *Generator) newDeviceID() uint64 {
	return uint64(record.NewID(g.Share.Index, g.phones.installs.Add(1)))
}

// tokensLeft returns how many usable tokens the real client has after being away for so long. Those
// are the ones that it fetched before warm-up under the key that would by then be in use.
func (g *Generator) tokensLeft(r *rand.Rand, away time.Duration) (left int) {
	m := g.fleet.view().Manifest()
	life := amend.KeyPlanOf(m).TokenKeyLife
	if life == 0 {
		return 0
	}
	sinceKeyBegan := time.Duration(r.Int64N(int64(life)))
	tokens := g.phones.warm.Wallet.Tokens
	epoch := tokens[0].Epoch + uint32((sinceKeyBegan+away)/life)
	for _, t := range tokens {
		if t.Epoch == epoch {
			left++
		}
	}
	return left
}

// pickUp returns the running phone that asks q. The caller puts it down afterwards.
//
// A cold question replaces its device's state. A target keeps its own, since a fresh redraw budget
// would hand the adversary more draws, and is cold only in having to get tokens.
func (g *Generator) pickUp(q workload.Question) *phone {
	found, known := g.phones.byNumber.Load(q.Device)
	switch {
	case q.State != workload.Warm && !q.Targeted:
		found = g.install(q)
		g.phones.byNumber.Store(q.Device, found)
	case !known:
		found, _ = g.phones.byNumber.LoadOrStore(q.Device, g.install(q))
	}
	if left, forgotten := found.(*knownLog); forgotten {
		found = g.restore(q, left)
		g.phones.byNumber.Store(q.Device, found)
	}
	return g.use(found.(*phone))
}

// use keeps a phone's app running until it is put down.
func (g *Generator) use(p *phone) *phone {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.users++
	if p.app == nil {
		p.app = g.newApp(p)
	}
	return p
}

func (p *phone) putDown() {
	p.mu.Lock()
	defer p.mu.Unlock()
	linger := afterFirstUse
	if p.used {
		linger = afterLaterUse
	}
	p.users, p.used = p.users-1, true
	if p.closing == nil {
		p.closing = time.AfterFunc(linger, p.closeIfIdle)
	} else {
		p.closing.Reset(linger)
	}
}

func (p *phone) closeIfIdle() {
	p.mu.Lock()
	idle := p.app
	p.closing = nil
	if p.users > 0 || idle == nil {
		p.mu.Unlock()
		return
	}
	p.app = nil
	p.latest.Store(nil)
	p.mu.Unlock()
	_ = idle.Close()
	if p.light {
		p.g.loop.Post(p.forget)
	}
}

// forget keeps only the view of a light phone whose app has closed, unless it has spent a redraw or has a seat for the day.
// Nothing else would show to a server, and every collection of garbage would have to scan it for the rest of the run.
func (p *phone) forget() {
	st, daily := p.memory.State, func(t *draw.Tie) bool { return t.Daily }
	if st != nil && st.Trust.Memory != nil && st.Draws.Budget == draw.MaxBudget && !st.Draws.Alarm.Raised() && !slices.ContainsFunc(st.Draws.Ties, daily) {
		p.g.phones.byNumber.CompareAndSwap(p.number, p, &knownLog{st.Trust, p.lastAccepted()})
	}
}

func (g *Generator) newApp(p *phone) app {
	if p.light {
		return g.lightFleet.NewPhone(&p.memory)
	}
	network := &phoneNetwork{phone: p, RoundTripper: sessionTransport{}}
	if p.targeted && g.Intercept != nil {
		network.RoundTripper = g.Intercept(p.number, network.RoundTripper)
	}
	offset := g.Plan.ClockOffset(p.number)
	c, err := client.New(g.Config, client.Options{
		Storage: &p.storage, AccountToken: g.accountToken, Transport: network, Watcher: &g.watcher,
		Now: func() time.Time { return time.Now().Add(offset) },
	})
	if err != nil {
		panic(err) // the options are the same for every phone, and are valid
	}
	return realApp{c}
}

var errNotSignedIn = errors.New("the drill's pool of tokens plays this phone's refills")

// accountToken is the app's side of getting tokens. It serves a question that has found none.
// A refill that could wait gets no account, since the pool makes those at the workload's rate.
func (g *Generator) accountToken(ctx context.Context) (string, error) {
	s := sessionOf(ctx)
	if s == nil || !s.mayBuyTokens(ctx) {
		return "", errNotSignedIn
	}
	return g.newAccount()
}

// newAccount gives each batch of tokens an account of its own. Real accounts ask for a few
// batches a day, and none is thus held back by its quota.
func (g *Generator) newAccount() (string, error) {
	return g.Account(fmt.Sprint("phone-", g.Share.Index, "-", g.accounts.Add(1)))
}

// recordWarmState asks one question from a new phone, lets it refill, and keeps what that left behind.
func (g *Generator) recordWarmState(ctx context.Context) error {
	q := workload.Question{At: min(g.now(), -1), State: workload.FirstContact, NewConnection: true} // never scored
	p := g.install(q)
	p.light = false
	defer g.use(p).putDown()
	a := g.newAsking(q)
	a.phone, a.keepsTokens = g.use(p), true
	a.run()
	if a.record.Result != record.Answered {
		return fmt.Errorf("%s: %w", a.record.Result, a.err)
	}

	s := &session{g: g, phone: p}
	s.open(q)
	defer s.end(false)
	if err := p.app.(realApp).RefillFor(s.context(), ""); err != nil {
		return err
	}
	st, err := device.Read(ctx, &p.storage)
	if err != nil {
		return err
	}
	st.Trust.Fetched = st.Trust.Fetched.Add(-g.Plan.ClockOffset(p.number))
	g.phones.warm, g.warmCheckpoint = st, p.lastAccepted()
	return nil
}

func (p *phone) lastAccepted() record.Checkpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.accepted
}

func (p *phone) viewAge() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.viewed)
}

// noteCheckpoint records a checkpoint that a phone accepted, unless that is no news.
func (g *Generator) noteCheckpoint(p *phone, c record.Checkpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.viewed = time.Now()
	if p.accepted != c {
		p.accepted = c
		g.History.Add(&record.Accepted{Device: p.id, At: g.now(), Checkpoint: c})
	}
}
