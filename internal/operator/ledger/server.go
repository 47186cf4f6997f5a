package ledger

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

const (
	peerPath = "/v1/peer"
	stopPath = "/v1/peer-stop"
	// StatusPath gives an operator the replica's Status, as JSON.
	StatusPath = "/v1/status"
	// linkName is the ALPN name of a spender's link.
	linkName = link.Protocol + "+ledger/4"
)

// A server is one running replica.
type server struct {
	cfg       Config
	env       serve.Env
	id        *mtls.Identity
	index     int
	store     *store
	keys      *keyring
	manifests Manifests
	metrics   metrics
	// behind asks for a fresh manifest.
	behind chan struct{}
	// spenders are those whose links are open. It is under the store's lock.
	spenders map[*spender]bool
	// news says that the next report should not wait.
	news chan struct{}
	// bulk says that a large copy is under way.
	bulk chan struct{}
	// otherKey says of each peer that its last reply showed another digest key.
	otherKey [core.MaxReplicas]atomic.Bool
	// disowned says of each peer that it has refused this machine's certificate, and has not answered since.
	disowned [core.MaxReplicas]atomic.Bool
}

// Run runs a replica until ctx ends, and then seals. It ends with an error if another process has taken its place.
// On a real machine it takes the process to be its own, and sets GOMAXPROCS.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	if err := cfg.Validate(); err != nil {
		return err
	}
	id, err := mtls.Load(cfg.TLS)
	if err != nil {
		return err
	}
	log, err := mirror.New(cfg.Mirror, id, cfg.DataDir, env)
	if err != nil {
		return err
	}
	control := api.NewGatewayClient(cfg.Mirror.Logs, id, env)
	defer control.Close()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return log.Run(ctx) })
	g.Go(func() error { return run(ctx, cfg, env, Mirrored(log), env.Machine == nil, control) })
	return g.Wait()
}

// A Log stands in for the log and its controller.
type Log interface {
	Manifests
	Controller
}

// ServeAlone is Run with a stand-in for the log.
func ServeAlone(ctx context.Context, cfg Config, env serve.Env, log Log) error {
	return run(ctx, cfg, env, log, true, log)
}

// Serve is ServeAlone for a replica that shares its process.
func Serve(ctx context.Context, cfg Config, env serve.Env, log Log) error {
	return run(ctx, cfg, env, log, false, log)
}

func run(ctx context.Context, cfg Config, env serve.Env, manifests Manifests, alone bool, control Controller) (err error) {
	manifests = manifestsAt(cfg.Shard.ID, manifests)
	if err := cfg.validateReplica(); err != nil {
		return err
	}
	s := &server{
		cfg: cfg, env: env, manifests: manifests, index: cfg.Shard.index(cfg.Name),
		behind: make(chan struct{}, 1), bulk: make(chan struct{}, 1),
		news: make(chan struct{}, 1), spenders: map[*spender]bool{},
	}
	if s.id, err = mtls.Load(cfg.TLS); err != nil {
		return err
	}
	if want := (mtls.Peer{Role: mtls.Ledger, Name: cfg.Name}); s.id.Self() != want {
		return fmt.Errorf("the certificate is for %s, not %s", s.id.Self().ServerName(), want.ServerName())
	}
	if s.keys, err = openKeyring(cfg.DigestKeys); err != nil {
		return err
	}
	serve.FollowConfig(env, func(next Config) { s.keys.files.Store(&next.DigestKeys) })
	began := time.Now()
	machine := core.Machine{Generation: cfg.Generation, Replacement: uint32(s.id.Replacement())}
	loading, loaded := context.WithCancel(ctx)
	go s.reportLoading(loading, control)
	s.store, err = openStore(cfg, machine, s.keys.keys().checks(), env.Log)
	if loaded(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.store.close()) }()
	env.Log.Info("journal loaded", "took", time.Since(began).String())
	env.Needs("ledger epochs", s.servesEpochs)
	s.observe()

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var g errgroup.Group
	start := func(job func() error) {
		g.Go(func() error {
			defer stop()
			return job()
		})
	}
	for _, job := range []func(){
		func() { s.store.commit(ctx); s.tellOfStop(ctx) },
		func() { s.store.recordPins(ctx) },
		func() { s.store.tidy(ctx) },
		func() { s.store.scrub(ctx) },
		func() { s.store.freeClosed(ctx) },
		func() { s.follow(ctx) },
		func() { s.refresh(ctx) },
		func() { s.keys.follow(ctx, manifests, env.Log, s.store.pin) },
		func() { s.report(ctx, control) },
	} {
		start(func() error { job(); return nil })
	}
	if alone {
		start(func() error { return s.scaleProcessors(ctx) })
	}
	for peer := range cfg.Shard.Replicas {
		if peer != s.index {
			start(func() error { return s.copyFrom(ctx, peer) })
		}
	}
	start(func() error {
		config := s.id.ServerConfig()
		config.NextProtos = []string{linkName}
		return serve.Links(ctx, cfg.Listen, config, s.handler(), func(conn *tls.Conn) { s.serveSpender(ctx, conn) })
	})
	return g.Wait()
}

// servesEpochs returns why the replica cannot vote in some open epoch.
func (s *server) servesEpochs() error {
	open := openEpochs(s.manifests)
	return cmp.Or(s.keys.covers(open), s.isMember(open))
}

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+peerPath, mtls.Allow(exchange(core.MaxRequestSize, s.servePeer), mtls.Ledger))
	mux.Handle("POST "+stopPath, mtls.Allow(exchange(runIDSize, s.serveStop), mtls.Ledger))
	mux.Handle("GET "+StatusPath, mtls.Allow(http.HandlerFunc(s.serveStatus), mtls.Operator))
	serveShards(mux, func() ledgerterms.ShardMembers {
		return ledgerterms.ShardMembers{s.cfg.Shard.ID: s.cfg.Shard.Members()}
	})
	mux.Handle("GET "+removedPath, mtls.Allow(http.HandlerFunc(s.serveRemoved), mtls.Operator))
	mux.Handle("GET "+machinesPath, mtls.Allow(http.HandlerFunc(s.serveMachines), mtls.Operator))
	return mux
}
