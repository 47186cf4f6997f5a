package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/backend"
	"larchmere.example/blindlot/internal/operator/controller/api"
	keyring "larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Config is a gateway's config file.
type Config struct {
	serve.Config
	// KeySeed is optional: see keyring.RingConfig.
	KeySeed config.Path         `json:"key_seed,omitempty"`
	Mirror  mirror.Config       `json:"mirror"`
	Ledger  ledger.ClientConfig `json:"ledger"`
	// Peers are the region's other gateways. While the log is down, a gateway with an empty disk gets keys and nodes' addresses from them.
	Peers []serve.Endpoint `json:"peers,omitempty"`
}

// LogServers implements serve.LogUser.
func (c Config) LogServers() serve.LogServers { return c.Mirror.Servers() }

// Validate reports a missing key.
func (c Config) Validate() error {
	if c.Listen == "" {
		return errors.New(`key "listen" is missing`)
	}
	return c.Config.Validate()
}

type gateway struct {
	*router
	relays link.Group
	limits limits

	draining atomic.Bool
	load     atomic.Uint32 // a hop.Load
}

// Run serves until ctx ends, and then finishes the open requests.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	b, err := backend.Open(cfg.Config, cfg.Mirror, cfg.Ledger, env)
	if err != nil {
		return err
	}
	id, log, spender := b.ID, b.Log, b.Ledger
	defer spender.Close()
	held, err := openKeys(cfg, id, log, env)
	if err != nil {
		return err
	}
	control := api.NewGatewayClient(cfg.Mirror.Logs, id, env)
	control.Zone = cfg.Zone
	defer control.Close()
	serve.FollowConfig(env, func(next Config) { spender.Follow(next.Ledger) })

	port, err := listenForDatagrams(ctx, cfg.Listen, env)
	if err != nil {
		return err
	}
	defer port.socket.Close()
	g := new(gateway)
	if g.router, err = newRouter(held, newSeats(id, log, port, env), spender, env); err != nil {
		return err
	}
	g.seats.region.home, g.seats.troubled = spender.Home(), spender.Stalled
	g.relays.State = func() []byte {
		reach := g.reach()
		return []byte{byte(g.fitness(reach)), byte(g.seats.pools.least.Load()), byte(reach), byte(g.load.Load())}
	}
	env.Needs("nodes", g.seats.inReach)
	env.Ready("gateway", g.health)
	env.Gauge("blindlot_gateway_relay_links", "Links that relays hold to this gateway.", func() float64 { return float64(g.relays.Len()) })

	mux := http.NewServeMux()
	mux.Handle("POST "+exchange.OHTTPPath, mtls.Allow(hop.Acceptor(g.acceptHTTP), mtls.Relay))
	mux.Handle(keyring.Prefix, held.ring.Handler())
	mux.Handle("GET "+placesPath, mtls.Allow(http.HandlerFunc(g.seats.servePlaces), mtls.Gateway))
	b.Ledger.ServeShards(mux)
	env.ServeReadiness(mux)
	mux.Handle("GET /v1/view", log.Handler())
	mux.Handle("GET /log/", log.Handler())

	// Open requests need the links and the log until the drain is over.
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	group, serving := errgroup.WithContext(ctx)
	group.Go(func() error { return log.Run(background) })
	group.Go(func() error { held.ring.Run(background); return nil })
	group.Go(func() error { g.run(background); return nil })
	group.Go(func() error { return admit.Watch(background, g.announce) })
	group.Go(func() error { g.seats.evenDistances(background); return nil })
	addresses := newDirectory(cfg.DataDir, control, env.Log)
	addresses.peers = &peerDirectories{client: id.HTTPClient(mtls.Gateway), list: held.ring.Peers}
	defer addresses.peers.client.CloseIdleConnections()
	group.Go(func() error { addresses.keepSaved(); return nil })
	group.Go(func() error {
		defer addresses.close()
		g.seats.follow(background, addresses)
		return nil
	})
	group.Go(func() error {
		g.seats.report(background, control, g.ownReport)
		return nil
	})
	group.Go(func() error {
		defer stop()
		return g.serve(serving, cfg.Listen, id, mux)
	})
	return group.Wait()
}

// serve takes links from relays, and passes other connections to h.
func (g *gateway) serve(ctx context.Context, addr string, id *mtls.Identity, h http.Handler) error {
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	defer unlink()
	defer g.relays.Close()
	watcher := link.Watch(linked, relayPatience)
	defer context.AfterFunc(ctx, func() { g.draining.Store(true) })()
	err := serve.Links(ctx, addr, id.ServerConfig(), h, func(c *tls.Conn) {
		peer := mtls.PeerOf(c.ConnectionState())
		if peer.Role != mtls.Relay {
			c.Close()
			return
		}
		l, leave := g.limits.join(peer.Name, func(echo func(time.Duration)) *link.Link {
			return link.New(c, link.Options{Accept: g.acceptor(), Watcher: watcher, Echo: echo})
		})
		defer leave()
		g.relays.Run(l)
	})
	link.Drain(serve.DrainTime, &g.underWay)
	return err
}

// A relay that goes silent counts as its answers' reader for about three seconds.
var relayPatience = link.Patience{
	Tick: 250 * time.Millisecond, Open: time.Second, Idle: 10 * time.Second,
	Suspect: 2 * time.Second, Abandon: 2 * time.Second, Dead: 2 * time.Second,
}

// behindAfter is the time out of touch with the log that makes a gateway hop.Behind.
const behindAfter = 3 * time.Second

// announce ends a tick, and tells the relays of any change in the gateway's state.
func (g *gateway) announce(r admit.Reading) {
	queue, load, open := max(g.networkLoad(), g.relayLoad()), r.Load(), g.underWay.Load()
	// Others may be using the processors that the gateway seems to have left. That costs pairs, and questions only if a queue follows.
	var turn float64
	if open >= leastWindow {
		turn = float64(r.Turn) / float64(fullQueue)
	}
	g.pairs.step(queue, turn, r.Busy, open)
	g.seats.upkeep.step(g.pairs.value() > 0, open)
	g.limits.divide(g.window.step(queue, open))
	if queue >= 1 { // The limits hold a shorter one, and each change of the load costs a packet on every link.
		load = max(load, queue)
	}
	g.load.Store(uint32(hop.LoadOf(load)))
	g.seats.judgePools(g.ledger.Full())
	g.relays.SampleBacklog()
	g.relays.Announce()
}

func (g *gateway) reach() hop.Reach {
	reach := g.seats.reach()
	if keys := g.keys.current(); keys != nil && !g.ledger.Covers(keys.manifest) {
		reach |= hop.FewShards
	}
	if g.seats.pools.short.Load() {
		reach |= hop.ShortPool
	}
	if g.pairs.value() > 0 {
		reach |= hop.NearlyFull
	}
	if g.relays.Backlogged() {
		reach |= hop.Backlogged
	}
	return reach
}

func (g *gateway) fitness(reach hop.Reach) hop.Fitness {
	switch {
	case g.health() != nil:
		return hop.Unfit
	case g.ledger.Stalled():
		return hop.Stalled
	case g.keys.mirror.Age() > behindAfter || reach&(hop.FewNodes|hop.FewShards) != 0:
		return hop.Behind
	}
	return hop.Fit
}

var (
	errDraining = problem.New(problem.Unavailable, "the gateway is stopping")
	errNoView   = problem.New(problem.Unavailable, "the gateway has no manifest yet")
	errNoNodes  = problem.New(problem.Unavailable, "the gateway is still connecting to the nodes")
)

// health says why relays should send their requests elsewhere.
func (g *gateway) health() error {
	switch {
	case g.draining.Load():
		return errDraining
	case g.keys.current() == nil:
		return errNoView
	case g.keys.lacking():
		return errNoKey
	case !g.seats.settled.Load():
		return errNoNodes
	}
	return g.ledger.Spendable()
}
