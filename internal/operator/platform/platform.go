package platform

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

// An Image is what a node is launched from.
type Image struct {
	// Binary is the path of the program.
	Binary string
	Config []byte
}

// A Platform serves some seats.
type Platform struct {
	cfg        Config
	env        serve.Env
	mirror     *mirror.Mirror
	controller *api.Client
	releases   *releases
	loader     *loader
	seats      []*seat
	nodeCPUs   int
	identity   *mtls.Identity
	models     *modelMetrics
	// noSandbox says why nodes run unconfined, and exposedKey names a root key that even a confined one could read.
	noSandbox  error
	exposedKey string
	// confidential says that this process can have a real chip report.
	confidential bool

	// stopping says that the platform launches nothing more, and only waits for its nodes to finish.
	stopping atomic.Bool

	orders atomic.Pointer[map[attest.Seat]attest.Measurement]
	// upcoming holds the release that each draining seat will be ordered to run. It changes after orders.
	upcoming atomic.Pointer[map[attest.Seat]attest.Measurement]
	changed  chan struct{} // a node's health changed, so report it now
	news     chan struct{} // the orders changed or a release came, so steer now

	// stored holds the controller's last orders. trials holds the releases that are on trial, each with the
	// time since which it has been ready. Only the goroutine that obeys the controller uses them.
	stored map[attest.Seat]attest.Measurement
	trials map[attest.Measurement]time.Time
}

const heartbeatEvery = 500 * time.Millisecond

// Run serves the seats until ctx ends, and then lets their nodes finish.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	p, err := Open(cfg, env)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var steering sync.WaitGroup
	defer steering.Wait()
	defer stop()
	steering.Go(func() {
		for seat, image := range p.Orders(ctx) {
			p.Launch(seat, image)
			p.Prepare(seat, true)
		}
	})
	return p.Serve(ctx)
}

// Open loads a platform's keys and its last orders.
func Open(cfg Config, env serve.Env) (*Platform, error) {
	id, err := mtls.Load(cfg.TLS)
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(string(cfg.DataDir)); err != nil {
		return nil, err
	}
	p := &Platform{
		cfg: cfg, env: env, controller: api.NewPlatformClient(cfg.Mirror.Logs, id, env), loader: newLoader(),
		identity: id, models: newModelMetrics(env),
		nodeCPUs: cfg.NodeCPUs, changed: make(chan struct{}, 1), news: make(chan struct{}, 1),
	}
	if p.nodeCPUs == 0 {
		p.nodeCPUs = max(1, economy.Processors()/len(cfg.Seats))
	}
	if p.mirror, err = mirror.NewSparing(cfg.Mirror, id, p.controller.HTTP(), cfg.DataDir, env); err != nil {
		return nil, err
	}
	p.releases = newReleases(cfg, p.controller, env.Log, p.news, p.changed)
	for i, sc := range cfg.Seats {
		s, err := p.newSeat(sc)
		if err != nil {
			return nil, fmt.Errorf(`key "seats[%d]": %w`, i, err)
		}
		p.seats = append(p.seats, s)
	}
	p.orders.Store(&noOrders)
	p.upcoming.Store(&noOrders)
	if err := p.prepareSandbox(); err != nil {
		return nil, err
	}
	p.registerHealth()
	return p, nil
}

// Serve keeps each seat's node running and reports on it until ctx ends, and then lets the nodes finish.
func (p *Platform) Serve(ctx context.Context) error {
	defer p.controller.Close()
	// Heartbeats go on while nodes finish, so that phones stop drawing them.
	after, stop := context.WithCancel(context.WithoutCancel(ctx))
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer stop()
	reporting.Go(func() { p.report(after) })

	g, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { p.stopping.Store(true) })
	g.Go(func() error { return p.mirror.Run(ctx) })
	g.Go(func() error { refreshOnWaking(ctx, p.env.Now, p.refreshLog); return nil })
	g.Go(func() error { p.recallOrders(ctx, p.current, p.revoked); return nil })
	for _, s := range p.seats {
		g.Go(func() error { s.run(ctx); return nil })
	}
	if p.cfg.Listen != "" {
		mux := http.NewServeMux()
		mux.Handle("GET "+nodesPath, mtls.Allow(http.HandlerFunc(p.listNodes), mtls.Operator))
		mux.Handle("GET "+gpusPath, mtls.Allow(http.HandlerFunc(p.listGPUEvidence), mtls.Operator))
		mux.Handle("GET "+api.ReleasesPath+"{measurement}", mtls.Allow(http.HandlerFunc(p.releases.send), mtls.Platform))
		g.Go(func() error { return serve.HTTP(ctx, p.cfg.Listen, p.identity.ServerConfig(), mux) })
	}
	return g.Wait()
}

// Orders yields what each seat is to run, or nil for nothing, at least twice a second until ctx ends.
// A seat keeps what it has while its next release is still being fetched, or is not approved.
func (p *Platform) Orders(ctx context.Context) iter.Seq2[attest.Seat, *Image] {
	return func(yield func(attest.Seat, *Image) bool) {
		ordered := make([]*Image, len(p.seats))
		approvals := newApprovals(string(p.cfg.DataDir), p.env.Log)
		approved := func(m attest.Measurement) *Image {
			if image := p.releases.image(ctx, m); image != nil && approvals.allow(p.mirror.Latest(), m, p.env.Now()) {
				return image
			}
			return nil
		}
		for ctx.Err() == nil {
			// In this order, a release that goes from upcoming to ordered is always in one of the two.
			upcoming := *p.upcoming.Load()
			orders := *p.orders.Load()
			for i, s := range p.seats {
				if m, ok := orders[s.number]; !ok {
					ordered[i] = nil
				} else if image := approved(m); image != nil {
					ordered[i] = image
				}
				s.announced = nil
				if m, ok := upcoming[s.number]; ok {
					s.announced = approved(m)
				}
				if !yield(s.number, ordered[i]) {
					return
				}
			}
			select {
			case <-ctx.Done():
			case <-p.news:
			case <-p.mirror.Changed():
			case <-time.After(untilRound()):
			}
		}
	}
}

// Launch sets what a seat runs, or nil for nothing. Its quotes say what was launched, whatever was ordered.
func (p *Platform) Launch(number attest.Seat, image *Image) {
	for _, s := range p.seats {
		if s.number == number {
			s.want(image)
		}
	}
}

// Prepare says whether a draining seat may launch its next release ahead of the order. Call it after Launch, for a seat that Orders has just yielded.
func (p *Platform) Prepare(number attest.Seat, allowed bool) {
	for _, s := range p.seats {
		switch {
		case s.number != number:
		case allowed:
			s.expect(s.announced)
		default:
			s.expect(nil)
		}
	}
}

// untilRound returns the time until the next round of a platform's routine work. All of it
// is done together, so that the platform wakes once.
func untilRound() time.Duration {
	const least = heartbeatEvery / 10
	return heartbeatEvery - (time.Since(firstRound)+least)%heartbeatEvery + least
}

// firstRound differs between platforms, which spreads their heartbeats.
var firstRound = time.Now().Add(-rand.N(heartbeatEvery))

// nudge sends on c unless it is full.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (p *Platform) registerHealth() {
	ready := func() (n int) {
		for _, s := range p.seats {
			if s.health().Ready {
				n++
			}
		}
		return n
	}
	p.env.Gauge("blindlot_platform_seats", "Seats that this platform serves.", func() float64 { return float64(len(p.seats)) })
	p.env.Gauge("blindlot_platform_ready_nodes", "Nodes that are ready for questions.", func() float64 { return float64(ready()) })
	p.env.Ready("nodes", func() error {
		if ready() == 0 {
			return errors.New("none is ready")
		}
		return nil
	})
}
