package issuer

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/backend"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/issuer/bars"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/ledger"
	fleetlog "larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/cors"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// DefaultDailyQuota is about fifteen times what the average device asks in a day.
const DefaultDailyQuota = 2000

// Config is an issuer's config.
type Config struct {
	serve.Config
	// Public is where phones call.
	Public serve.PublicTLS `json:"public"`
	// Origins are those of the web pages that may call it.
	Origins cors.Origins `json:"origins,omitempty"`
	// Seed is optional: see keys.RingConfig.
	Seed     config.Path    `json:"seed,omitempty"`
	Accounts account.Config `json:"accounts"`
	// DailyQuota is the most tokens that an account gets in a UTC day, unless its class says otherwise.
	DailyQuota uint32              `json:"daily_quota,omitempty"`
	Mirror     mirror.Config       `json:"mirror"`
	Ledger     ledger.ClientConfig `json:"ledger"`
	// RegionZones are the zones of the issuer's region, if the fleet has several. It shares accounts' credit only with the issuers there.
	RegionZones []string `json:"region_zones,omitempty"`
	// Deputy lets the issuer keep questions flowing while the log is down.
	Deputy fleetlog.DeputyConfig `json:"deputy,omitzero"`
}

// LogServers implements serve.LogUser.
func (c Config) LogServers() serve.LogServers { return c.Mirror.Servers() }

// Validate checks the config.
func (c Config) Validate() error {
	switch {
	case c.Listen == "":
		return errors.New(`key "listen" is missing`)
	case c.Public.Listen == "":
		return errors.New(`key "public.listen" is missing`)
	}
	return errors.Join(c.Config.Validate(), c.Origins.Validate(), c.Accounts.Validate(), c.Mirror.Validate(), c.Ledger.Validate(), c.Deputy.Validate())
}

// Run serves until ctx ends, and then lets open requests finish.
func Run(ctx context.Context, c Config, env serve.Env) error {
	cert, err := c.Public.OpenCert(mtls.Issuer, env)
	if err != nil {
		return err
	}
	public := cert.Config()
	public.DynamicRecordSizingDisabled = true // part of a batch is of no use, so send it in few writes
	public.SessionTicketsDisabled = true      // a ticket would let an issuer follow a device across accounts and networks
	accounts, err := account.NewVerifier(c.Accounts, env.Log)
	if err != nil {
		return err
	}
	accounts.StoreIn(string(c.DataDir))
	b, err := backend.Open(c.Config, c.Mirror, c.Ledger, env)
	if err != nil {
		return err
	}
	id, log, spends := b.ID, b.Log, b.Ledger
	defer spends.Close()
	if err := cert.NeedWholeChain(env, c.TLS, log.TLSRoots); err != nil {
		return err
	}
	deputy := fleetlog.NewDeputy(c.Deputy, log, c.DataDir, env)
	ring, err := keys.OpenRing(keys.Token, keys.RingConfig{DataDir: c.DataDir, Seed: c.Seed, Peers: c.Mirror.Deputies, ID: id, Manifests: keys.Mirrored(log), Log: env.Log})
	if err != nil {
		return err
	}
	var zones atomic.Pointer[[]string]
	zones.Store(&c.RegionZones)
	serve.FollowConfig(env, func(next Config) {
		zones.Store(&next.RegionZones)
		ring.Configure(next.Mirror.Deputies) // the deputies are the other issuers
		deputy.Follow(next.Deputy)
		spends.Follow(next.Ledger)
	})

	quota := newQuota(spends, cmp.Or(c.DailyQuota, DefaultDailyQuota))
	quota.name = id.Self().Name
	quota.allShardsVote = func() bool { _, stopped := spends.Shards(); return len(stopped) == 0 }
	source := logged{log, ring, spends}
	quota.shardVotes, quota.memory = source.shardVotes, source.memory
	quota.inherit(string(c.DataDir))
	spareFiles := quota.readSpares(string(c.DataDir))
	defer func() {
		if err := quota.bequeath(string(c.DataDir)); err != nil {
			env.Log.Warn("cannot store the accounts' credit", "error", err)
		}
	}()
	others := callIssuers(id, func() []serve.Endpoint { return inZones(ring.Peers(), *zones.Load()) })
	defer others.sessions.Close()
	accounts.AskPeers(others.client, others.list)
	s := newServer(env, source, accounts, quota, others)
	bulk := id.HTTPClient(mtls.Issuer) // so that a list of megabytes holds up no query for credit
	defer bulk.CloseIdleConnections()
	barred := bars.Open(string(c.DataDir), bulk, ring.Peers, env.Log)
	s.admit = barred.Check
	private := http.NewServeMux()
	barred.Serve(private)
	private.Handle("/log/", deputy.Handler())
	private.Handle(keys.Prefix, ring.Handler())
	spends.ServeShards(private)
	env.ServeReadiness(private)
	private.Handle("POST "+tallyPath, mtls.Allow(http.HandlerFunc(s.serveTally), mtls.Issuer))
	private.Handle("POST "+vouchersPath, mtls.Allow(http.HandlerFunc(s.serveVouchers), mtls.Issuer))
	private.Handle("GET "+account.SetPath, mtls.Allow(http.HandlerFunc(accounts.ServeSet), mtls.Issuer))
	env.Needs("account keys", accounts.Ready)
	env.Needs("barred accounts", barred.Ready)
	env.Needs("token key", func() error {
		if !ring.Ready() {
			return errors.New("no other issuer has given this one the key in use")
		}
		return nil
	})
	env.Ready("ledger", spends.Spendable)

	gate := admit.New(env, s.workers.delay)
	l, err := gate.Listen(ctx, c.Public.Listen)
	if err != nil {
		return err
	}

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return gate.Run(ctx) })
	g.Go(func() error {
		return serve.PublicOn(ctx, env, l, public, c.Origins.Handler(gate.Handler(s.publicHandler())))
	})
	g.Go(func() error { return s.listenToServers(ctx, c.Listen, id, private) })
	g.Go(func() error { return log.Run(ctx) })
	g.Go(func() error { deputy.Run(ctx); return nil })
	g.Go(func() error { accounts.Run(ctx); return nil })
	g.Go(func() error { barred.Run(ctx); return nil })
	g.Go(func() error { quota.keepSpares(ctx, spareFiles, env.Log); return nil })
	g.Go(func() error { s.repeatQueries(ctx); return nil })
	g.Go(func() error { s.sendVouchers(ctx); return nil })
	g.Go(func() error { ring.Run(ctx); return nil })
	g.Go(func() error { cert.Follow(ctx); return nil })
	return g.Wait()
}

// logged is the keySource of a running issuer.
type logged struct {
	log    *mirror.Mirror
	ring   *keys.Ring[*signer.Key]
	spends *ledger.Client
}

func (l logged) latest() *manifest.Manifest {
	if snapshot := l.log.Latest(); snapshot != nil {
		return l.spends.Local(snapshot.Manifest())
	}
	return nil
}

func (l logged) shardVotes(day uint32, value [32]byte) bool {
	m := l.latest()
	if m == nil {
		return false
	}
	epoch, open := m.LedgerEpoch(manifest.Quota, day)
	return open && l.spends.ShardVotes(epoch, value)
}

func (l logged) memory(day uint32) ledgerMemory {
	if m := l.latest(); m != nil {
		return memoryIn(m, day)
	}
	return 0
}

func (l logged) witnessed() time.Time {
	if snapshot := l.log.Latest(); snapshot != nil {
		return snapshot.Time()
	}
	return time.Time{}
}

func (l logged) refresh(ctx context.Context) error {
	err := l.log.Refresh(ctx)
	l.ring.CatchUp(ctx)
	return err
}

func (l logged) private(name keys.Name) (*signer.Key, bool) { return l.ring.Keys().Get(name) }
