package issuer

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// A simFleet is real issuers and one real shard of the ledger, with their TLS links and disks, on a simulated network and clock.
type simFleet struct {
	*fixture // the manifest, the keys and the accounts
	t        *testing.T
	net      *simnet.Network
	party    *mtlstest.Party
	ledgers  ledger.ClientConfig

	issuers, replicas []*simServer
	// removed has the names of the issuers that their peers no longer list.
	removed sync.Map
}

// A simServer can be stopped by plan and started again.
type simServer struct {
	serve.Endpoint
	run  func(context.Context, serve.Env) error
	stop func()

	mu     sync.Mutex
	issuer *server // while it runs
}

func newSimFleet(t *testing.T, seed uint64, issuers, replicas int) *simFleet {
	f := &simFleet{fixture: newFixture(t, 1), t: t, net: simnet.New(seed), party: mtlstest.New(t)}
	key := filepath.Join(t.TempDir(), "digest.key")
	must(0, os.WriteFile(key, []byte(strings.Repeat("5a", 32)), 0o600))
	f.issuers, f.replicas = f.servers("issuer", issuers), f.servers("ledger", replicas)
	f.ledgers = ledger.ClientConfig{DigestKeys: []ledger.DigestKey{{File: config.Path(key)}}, Shards: []ledger.Shard{{Replicas: endpoints(f.replicas)}}}
	for i := range f.seen.Ledger {
		f.seen.Ledger[i].Shards, f.seen.Ledger[i].RawMembers = []uint16{0}, string(ledgerterms.ShardMembers{0: f.ledgers.Shards[0].Members()}.Marshal())
	}
	log := ledgertest.NewLog(f.seen)
	for _, s := range f.replicas {
		f.makeReplica(s, log)
	}
	for _, s := range f.issuers {
		f.makeIssuer(s)
	}
	t.Cleanup(func() {
		for _, s := range f.all() {
			s.stop()
		}
		f.net.Close()
	})
	for _, s := range f.all() {
		f.start(s)
	}
	return f
}

func (f *simFleet) all() []*simServer { return slices.Concat(f.issuers, f.replicas) }

func (f *simFleet) servers(role string, n int) (servers []*simServer) {
	for i := range n {
		name := fmt.Sprint(role, "-", i)
		servers = append(servers, &simServer{Endpoint: serve.Endpoint{Name: name, Addr: netip.AddrPortFrom(f.net.Addr(name), 7000).String()}})
	}
	return servers
}

func endpoints(servers []*simServer) (list []serve.Endpoint) {
	for _, s := range servers {
		list = append(list, s.Endpoint)
	}
	return list
}

func (f *simFleet) makeReplica(s *simServer, log ledger.Log) {
	cfg := ledger.Config{
		Config: serve.Config{Name: s.Name, Listen: s.Addr, DataDir: config.Path(f.t.TempDir()), TLS: f.party.Files(mtls.Ledger, s.Name)},
		Shard:  f.ledgers.Shards[0], DigestKeys: f.ledgers.DigestKeys,
	}
	s.run = func(ctx context.Context, env serve.Env) error {
		return ledger.Serve(ctx, cfg, env, log)
	}
}

// makeIssuer joins the parts as Run does, but for the log, the keys and the public port.
func (f *simFleet) makeIssuer(s *simServer) {
	id, dir := f.party.Identity(mtls.Issuer, s.Name), f.t.TempDir()
	others := func() []serve.Endpoint {
		return slices.DeleteFunc(endpoints(f.issuers), func(e serve.Endpoint) bool {
			_, removed := f.removed.Load(e.Name)
			return removed || e == s.Endpoint
		})
	}
	s.run = func(ctx context.Context, env serve.Env) error {
		spends, peers := must(ledger.NewClient(f.ledgers, id, env)), callIssuers(id, others)
		defer spends.Close()
		defer peers.sessions.Close()
		q := newQuota(spends, DefaultDailyQuota)
		q.name, q.allShardsVote = s.Name, func() bool { _, stopped := spends.Shards(); return len(stopped) == 0 }
		q.shardVotes = func(uint32, [32]byte) bool { return q.allShardsVote() }
		q.inherit(dir)
		files := q.readSpares(dir)
		var keeping sync.WaitGroup
		defer keeping.Wait()
		keeping.Go(func() { q.keepSpares(ctx, files, env.Log) })
		issuer := newServer(env, f.fixture, f.accounts, q, peers)
		keeping.Go(func() { issuer.repeatQueries(ctx) })
		keeping.Go(func() { issuer.sendVouchers(ctx) })
		private := http.NewServeMux()
		private.HandleFunc(tallyPath, issuer.serveTally)
		private.HandleFunc(vouchersPath, issuer.serveVouchers)
		s.set(issuer)
		defer s.set(nil)
		must(0, issuer.listenToServers(ctx, s.Addr, id, private))
		return q.bequeath(dir)
	}
}

func (s *simServer) set(issuer *server) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.issuer = issuer
}

func (s *simServer) running() *server {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.issuer
}

func (f *simFleet) start(s *simServer) {
	host, env := f.net.Start(s.Name), serve.NewEnv(s.Name)
	env.Machine, env.Log = host, slog.New(slog.NewTextHandler(f.t.Output(), nil)).With("server", s.Name)
	ctx, cancel := context.WithCancel(machine.With(context.Background(), host))
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.run(ctx, env); err != nil {
			f.t.Errorf("%s: %v", s.Name, err)
		}
	})
	s.stop = func() {
		cancel()
		running.Wait()
		host.Crash()
	}
}
