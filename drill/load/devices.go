package load

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/probe"
)

// A phone is one installation of the app.
type phone struct {
	id       uint64 // its name in the history
	number   uint64 // the workload's device
	targeted bool
	storage  *device.Memory

	mu       sync.Mutex
	client   *blindlot.Client // nil while the app is not running; users may read it without mu
	users    int
	used     bool
	closing  *time.Timer
	accepted record.Checkpoint // the last that was recorded
}

// devices holds the phones that have asked so far.
type devices struct {
	warm     device.Trust // as a successful question left it before warm-up
	byNumber sync.Map
	installs atomic.Uint64
}

// How long a client stays in memory after use. Its manifest is good for less than the first. What
// else it holds is of use only to a phone that asks often, and most ask once in a run.
const (
	afterFirstUse = 6 * time.Second
	afterLaterUse = 25 * time.Second
)

// install returns a phone that nothing else knows of.
func (g *Generator) install(state workload.State) *phone {
	p := &phone{id: uint64(record.NewID(g.Share.Index, g.devices.installs.Add(1))), storage: new(device.Memory)}
	if state != workload.FirstContact {
		// The log is no older than the deployment, so a stale phone's checkpoint cannot be either.
		p.storage = device.Seed(g.devices.warm)
	}
	return p
}

// spare returns a running phone that is outside the workload's population.
func (g *Generator) spare(state workload.State, hooks *probe.Hooks) *phone {
	p := g.install(state)
	p.number = p.id
	p.client = g.newClient(p, hooks)
	return p
}

// pickUp returns the running phone that asks q. The caller puts it down afterwards.
//
// A cold question replaces its device's state. A target keeps its own, since a fresh redraw budget
// would hand the adversary more draws, and is cold only in having to get tokens.
func (g *Generator) pickUp(q workload.Question) *phone {
	found, known := g.devices.byNumber.Load(q.Device)
	if replace := q.State != workload.Warm && !q.Targeted; replace || !known {
		p := g.install(q.State)
		if p.number, p.targeted, found = q.Device, q.Targeted, p; replace {
			g.devices.byNumber.Store(q.Device, p)
		} else {
			found, _ = g.devices.byNumber.LoadOrStore(q.Device, p)
		}
	}
	p := found.(*phone)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.users++; p.client == nil {
		p.client = g.newClient(p, &g.hooks)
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
	if p.users, p.used = p.users-1, true; p.closing != nil {
		p.closing.Reset(linger)
		return
	}
	p.closing = time.AfterFunc(linger, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.closing = nil; p.users == 0 {
			p.client = nil
		}
	})
}

func (g *Generator) newClient(p *phone, hooks *probe.Hooks) *blindlot.Client {
	var transport http.RoundTripper = sessionTransport{}
	if p.targeted && g.Intercept != nil {
		transport = g.Intercept(p.number, transport)
	}
	offset := g.Plan.ClockOffset(p.number)
	client, err := blindlot.New(g.Config, blindlot.Options{
		Storage:      p.storage,
		AccountToken: func(context.Context) (string, error) { return g.Account(g.accountName(p)) },
		Transport:    transport,
		Now:          func() time.Time { return time.Now().Add(offset) },
		MaxAttempts:  g.Plan.Clients.MaxAttempts,
		Probe:        hooks,
	})
	if err != nil {
		panic(err) // the options are the same for every phone, and are valid
	}
	return client
}

// accountName gives each batch of tokens an account of its own. Real accounts ask for a few
// batches a day, and none is thus held back by its quota.
func (g *Generator) accountName(p *phone) string {
	return fmt.Sprint("phone-", p.id, "-", time.Now().UnixNano())
}

// recordWarmState asks one question from a new phone, and keeps what that left behind.
func (g *Generator) recordWarmState() error {
	a := g.newAsking(workload.Question{At: g.now(), State: workload.FirstContact, NewConnection: true}, record.Ordinary)
	a.plan.At = min(a.plan.At, -1) // never scored
	a.phone = g.spare(workload.FirstContact, &g.hooks)
	if a.run(); a.record.Result != record.Answered {
		return fmt.Errorf("%s: %w", a.record.Result, a.err)
	}
	state, err := device.Read(a.phone.storage)
	if err == nil {
		g.devices.warm = state.Trust
	}
	return err
}

// noteCheckpoint records a checkpoint that a phone accepted, unless that is no news.
func (g *Generator) noteCheckpoint(p *phone, c record.Checkpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.accepted != c {
		p.accepted = c
		g.History.Add(&record.Accepted{Device: p.id, At: g.now(), Checkpoint: c})
	}
}
