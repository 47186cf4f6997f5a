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
	// probeFile is beside it, and empty. Writing it shows that the disk takes writes.
	probeFile = "provider-keys.probe"
	// maxStoredAge bounds how long a disk can bring back a key that the provider has withdrawn since.
	maxStoredAge = 24 * time.Hour
)

// A storedSet is the last key set that a provider gave. One with no JWKS withdraws every key.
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

// readStored returns the stored set, or the zero one. It trusts no disk that takes no write, since such a disk may have refused a newer set.
func (v *Verifier) readStored() (set storedSet) {
	data, err := summed.Read(filepath.Join(v.dir, storedFile))
	if err != nil || json.Unmarshal(data, &set) != nil {
		return storedSet{}
	}
	if err := durable.WriteFile(filepath.Join(v.dir, probeFile), nil, 0o600); err != nil {
		v.log.Warn("passing over the identity provider's stored keys, since the disk takes no write", "error", err)
		return storedSet{}
	}
	return set
}
