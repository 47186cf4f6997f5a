package world

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// linger is how long a server of a World on demand goes on after its last use. The odd nanoseconds keep
// its going idle from falling on the instant of a request.
const linger = 50*time.Millisecond + 7

const briefRequest = 3 * time.Second

var quietLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)

// A Server is a relay, a gateway or a node, and the machine that it runs on.
type Server struct {
	// Name is that of its machine in the network.
	Name string

	world *World
	// certified is the name in its certificate, if it can have a tap.
	certified string
	// run is the role's public entry.
	run func(context.Context, serve.Env) error
	// newTap, if set, starts a tap in front of each run.
	newTap func() *tap
	// config is a relay's or a gateway's.
	config any

	// These are under the World's lock.
	machine *simnet.Machine // nil after a crash
	current *run
	users   int
	used    time.Time
	idle    bool
	// polling is the ETag of the checkpoint that the server holds and waits on at the log, if it does.
	polling string
	logSize uint64 // that it is known to have
}

// A run is one life of a Server's process.
type run struct {
	env   serve.Env
	tap   *tap
	stop  context.CancelFunc
	ended chan struct{}
	// hasDirectory is under the World's lock.
	hasDirectory bool
}

// addr returns where a machine listens for other servers.
func (w *World) addr(name string) string { return netip.AddrPortFrom(w.Net.Addr(name), 9).String() }

// Addr returns where the server listens for other servers.
func (s *Server) Addr() string { return s.world.addr(s.Name) }

// Front returns the name of the machine that other servers dial, which is the tap's if there is one.
func (s *Server) Front() string {
	if t := s.latest().tap; t != nil {
		return t.machine.Name()
	}
	return s.Name
}

// Start starts the server, with the disk that it had. After Stop, the last process may still be running beside it.
func (s *Server) Start() {
	w := s.world
	r := &run{env: serve.NewEnv(s.Name), ended: make(chan struct{})}
	r.env.Log, r.env.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	var ctx context.Context
	w.change(func() {
		if s.machine == nil {
			s.machine, s.idle = w.Net.Start(s.Name), false
		}
		r.env.Machine, s.current = s.machine, r
		ctx, r.stop = context.WithCancel(machine.With(w.life, s.machine))
		if s.newTap != nil {
			r.tap = s.newTap()
		}
	})
	w.running.Go(func() {
		defer close(r.ended)
		if err := s.run(ctx, r.env); err != nil && ctx.Err() == nil {
			w.t.Errorf("%s: %v", s.Name, err)
		}
	})
}

func (s *Server) latest() *run {
	s.world.mu.Lock()
	defer s.world.mu.Unlock()
	return s.current
}

// Stop asks the server to stop, as SIGTERM does. The channel closes once it has.
func (s *Server) Stop() <-chan struct{} {
	r := s.latest()
	r.stop()
	return r.ended
}

// Crash resets the server's connections, and nothing more is heard from it.
func (s *Server) Crash() {
	s.world.change(func() {
		s.current.stop()
		if s.machine != nil {
			s.machine.Crash()
		}
		if s.current.tap != nil {
			s.current.tap.machine.Crash()
		}
		s.machine, s.polling, s.logSize = nil, "", 0
	})
}

// Ready reports whether a relay's or a gateway's /readyz would succeed.
func (s *Server) Ready() bool { return s.latest().env.Readiness() == nil }

// Gauge reads one of a relay's or a gateway's metrics.
func (s *Server) Gauge(name string) float64 {
	for _, family := range must(s.latest().env.Metrics.Gather()) {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	panic(s.Name + " has no metric " + name)
}

// ReconfigureRelay changes the config file of a running relay.
func (s *Server) ReconfigureRelay(change func(*relay.Config)) {
	next := s.config.(relay.Config)
	change(&next)
	s.latest().env.Reconfigure(next)
}

// use keeps the server's periodic work going until done is called, and a moment longer.
func (s *Server) use() (done func()) {
	w := s.world
	if !w.config.OnDemand || !simulated() {
		return func() {}
	}
	w.change(func() {
		s.users++
		s.setIdle(false)
	})
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		s.users, s.used = s.users-1, time.Now()
		time.AfterFunc(linger, func() {
			w.change(func() { s.setIdle(s.idle || s.users == 0 && time.Since(s.used) >= linger) })
		})
	}
}

func (s *Server) setIdle(idle bool) {
	if s.idle != idle && s.machine != nil {
		s.idle = idle
		s.machine.SetIdle(idle)
	}
}

// Wake returns once a relay is at work, and it and the gateways have the whole log. That takes no simulated time.
// The caller calls done when its request has ended.
//
// Waking costs a server some handshakes, so a gateway that has the log is left idle unless the request lasts for briefRequest.
func (w *World) Wake(relay *Server) (done func()) {
	ended := make(chan struct{})
	keep := func(s *Server) {
		done := s.use()
		go func() {
			<-ended
			done()
		}()
	}
	behind := []*Server{relay}
	w.mu.Lock()
	for _, g := range w.Gateways {
		if g.logSize != w.cosigned().checkpoint.Size {
			behind = append(behind, g)
		}
	}
	w.mu.Unlock()
	for _, s := range behind {
		keep(s)
	}
	w.spreadLog(behind)
	lasting := time.AfterFunc(briefRequest, func() {
		for _, g := range w.Gateways {
			keep(g)
		}
	})
	stop := context.AfterFunc(w.life, func() { close(ended) })
	return func() {
		if lasting.Stop(); stop() {
			close(ended)
		}
	}
}

func relayHost(i int) string { return fmt.Sprintf("relay%d.invalid", i) }

func gatewayName(i int) string { return fmt.Sprint("gateway", i) }

func zone(i int) string { return fmt.Sprint("zone-", i) }

func (w *World) common(role mtls.Role, name string, i int) serve.Config {
	return serve.Config{Name: name, Zone: zone(i), DataDir: config.Path(filepath.Join(w.dir, name)), TLS: w.tlsFiles(role, name)}
}

func (w *World) mirrorConfig() mirror.Config {
	return mirror.Config{TrustRoot: w.rootFile, Logs: []serve.Endpoint{{Name: LogName, Addr: w.addr(LogName)}}}
}

func (w *World) newServer(name string) *Server {
	s := &Server{Name: name, world: w}
	w.change(func() { w.servers[w.Net.Addr(name)] = s })
	return s
}

func (w *World) newGateway(i int) *Server {
	s := w.newServer(gatewayName(i))
	cfg := gateway.Config{
		Config: w.common(mtls.Gateway, s.Name, i), KeySeed: w.file("gateway.seed", hex.AppendEncode(nil, w.GatewaySeed[:])),
		Mirror: w.mirrorConfig(), Ledger: w.Ledgers[i/w.config.Gateways].client,
	}
	cfg.Listen, s.certified = s.Addr(), s.Name
	s.config, s.run = cfg, func(ctx context.Context, env serve.Env) error { return gateway.Run(ctx, cfg, env) }
	if w.config.GatewayTap != nil {
		s.newTap = func() *tap { return w.startTap(s, mtls.Gateway, mtls.Relay, w.config.GatewayTap) }
	}
	return s
}

// newRelay names a relay's machine as phones do.
func (w *World) newRelay(i int) *Server {
	s := w.newServer(relayHost(i))
	cert, key, err := w.party.IssuePublic([]string{s.Name}, certificateLife)
	check(err)
	cfg := relay.Config{
		Config: w.common(mtls.Relay, fmt.Sprint("relay", i), i), Mirror: w.mirrorConfig(),
		Public: serve.PublicTLS{Listen: s.Name + ":443", Cert: w.file(s.Name+".pem", cert), Key: w.file(s.Name+".key", key)},
	}
	first := min(i/w.config.Relays, w.regions()-1) * w.config.Gateways
	for i, g := range w.Gateways[first:][:w.config.Gateways] {
		cfg.Gateways = append(cfg.Gateways, serve.Endpoint{Name: g.Name, Zone: zone(first + i), Addr: w.addr(front(g.Name, w.config.GatewayTap))})
	}
	s.config, s.run = cfg, func(ctx context.Context, env serve.Env) error { return relay.Run(ctx, cfg, env) }
	return s
}

// SetPaused freezes the server's process, or lets it go on.
func (s *Server) SetPaused(paused bool) {
	s.world.mu.Lock()
	m := s.machine
	s.world.mu.Unlock()
	m.SetPaused(paused)
}
