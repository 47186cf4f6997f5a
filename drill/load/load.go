package load

import (
	"context"
	"crypto/x509"
	"fmt"
	"iter"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/light"
	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/token"
)

// Options say what to play, and against what.
type Options struct {
	Plan    *workload.Plan
	Share   workload.Share
	Start   time.Time // the end of warm-up
	History *record.Writer
	// OnHost is the number of shares that divide this computer's cores and memory.
	OnHost int

	Config *client.Config
	Root   *trustroot.Root // the one in Config
	// Stale is what a stale phone remembers of the log.
	Stale Remembered
	// Account returns a JWT for the named account.
	Account func(name string) (string, error)
	// Expired returns a token that an issuer signed with a key that is not in the manifest.
	Expired func() (token.Token, error)
	// Ahead, if set, says how far the clock of a seat's machine is ahead of this one's.
	Ahead func(seat uint32) time.Duration
	// Shortcut, if set, is for a share of light phones.
	Shortcut *Shortcut
	// Intercept, if set, gives a targeted device its transport to relays and issuers.
	Intercept func(device uint64, honest http.RoundTripper) http.RoundTripper
}

// Remembered is a phone's stored view, and the checkpoint in it.
type Remembered struct {
	Memory     []byte
	Checkpoint record.Checkpoint
}

// A Generator plays one share.
type Generator struct {
	Options
	// ctx ends the schedule. Phones' calls do not descend from it, or all would share its lock.
	ctx            context.Context
	loop           *link.Loop
	authorities    *x509.CertPool
	fleet          fleet
	own            http.RoundTripper // carries the requests that no simulated phone makes
	pools          []*keptPool       // by link
	watcher        client.Watcher
	lightFleet     *light.Fleet
	shortcut       *lean.Shortcut
	phones         phones
	warmCheckpoint record.Checkpoint
	accounts       atomic.Uint64
	tokens         tokenPool
	memory         uint64        // the most that this process may use
	full           atomic.Bool   // it is nearly used up
	turn           chan struct{} // holds a value while late work waits to start
	preparedTurn   chan struct{} // the same, for questions whose phones have prepared
	lastID         atomic.Uint64
	pending        sync.WaitGroup // everything that is scheduled or running

	mu       sync.Mutex
	open     map[*asking]int // with the times that each was seen overdue
	progress Progress
	hasShed  bool
	lastLate time.Duration     // when a question last ended well past its deadline
	accepted [][]acceptedToken // for each replay_accepted event
}

// Progress counts a share's ordinary questions since it was last asked for.
type Progress struct {
	Answered, Failed, Open int
	Shed                   int             // of those that failed
	Waits                  []time.Duration // of those answered, if they are measured
}

// New returns a generator, which does nothing until Run.
func New(opts Options) (*Generator, error) {
	g := &Generator{Options: opts, open: map[*asking]int{}, accepted: make([][]acceptedToken, len(opts.Plan.Events))}
	g.turn, g.preparedTurn = make(chan struct{}, 1), make(chan struct{}, 1)
	g.OnHost = max(g.OnHost, 1)
	var err error
	if g.memory, err = memoryFor(g.OnHost); err != nil {
		return nil, fmt.Errorf("finding how much memory there is: %w", err)
	}
	g.authorities, g.fleet.root = opts.Root.CertPool(), opts.Root
	for _, shape := range g.Plan.Clients.Links {
		g.pools = append(g.pools, g.newKeptPool(shape))
	}
	g.watcher = g.newWatcher()
	g.tokens.init(g)
	return g, nil
}

// rate is the share's peak rate of questions.
func (g *Generator) rate() float64 { return g.Plan.PeakRate() * g.Share.Part() }

func (g *Generator) now() time.Duration { return time.Since(g.Start) }

func (g *Generator) at(t time.Duration) time.Time { return g.Start.Add(t) }

// Progress returns what has happened since the last call.
func (g *Generator) Progress() Progress {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.progress
	p.Open, g.progress = len(g.open), Progress{}
	return p
}

// Run plays the warm-up and the timeline, and returns once every question has ended. It needs a
// few seconds before warm-up to get ready.
func (g *Generator) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.ctx = ctx
	grain := link.Fine
	if g.Share.Light() {
		grain = link.Coarse
		giveWay()
	}
	var err error
	if g.loop, err = link.Start(ctx, grain); err != nil {
		return fmt.Errorf("starting the links: %w", err)
	}
	g.lightFleet = light.NewFleet(light.Options{Root: g.Root, Loop: g.loop, Watcher: &g.watcher, App: lightApp{g}})
	go g.collect(ctx)
	own := g.newTransport(g.loop.NewLink(workload.Link{}))
	defer own.Close()
	g.own = own
	if err := g.fleet.refresh(ctx, own); err != nil {
		return fmt.Errorf("fetching the first view: %w", err)
	}
	if err := g.recordWarmState(ctx); err != nil {
		return fmt.Errorf("the first question failed: %w", err)
	}
	go g.fleet.follow(ctx, own)
	go g.tokens.refill(ctx, own)
	go g.tokens.keepAhead(ctx, own)
	if g.Shortcut == nil {
		for _, pool := range g.pools {
			go pool.fill(ctx)
		}
	} else if err := g.openShortcut(ctx); err != nil {
		return fmt.Errorf("fetching the shortcut's view: %w", err)
	}

	g.pending.Go(func() { g.play(g.Plan.Questions(g.Share)) })
	g.pending.Go(func() { g.play(g.Plan.TargetedQuestions(g.Share)) })
	g.startBadTokens()
	g.startEvents()
	return g.drain()
}

// LeadIn is how long before warm-up phones may call Prepare. Without it, the first questions of a
// warm-up do their own preparing while later ones do theirs, which nearly doubles the handshakes.
// A light load does not notice that, and is spared the wait.
func LeadIn(plan *workload.Plan) time.Duration {
	const light = 1000
	if plan.PeakRate() < light {
		return 0
	}
	return plan.LongestLead().Duration()
}

// Connections is how many a plan's phones hold at its peak.
func Connections(plan *workload.Plan) float64 {
	d := plan.Devices
	return plan.PeakRate() * (plan.MeanService().Seconds() + d.PreparedShare*d.PrepareLeadS.Mean())
}

// play schedules ordinary questions.
func (g *Generator) play(questions iter.Seq[workload.Question]) {
	lookAhead := g.Plan.LongestLead().Duration() + 2*setUp
	for q := range questions {
		if timing.Sleep(g.ctx, g.at(onGrid(q.At-lookAhead, drawEvery))) != nil {
			return
		}
		// Warm-up starts from rest: it does not make up for what should have happened before.
		if now := g.now(); q.At < 0 && q.At < now {
			continue
		} else if q.At < 0 && q.At-q.PrepareLead < max(now, -g.Plan.WarmupS.Duration()-LeadIn(g.Plan)) {
			q.Prepared, q.PrepareLead = false, 0
		}
		g.schedule(g.newAsking(q))
	}
}

// setUp is how long before its arrival a question's device and bytes are made.
const setUp = 15 * time.Millisecond

// Work that no server sees is done at these intervals, so that several questions share one waking of the process.
const drawEvery, setUpEvery = 40 * time.Millisecond, 4 * time.Millisecond

// onGrid returns the last multiple of step that is not after t.
func onGrid(t, step time.Duration) time.Duration { return t - (t%step+step)%step }

func (g *Generator) schedule(a *asking) {
	q := &a.plan
	start, end := min(q.At-q.PrepareLead, onGrid(q.At-setUp, setUpEvery)), g.Plan.DurationS.Duration()
	if q.At-q.PrepareLead >= end {
		return
	}
	due := min(max(start, g.now()), q.At) // a Prepare may lie before the generator's own start
	g.after(start, func() {
		switch {
		case g.admit(due):
			a.run()
		case q.At < end:
			a.shed()
		}
	})
}

// after calls do, in a goroutine of its own, at about the given time.
func (g *Generator) after(t time.Duration, do func()) {
	g.pending.Add(1)
	time.AfterFunc(t-g.now(), func() {
		defer g.pending.Done()
		if g.ctx.Err() == nil {
			do()
		}
	})
}

// each calls do just before each of the times, in order.
func (g *Generator) each(times iter.Seq[time.Duration], before time.Duration, do func(at time.Duration)) {
	g.pending.Go(func() {
		for at := range times {
			if timing.Sleep(g.ctx, g.at(at-before)) != nil {
				return
			}
			if at >= 0 || at > g.now() {
				do(at)
			}
		}
	})
}

// A question has hung if it is still open on hungAfter looks past its deadline, a second apart.
// A look counts only if a goroutine gets its turn promptly, or it is the generator that is at fault.
// Nor does it count while a generator that shed after warm-up, which fails the run, is working off overdue questions.
const (
	hungAfter = 5
	promptly  = 10 * time.Millisecond
)

// drain waits for the last question, and gives up on those that have hung.
func (g *Generator) drain() error {
	done := make(chan struct{})
	go func() { g.pending.Wait(); close(done) }()
	for abandoned := false; ; {
		select {
		case <-g.ctx.Done():
			return g.ctx.Err()
		case <-done:
			return timing.Sleep(g.ctx, g.at(g.Plan.DurationS.Duration()))
		case <-time.After(time.Second):
		}
		now := g.now()
		if runtime.Gosched(); g.now()-now > promptly {
			continue
		}
		var hung []*asking
		g.mu.Lock()
		catchingUp := g.hasShed && now-g.lastLate < hungAfter*time.Second
		for a, looks := range g.open {
			if now > a.deadline && !catchingUp {
				if g.open[a] = looks + 1; looks >= hungAfter {
					hung = append(hung, a)
				}
			}
		}
		idle := len(g.open) == 0
		g.mu.Unlock()
		if abandoned && idle && now > g.Plan.DurationS.Duration()+time.Second {
			return nil
		}
		for _, a := range hung {
			a.finish(record.Hung, nil)
			abandoned = true
		}
	}
}
