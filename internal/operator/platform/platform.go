// Package platform stands in for a machine's trusted hardware and its host.
//
// As hardware, it holds each seat's sealed root key, measures the binary and
// configuration that it really launches, and signs quotes whose every field but
// the node's key is its own. The root key never enters a node's process. The
// root of trust is simulated: whoever controls this process controls its seats.
//
// As host, it reports its nodes' health to the controller, fetches the releases
// that it is ordered to run, and restarts nodes. It sees no question. It keeps
// its last orders on disk, so it can restart while the log is down. Nodes die
// with it.
package platform

import (
	"context"
	"errors"
	"fmt"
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

// A Host chooses what a seat runs, or nil for nothing, given what the controller
// ordered. It is asked again twice a second. A machine's owner can always
// make this choice, so nothing depends on its honesty: quotes say what ran.
type Host func(seat attest.Seat, ordered *Image) *Image

type platform struct {
	cfg        Config
	env        serve.Env
	mirror     *mirror.Mirror
	controller *api.Client
	releases   *releases
	loader     *loader
	seats      []*seat
	nodeCPUs   int

	orders  atomic.Pointer[map[attest.Seat]attest.Measurement]
	changed chan struct{} // a node's health changed, so report it now
	news    chan struct{} // the orders changed or a release came, so steer now
}

const heartbeatEvery = 500 * time.Millisecond

// Run serves the seats until ctx ends, and then lets their nodes finish.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	return RunHosted(ctx, cfg, env, func(_ attest.Seat, ordered *Image) *Image { return ordered }, "")
}

// RunHosted is Run under a host that may not follow orders, and may offer a Twin.
func RunHosted(ctx context.Context, cfg Config, env serve.Env, host Host, twin string) error {
	id, err := mtls.Load(cfg.TLS)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(string(cfg.DataDir)); err != nil {
		return err
	}
	p := &platform{
		cfg: cfg, env: env, controller: api.NewPlatformClient(cfg.Mirror.Logs, id), loader: newLoader(twin),
		nodeCPUs: cfg.NodeCPUs, changed: make(chan struct{}, 1), news: make(chan struct{}, 1),
	}
	defer p.controller.Close()
	if p.nodeCPUs == 0 {
		p.nodeCPUs = max(1, economy.Processors()/len(cfg.Seats))
	}
	if p.mirror, err = mirror.NewSparing(cfg.Mirror, p.controller.HTTP(), cfg.DataDir, env); err != nil {
		return err
	}
	p.releases = newReleases(string(cfg.DataDir), p.controller, env.Log, p.news)
	for i, sc := range cfg.Seats {
		s, err := p.newSeat(sc)
		if err != nil {
			return fmt.Errorf(`key "seats[%d]": %w`, i, err)
		}
		p.seats = append(p.seats, s)
	}
	p.loadOrders()
	p.registerHealth()

	// Heartbeats go on while nodes finish, so that phones stop drawing them.
	after, stop := context.WithCancel(context.WithoutCancel(ctx))
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer stop()
	reporting.Go(func() { p.report(after) })

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return p.mirror.Run(ctx) })
	g.Go(func() error { p.steer(ctx, host); return nil })
	for _, s := range p.seats {
		g.Go(func() error { s.run(ctx); return nil })
	}
	if cfg.Listen != "" {
		mux := http.NewServeMux()
		mux.Handle("GET "+nodesPath, mtls.Allow(http.HandlerFunc(p.listNodes), mtls.Operator))
		g.Go(func() error { return serve.HTTP(ctx, cfg.Listen, id.ServerConfig(), mux) })
	}
	return g.Wait()
}

// steer tells each seat what to run. A seat keeps what it has while the release
// that it was ordered to run is still being fetched, or is not approved.
func (p *platform) steer(ctx context.Context, host Host) {
	ordered := make([]*Image, len(p.seats))
	approvals := newApprovals(string(p.cfg.DataDir), p.env.Log)
	for {
		orders := *p.orders.Load()
		for i, s := range p.seats {
			if m, ok := orders[s.number]; !ok {
				ordered[i] = nil
			} else if image := p.releases.image(ctx, m); image != nil && approvals.allow(p.mirror.Latest(), m, p.env.Now()) {
				ordered[i] = image
			}
			s.want(host(s.number, ordered[i]))
		}
		select {
		case <-ctx.Done():
			return
		case <-p.news:
		case <-p.mirror.Changed():
		case <-time.After(untilRound()):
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

func (p *platform) registerHealth() {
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
