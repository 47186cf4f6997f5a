package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// refreshTime bounds the wait for a manifest that may list an unknown key.
const refreshTime = 300 * time.Millisecond

var (
	errRetiredKey = problem.New(problem.TokenExpired, "the token's key is not in the manifest")
	errUnsureKey  = problem.New(problem.Unavailable, "the gateway does not know the token's key, and cannot reach the log")
)

// keys follows the keys that the newest manifest lists.
type keys struct {
	seed   [32]byte
	mirror *mirror.Mirror
	log    *slog.Logger

	mu  sync.Mutex // held to make a set
	set atomic.Pointer[keySet]
}

// A keySet is one manifest's keys, ready for use.
type keySet struct {
	manifest *manifest.Manifest
	gateway  map[uint32]*ohttp.PrivateKey // by epoch
	byID     [256]*ohttp.PrivateKey
	tokens   map[token.KeyID]tokenKey
}

type tokenKey struct {
	*token.PublicKey
	epoch *manifest.LedgerEpoch
}

// current returns nil until there is a manifest.
func (k *keys) current() *keySet {
	latest := k.mirror.Latest()
	if latest == nil {
		return nil
	}
	if set := k.set.Load(); set != nil && set.manifest == latest.Manifest() {
		return set
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	m, set := k.mirror.Latest().Manifest(), k.set.Load()
	if set == nil || set.manifest != m {
		set = k.load(m, set)
		k.set.Store(set)
	}
	return set
}

// load takes what it can from the set before, since most manifests change no key.
func (k *keys) load(m *manifest.Manifest, before *keySet) *keySet {
	if before == nil {
		before = &keySet{}
	}
	set := &keySet{manifest: m, gateway: map[uint32]*ohttp.PrivateKey{}, tokens: map[token.KeyID]tokenKey{}}
	for _, listed := range append([]manifest.GatewayKey{m.Gateway}, m.GatewayAccepted...) {
		key := before.gateway[listed.Epoch]
		if key == nil {
			key, _ = ohttp.DeriveKey(k.seed, listed.Epoch)
		}
		if key == nil || !bytes.Equal(key.Config().Bytes(), listed.Config) {
			k.log.Error("the manifest lists a gateway key that does not come from key_seed", "epoch", listed.Epoch)
			continue
		}
		set.gateway[listed.Epoch], set.byID[key.Config().ID()] = key, key
	}
	for _, listed := range append([]manifest.TokenKey{m.Token}, m.TokenAccepted...) {
		key, err := token.ParsePublicKey(listed.Key)
		if err != nil {
			k.log.Error("the manifest lists an unusable token key", "epoch", listed.Epoch, "error", err)
		} else if epoch, open := m.LedgerEpoch(manifest.Tokens, listed.Epoch); open {
			set.tokens[key.ID()] = tokenKey{key, &epoch}
		}
	}
	return set
}

// catchUp reports whether the gateway has just seen the log's newest manifest.
// A phone that names an unknown key may have seen a newer one than the gateway.
func (k *keys) catchUp() bool {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTime)
	defer cancel()
	return k.mirror.Refresh(ctx) == nil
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

// servePublic gives the controller an epoch's key configuration, to log.
func (k *keys) servePublic(w http.ResponseWriter, r *http.Request) {
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 32)
	if err != nil {
		problem.Write(w, problem.New(problem.Malformed, "an epoch is a number of 32 bits"))
		return
	}
	key, err := ohttp.DeriveKey(k.seed, uint32(epoch))
	if err != nil {
		problem.Write(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(key.Config().Bytes()) // the controller asks again
}
