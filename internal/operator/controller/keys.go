package controller

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/token"
)

// publicKeys fetches the keys of coming epochs from gateways and issuers, in
// the background, so that the leader never waits for one.
type publicKeys struct {
	sources map[api.KeyKind]keySource

	mu     sync.Mutex
	keys   map[keyName][]byte
	asking map[keyName]bool
}

type keyName struct {
	kind  api.KeyKind
	epoch uint32
}

type keySource struct {
	servers []serve.Endpoint
	client  *http.Client
	check   func(key []byte) error
}

func newPublicKeys(p Policy, id *mtls.Identity) *publicKeys {
	return &publicKeys{
		sources: map[api.KeyKind]keySource{
			api.GatewayKey: {p.Gateways, id.HTTPClient(mtls.Gateway), func(key []byte) error {
				_, err := ohttp.ParseKeyConfig(key)
				return err
			}},
			api.TokenKey: {p.Issuers, id.HTTPClient(mtls.Issuer), func(key []byte) error {
				_, err := token.ParsePublicKey(key)
				return err
			}},
		},
		keys: map[keyName][]byte{}, asking: map[keyName]bool{},
	}
}

// get returns an epoch's public key, or nil while it is being fetched.
func (k *publicKeys) get(ctx context.Context, kind api.KeyKind, epoch uint32) []byte {
	name := keyName{kind, epoch}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keys[name] == nil && !k.asking[name] {
		k.asking[name] = true
		go func() {
			key := k.sources[kind].first(context.WithoutCancel(ctx), epoch)
			k.mu.Lock()
			defer k.mu.Unlock()
			k.keys[name] = key
			delete(k.asking, name)
		}()
	}
	return k.keys[name]
}

func (s keySource) first(ctx context.Context, epoch uint32) []byte {
	for _, server := range s.servers {
		if key, err := s.fetch(ctx, server, epoch); err == nil {
			return key
		}
	}
	return nil
}

func (s keySource) fetch(ctx context.Context, server serve.Endpoint, epoch uint32) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	key, err := serve.Get(ctx, s.client, server.URL(fmt.Sprintf("/v1/key/%d", epoch)))
	if err != nil {
		return nil, err
	}
	return key, s.check(key)
}
