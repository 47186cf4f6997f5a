package account

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
)

const (
	// storedFile is in the data folder, and holds a storedSet as JSON, summed. It is a cache: one that cannot be read is passed over.
	storedFile = "provider-keys"
	// maxStoredAge bounds how long a disk can bring back a key that the provider has withdrawn since.
	maxStoredAge = 24 * time.Hour
)

// A storedSet is the last key set that a provider gave.
type storedSet struct {
	URL  string    `json:"url"`
	Read time.Time `json:"read"`
	JWKS []byte    `json:"jwks"`
}

// StoreIn has the Verifier keep the provider's last key set in a folder, for a start while the provider is down.
// It must be called before any other method.
func (v *Verifier) StoreIn(dir string) {
	if v.config.JWKSURL != "" {
		v.dir = dir
	}
}

// store skips a set if the last is still being written, so that a hung disk piles nothing up.
func (v *Verifier) store(set storedSet) {
	if v.dir == "" || !v.storing.TryLock() {
		return
	}
	defer v.storing.Unlock()
	data, err := json.Marshal(set)
	if err == nil {
		err = durable.MkdirAll(v.dir)
	}
	if err == nil {
		err = summed.Write(filepath.Join(v.dir, storedFile), data, 0o600)
	}
	if err != nil {
		// The older set may hold a key that this one withdraws. A full disk still lets a file be removed.
		err = errors.Join(err, os.RemoveAll(filepath.Join(v.dir, storedFile)))
		v.log.Warn("cannot store the identity provider's keys", "error", err)
	}
}

// recall takes the stored set, if the Verifier has no keys. It is called only after a read has failed,
// so that a stored key never serves while the provider can say that it is withdrawn.
func (v *Verifier) recall() {
	if v.dir == "" || v.keys.Load() != nil {
		return
	}
	var set storedSet
	data, err := summed.Read(filepath.Join(v.dir, storedFile))
	if err != nil || json.Unmarshal(data, &set) != nil || set.URL != v.config.JWKSURL || time.Since(set.Read).Abs() > maxStoredAge {
		return
	}
	if keys, err := parseJWKS(set.JWKS); err == nil && v.keys.CompareAndSwap(nil, &keys) {
		v.loaded.Store(&set.Read)
	}
}
