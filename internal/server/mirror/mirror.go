package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/singleflight"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// Config is the "mirror" section of a role's config.
type Config struct {
	// TrustRoot is a file with any version of the trust root. The mirror follows
	// its successors, but can hand phones only those that come after it.
	TrustRoot config.Path `json:"trust_root"`
	// Logs are the log's replicas.
	Logs []serve.Endpoint `json:"logs"`
	// Deputies are the issuers, which keep the last checkpoint cosigned while the log is down.
	Deputies []serve.Endpoint `json:"deputies,omitempty"`
}

// Servers returns the replicas and the deputies.
func (c Config) Servers() serve.LogServers {
	return serve.LogServers{Replicas: c.Logs, Deputies: c.Deputies}
}

// Validate reports the first key that is missing.
func (c Config) Validate() error {
	switch {
	case c.TrustRoot == "":
		return errors.New(`key "mirror.trust_root" is missing`)
	case len(c.Logs) == 0:
		return errors.New(`key "mirror.logs" is missing`)
	}
	return nil
}

// A Mirror is one server's copy of the log.
type Mirror struct {
	root    *trustroot.Root // as configured
	logs    atomic.Pointer[logList]
	dataDir string
	env     serve.Env
	started time.Time

	logClient, deputyClient *http.Client
	// savedTiles is the number of full tiles that the log had when they were last stored. Only keepSaved changes it.
	savedTiles uint64

	state   atomic.Pointer[state]
	tiles   tileCache
	bundles bundleCache

	forPhones, forMonitors lane
	// keepsHistory is set at a relay, which must hide from the operator what its phones ask for.
	keepsHistory bool

	// heard is when the newest request was sent that a replica in touch with its leader answered
	// with no more than state holds, while witnesses still cosigned for the log. confirmed counts its later answers too, and those of a deputy that is current.
	heard, confirmed moment
	// awaited is when a replica that had a leader, and all that state holds, last said that the log waits for witnesses.
	awaited moment
	// vouched is when a live log or a quorum of witnesses last showed some server that state is the newest.
	// Deputies pass it on unchanged, so that they cannot keep one another current.
	vouched moment
	// logTag is the ETag of the log's own last checkpoint, and logMoved is when that changed.
	logTag   atomic.Pointer[string]
	logMoved moment
	// heardByDeputy is the latest that a deputy has given in HeardHeader.
	heardByDeputy moment

	// hurry wakes a sparing mirror, and is nil in any other. expected is what Expect was last told.
	hurry    chan struct{}
	expected atomic.Pointer[versions]

	refreshes   singleflight.Group
	nextRefresh time.Time // only the round that refreshes holds may touch it
}

// A state never changes once it is published, but for its cache.
// The first has only changed.
type state struct {
	snapshot *view.Snapshot
	edge     edge
	// whole is the view for a new phone with the configured root, and brief the
	// same with no more signatures than it needs.
	whole, brief *view.View
	changed      chan struct{}
	// replies holds encoded views, each in the slot of its size. Most phones are
	// within the last thousand entries, and so never evict one another.
	replies [1024]atomic.Pointer[reply]
}

type reply struct {
	size        uint64
	rootVersion uint32
	body        []byte
}

// New returns a mirror that starts from what dataDir holds. It adds metrics and
// a readiness check to env.
func New(cfg Config, id *mtls.Identity, dataDir config.Path, env serve.Env) (*Mirror, error) {
	m, err := newMirror(cfg, LogClient(id), id.HTTPClient(mtls.Issuer), dataDir, env)
	if err == nil {
		m.keepsHistory = id.Self().Role == mtls.Relay
	}
	return m, err
}

// NewSparing is New for a role that has thousands of servers. Such a mirror asks one replica every
// twenty seconds or so, and sooner after Expect.
func NewSparing(cfg Config, id *mtls.Identity, logClient *http.Client, dataDir config.Path, env serve.Env) (*Mirror, error) {
	deputyClient := id.HTTPClient(mtls.Issuer)
	deputyClient.Transport = id.PatientTransport(mtls.Peer{Role: mtls.Issuer})
	return newSparing(cfg, logClient, deputyClient, dataDir, env)
}

func newSparing(cfg Config, logClient, deputyClient *http.Client, dataDir config.Path, env serve.Env) (*Mirror, error) {
	m, err := newMirror(cfg, logClient, deputyClient, dataDir, env)
	if err == nil {
		m.hurry = make(chan struct{}, 1)
	}
	return m, err
}

func newMirror(cfg Config, logClient, deputyClient *http.Client, dataDir config.Path, env serve.Env) (*Mirror, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	root, err := rootfile.Load(string(cfg.TrustRoot))
	if err != nil {
		return nil, err
	}
	m := &Mirror{root: root, logClient: logClient, deputyClient: deputyClient, dataDir: string(dataDir), env: env, started: time.Now()}
	m.useServers(cfg.Servers())
	serve.FollowLogServers(env, m.useServers)
	m.forPhones.slots, m.forMonitors.slots = make(chan struct{}, maxFetches), make(chan struct{}, maxFetches)
	m.tiles.tiles, m.bundles.widest = map[tlog.Hash]heldTile{}, map[int64]bundle{}
	m.state.Store(&state{changed: make(chan struct{})})
	m.load()

	env.Needs("mirror", m.health)
	env.Gauge("blindlot_mirror_log_size", "Entries under the newest verified checkpoint.", func() float64 {
		return float64(m.state.Load().edge.Size)
	})
	env.Gauge("blindlot_mirror_manifest_age_seconds", "Time since the witnesses cosigned the manifest in use.", func() float64 {
		if s := m.Latest(); s != nil {
			return env.Now().Sub(s.Time()).Seconds()
		}
		return time.Since(m.started).Seconds()
	})
	env.Gauge("blindlot_mirror_unconfirmed_seconds", "Time since a live log replica, or a deputy, confirmed the view.", func() float64 {
		return m.Age().Seconds()
	})
	return m, nil
}

// Run follows the log until ctx ends. Unless the mirror is sparing it listens to every
// replica at once, so one that is dead or paused delays nothing.
func (m *Mirror) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	if m.hurry != nil {
		wg.Go(func() { m.followSparingly(ctx) })
	} else {
		wg.Go(func() { m.followReplicas(ctx) })
		wg.Go(func() { m.followDeputies(ctx) })
	}
	if m.keepsHistory {
		wg.Go(func() { m.keepHistory(ctx) })
	}
	m.keepSaved(ctx)
	wg.Wait()
	m.logClient.CloseIdleConnections()
	m.deputyClient.CloseIdleConnections()
	return nil
}

// Latest returns the newest verified view, or nil if there has been none.
func (m *Mirror) Latest() *view.Snapshot { return m.state.Load().snapshot }

// Changed returns a channel that is closed when Latest next changes, which
// includes fresh cosignatures. Call it before Latest, so as to miss nothing.
func (m *Mirror) Changed() <-chan struct{} { return m.state.Load().changed }

// Age returns how long ago a live log, or a deputy with a fresh quorum, last confirmed that Latest is the newest.
func (m *Mirror) Age() time.Duration {
	if age, ok := m.confirmed.age(); ok {
		return age
	}
	age := servertiming.UnconfirmedAge + time.Since(m.started)
	if s := m.Latest(); s != nil {
		age = max(age, m.env.Now().Sub(s.Time()))
	}
	return age
}

// A moment is the last time that something happened, by the monotonic clock.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) advance(to time.Time) {
	for old := m.at.Load(); (old == nil || old.Before(to)) && !m.at.CompareAndSwap(old, &to); {
		old = m.at.Load()
	}
}

func (m *moment) age() (age time.Duration, happened bool) {
	if at := m.at.Load(); at != nil {
		return time.Since(*at), true
	}
	return 0, false
}
