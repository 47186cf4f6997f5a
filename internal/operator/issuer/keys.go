package issuer

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxKeys bounds the derived keys that are kept.
const maxKeys = 8

// A keyring derives each epoch's key once.
type keyring struct {
	seed [32]byte

	mu   sync.Mutex
	keys map[uint32]func() (*signer.Key, error)
}

func newKeyring(seed [32]byte) *keyring {
	return &keyring{seed: seed, keys: map[uint32]func() (*signer.Key, error){}}
}

func (r *keyring) key(epoch uint32) (*signer.Key, error) {
	r.mu.Lock()
	derive := r.keys[epoch]
	if derive == nil {
		if len(r.keys) == maxKeys {
			delete(r.keys, slices.Min(slices.Collect(maps.Keys(r.keys))))
		}
		derive = sync.OnceValues(func() (*signer.Key, error) { return signer.Derive(r.seed, epoch) })
		r.keys[epoch] = derive
	}
	r.mu.Unlock()
	return derive()
}

// logged returns the private half of a key in the manifest.
func (r *keyring) logged(k manifest.TokenKey) (*signer.Key, error) {
	key, err := r.key(k.Epoch)
	if err == nil && !bytes.Equal(key.Public().Bytes(), k.Key) {
		return nil, problem.New(problem.Unavailable, "this issuer's seed does not give the logged key of epoch %d", k.Epoch)
	}
	return key, err
}

// issuable returns the manifest's one key to issue under, and the one before it: a
// phone's manifest can be a little behind, and those tokens are still spendable. Only
// the phone can hold an issuer to one key.
func issuable(m *manifest.Manifest) []manifest.TokenKey {
	keys := []manifest.TokenKey{m.Token}
	for _, k := range m.TokenAccepted {
		if k.Epoch+1 == m.Token.Epoch {
			keys = append(keys, k)
		}
	}
	return keys
}

// find returns the key that a request names.
func (r *keyring) find(m *manifest.Manifest, truncatedID uint8) (*signer.Key, error) {
	for _, k := range issuable(m) {
		if key, err := r.logged(k); err != nil || key.Public().ID().Truncated() == truncatedID {
			return key, err
		}
	}
	return nil, problem.New(problem.StaleKey, "the token key is not in the issuer's manifest")
}
