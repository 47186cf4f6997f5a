package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// rereadEvery is how often a server reads its digest keys' files.
const rereadEvery = time.Second

// KeyFile is the name that provisioning gives a digest key's file.
func KeyFile(id uint16) string { return fmt.Sprintf("digest-%d.key", id) }

// digestKeys holds keys by ID. It never changes once it is in use.
type digestKeys map[uint16]*digestKey

// readKeys returns the keys that can be read, and why any others cannot.
func readKeys(files []DigestKey) (keys digestKeys, failures error) {
	keys = digestKeys{}
	for _, f := range files {
		secret, err := config.Secret(f.File)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		keys[f.ID] = newDigestKey(secret)
	}
	return keys, failures
}

// of returns the key of an epoch, if this server has the very key that the log names.
func (keys digestKeys) of(e manifest.LedgerEpoch) (*digestKey, error) {
	key := keys[e.DigestKey]
	switch {
	case key == nil:
		return nil, fmt.Errorf("this server lacks digest key %d, which %s epoch %d uses", e.DigestKey, e.Kind, e.Number)
	case !amend.Admits(e, ledgerterms.KeyCheck(key.check)):
		return nil, fmt.Errorf("this server's digest key %d is not the one that the log names for %s epoch %d", e.DigestKey, e.Kind, e.Number)
	}
	return key, nil
}

func (keys digestKeys) checks() keyChecks {
	checks := keyChecks{}
	for id, key := range keys {
		checks[id] = key.check
	}
	return checks
}

// A keyring is the digest keys of one replica or spender. It follows their files, which may come
// after the config that names them, but it keeps the key of an open epoch whatever they say.
type keyring struct {
	files atomic.Pointer[[]DigestKey]
	held  atomic.Pointer[digestKeys]
}

func openKeyring(files []DigestKey) (*keyring, error) {
	keys, err := readKeys(files)
	if err != nil {
		return nil, err
	}
	k := new(keyring)
	k.files.Store(&files)
	k.held.Store(&keys)
	return k, nil
}

func (k *keyring) keys() digestKeys { return *k.held.Load() }

// follow reads the files again until ctx ends. adopt is told of each change first, and may refuse it.
func (k *keyring) follow(ctx context.Context, manifests Manifests, log *slog.Logger, adopt func(keyChecks) error) {
	var reported string
	for sleep.For(ctx, rereadEvery) == nil {
		err := k.reread(openEpochs(manifests), adopt)
		if err != nil && err.Error() != reported {
			log.Error("a digest key's file is missing or wrong", "error", err)
		}
		reported = fmt.Sprint(err)
	}
}

func (k *keyring) reread(open []manifest.LedgerEpoch, adopt func(keyChecks) error) error {
	held := k.keys()
	next, failures := readKeys(withUnlisted(*k.files.Load(), open))
	for _, e := range open {
		key, err := held.of(e)
		if err != nil {
			continue
		}
		if filed := next[e.DigestKey]; filed == nil || filed.check != key.check {
			failures = errors.Join(failures, fmt.Errorf("digest key %d is in use, and only in memory: put its file back before a restart", e.DigestKey))
		}
		next[e.DigestKey] = key
	}
	if maps.Equal(next.checks(), held.checks()) {
		return failures
	}
	if err := adopt(next.checks()); err != nil {
		return errors.Join(failures, err)
	}
	k.held.Store(&next)
	return failures
}

// withUnlisted adds the files of keys that the log binds and the config leaves out, as one made from an old backup does.
// They lie beside the listed ones, since copying a folder deletes nothing.
func withUnlisted(files []DigestKey, open []manifest.LedgerEpoch) []DigestKey {
	for _, e := range open {
		if ledgerterms.KeyCheckOf(e) != 0 && len(files) > 0 && !slices.ContainsFunc(files, func(f DigestKey) bool { return f.ID == e.DigestKey }) {
			path := filepath.Join(filepath.Dir(string(files[0].File)), KeyFile(e.DigestKey))
			files = append(slices.Clip(files), DigestKey{ID: e.DigestKey, File: config.Path(path)})
		}
	}
	return files
}

// covers returns why the ring cannot serve some open epoch. The next day's quota epoch is open a day ahead, so that shows in good time.
func (k *keyring) covers(open []manifest.LedgerEpoch) error {
	keys := k.keys()
	for _, e := range open {
		if _, err := keys.of(e); err != nil {
			return err
		}
	}
	return nil
}

func openEpochs(manifests Manifests) []manifest.LedgerEpoch {
	if m, _ := manifests.Latest(); m != nil {
		return m.Ledger
	}
	return nil
}
