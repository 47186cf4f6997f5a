package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/ifma"
	keyring "larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/ledger/spendable"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// refreshTime bounds the wait for a manifest that may list an unknown key.
const refreshTime = 300 * time.Millisecond

var (
	errRetiredKey = problem.New(problem.TokenExpired, "the token's key is not in the manifest")
	errNoKey      = problem.New(problem.Unavailable, "no other gateway has given this one the key in use")
	errKeyLost    = problem.New(problem.LedgerUnavailable, "a shard of the ledger has lost this key's tokens, and the next key is not logged yet")
	errUnsureKey  = problem.New(problem.Unavailable, "the gateway does not know the token's key, and cannot reach the log")
)

// keys follows the keys that the newest manifest lists.
type keys struct {
	ring   *keyring.Ring[*ohttp.PrivateKey]
	mirror *mirror.Mirror
	log    *slog.Logger
	home   pool.Tag

	mu  sync.Mutex // held to make a set
	set atomic.Pointer[keySet]
}

// A keySet is one manifest's keys, ready for use.
type keySet struct {
	manifest *manifest.Manifest
	held     *keyring.Set[*ohttp.PrivateKey]
	byID     [256]*ohttp.PrivateKey
	tokens   map[token.KeyID]tokenKey
	// awaitsKey says that some shard of the region refuses the token key in use, so that another key is due.
	awaitsKey bool
}

type tokenKey struct {
	*token.PublicKey
	// epoch has the shards of the gateway's own region, and homes those of all.
	epoch *manifest.LedgerEpoch
	homes homes.List
}

// openKeys reads the stored keys. The caller runs the ring and serves its handler.
func openKeys(cfg Config, id *mtls.Identity, log *mirror.Mirror, env serve.Env) (*keys, error) {
	ring, err := keyring.OpenRing(keyring.Gateway, keyring.RingConfig{
		DataDir: cfg.DataDir, Seed: cfg.KeySeed, Peers: cfg.Peers, ID: id, Manifests: keyring.Mirrored(log), Log: env.Log,
	})
	if err != nil {
		return nil, err
	}
	serve.FollowConfig(env, func(next Config) { ring.Configure(next.Peers) })
	return &keys{ring: ring, mirror: log, log: env.Log, home: pool.Tag(cfg.Ledger.Home)}, nil
}

// current returns nil until there is a manifest.
func (k *keys) current() *keySet {
	latest := k.mirror.Latest()
	if latest == nil {
		return nil
	}
	if set := k.set.Load(); set != nil && set.manifest == latest.Manifest() && set.held == k.ring.Keys() {
		return set
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	m, held, set := k.mirror.Latest().Manifest(), k.ring.Keys(), k.set.Load()
	if set == nil || set.manifest != m || set.held != held {
		set = k.load(m, held)
		k.set.Store(set)
	}
	return set
}

func (k *keys) load(m *manifest.Manifest, held *keyring.Set[*ohttp.PrivateKey]) *keySet {
	shards := spendable.In(m, k.home)
	set := &keySet{manifest: m, held: held, tokens: map[token.KeyID]tokenKey{}, awaitsKey: len(shards.Taking) < len(shards.Mapped)}
	for _, name := range keyring.Gateway.Listed(m) {
		if key, ok := held.Get(name); ok {
			set.byID[key.Config().ID()] = key.WithExchanger(ifma.KeyExchanger)
		}
	}
	for _, listed := range append([]manifest.TokenKey{m.Token}, m.TokenAccepted...) {
		key, err := token.ParsePublicKey(listed.Key)
		if err != nil {
			k.log.Error("the manifest lists an unusable token key", "epoch", listed.Epoch, "error", err)
		} else if epoch, open := homes.Find(homes.Epochs(m), manifest.Tokens, listed.Epoch); open {
			epoch.Shards = epoch.Homes.Shards(k.home)
			set.tokens[key.ID()] = tokenKey{ifma.TokenKey(key), &epoch.LedgerEpoch, epoch.Homes}
		}
	}
	return set
}

// lacking reports whether the gateway has yet to get the key that phones seal to.
func (k *keys) lacking() bool { return !k.ring.Ready() }

// catchUp reports whether the gateway has just seen the log's newest manifest.
// A phone that names an unknown key may have seen a newer one than the gateway.
// A deputy may bring that manifest, but its word does not show that there is none: it may lag as far as the gateway does.
func (k *keys) catchUp() bool {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTime)
	defer cancel()
	err := k.mirror.Refresh(ctx)
	k.ring.CatchUp(ctx)
	return err == nil && k.mirror.LogHeard()
}

func (k *keys) gatewayKey(id uint8) *ohttp.PrivateKey {
	if set := k.current(); set != nil {
		return set.byID[id]
	}
	return nil
}

func (k *keys) tokenKey(id token.KeyID) (key tokenKey, known bool) {
	if set := k.current(); set != nil {
		key, known = set.tokens[id]
	}
	return key, known
}

// explain returns what a phone is told of the ledger's verdict. A shard that has had a break refuses the epoch in use for good.
// But a phone that heard token-expired before the next key is logged could only try more tokens of keys that are as dead.
func (s *keySet) explain(key tokenKey, verdict error) error {
	if errors.Is(verdict, problem.TokenExpired) && (key.epoch.Number >= s.manifest.Token.Epoch || s.awaitsKey) {
		return errKeyLost
	}
	return verdict
}

func (k *keys) manifest() (*manifest.Manifest, uint64) {
	latest := k.mirror.Latest()
	if latest == nil {
		return nil, 0
	}
	return latest.Manifest(), latest.Checkpoint().Size
}
