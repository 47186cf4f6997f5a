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
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	peerPath = "/v1/peer"
	// StatusPath gives an operator the replica's Status, as JSON.
	StatusPath = "/v1/status"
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
	// vouchers are the spenders that have come, and recalled says that a later one has shown the disk to be old.
	vouchers vouchers
	recalled chan struct{}
	// bulk says that a large copy is under way.
	bulk chan struct{}
	// otherKey says of each peer that its last reply showed another digest key.
	otherKey [core.MaxReplicas]atomic.Bool
	// disowned says of each peer that it has refused this machine's certificate, and has not answered since.
	disowned [core.MaxReplicas]atomic.Bool
}

// Run runs a replica until ctx ends. It ends with an error, and must then be
// started anew, if the outcome of a write is unknown.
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
	serve.FollowConfig(env, func(next Config) { log.Follow(next.Mirror) })
	control := api.NewClient(cfg.Mirror.Logs, id)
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
		recalled: make(chan struct{}, 1), spenders: map[*spender]bool{},
		vouchers: vouchers{came: map[string]bool{}, enough: make(chan struct{}, 1)},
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
	s.vouchers.require(cfg)
	serve.FollowConfig(env, func(next Config) {
		s.keys.files.Store(&next.DigestKeys)
		s.vouchers.require(next)
	})
	began := time.Now()
	machine := core.Machine{Generation: cfg.Generation, Replacement: uint32(s.id.Replacement())}
	if s.store, err = openStore(cfg, machine, s.keys.keys().checks(), env.Log); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.store.close()) }()
	env.Log.Info("journal loaded", "took", time.Since(began).String())
	env.Needs("ledger epochs", s.servesEpochs)
	s.observe()

	// The disk outlives the listener, whose last requests wait for it.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	disk, stopDisk := context.WithCancel(context.WithoutCancel(ctx))
	var g errgroup.Group
	start := func(job func() error) {
		g.Go(func() error {
			defer stop()
			return job()
		})
	}
	start(func() error { return s.store.commit(disk) })
	start(func() error { return s.store.tidy(ctx) })
	start(func() error { return s.store.scrub(ctx, env.Log) })
	start(func() error { return s.store.freeClosed(ctx) })
	start(func() error { return s.follow(ctx, manifests) })
	start(func() error { s.keys.follow(ctx, manifests, env.Log, s.store.pin); return nil })
	g.Go(func() error { s.afterGrace(ctx, s.vouchers.enough, (*core.Replica).Vouch); return nil })
	g.Go(func() error { s.afterGrace(ctx, s.recalled, (*core.Replica).Rejoin); return nil })
	start(func() error { s.report(ctx, control); return nil })
	if alone {
		start(func() error { return s.scaleProcessors(ctx) })
	}
	for peer := range cfg.Shard.Replicas {
		if peer != s.index {
			start(func() error { return s.copyFrom(ctx, peer) })
		}
	}
	start(func() error {
		defer stopDisk()
		config := s.id.ServerConfig()
		config.NextProtos = []string{linkName, lastLinkName}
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
	mux.Handle("GET "+StatusPath, mtls.Allow(http.HandlerFunc(s.serveStatus), mtls.Operator))
	serveShards(mux, func() manifest.ShardMembers { return manifest.ShardMembers{s.cfg.Shard.ID: s.cfg.Shard.Members()} })
	mux.Handle("GET "+removedPath, mtls.Allow(http.HandlerFunc(s.serveRemoved), mtls.Operator))
	mux.Handle("GET "+machinesPath, mtls.Allow(http.HandlerFunc(s.serveMachines), mtls.Operator))
	return mux
}
