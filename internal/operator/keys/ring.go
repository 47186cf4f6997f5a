package keys

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// retryEvery is how often a ring asks its peers again for a listed key that it lacks.
const retryEvery = time.Second

// Manifests returns the newest verified manifest, or nil, and a channel that is closed
// when there may be a newer one.
type Manifests func() (*manifest.Manifest, <-chan struct{})

// Mirrored returns the manifests of a server's copy of the log.
func Mirrored(log *mirror.Mirror) Manifests {
	return func() (*manifest.Manifest, <-chan struct{}) {
		changed := log.Changed()
		if latest := log.Latest(); latest != nil {
			return latest.Manifest(), changed
		}
		return nil, changed
	}
}

// RingConfig is what a Ring needs of its machine.
type RingConfig struct {
	DataDir config.Path
	// Seed is optional. It names the secret from which the first release derived its
	// keys, and serves only to take over those that the manifest still lists.
	Seed config.Path
	// Peers are the other machines of the role, as the config lists them.
	Peers     []serve.Endpoint
	ID        *mtls.Identity
	Manifests Manifests
	Log       *slog.Logger
}

// A Ring is one machine's keys. It is safe for concurrent use.
type Ring[K any] struct {
	kind      Kind[K]
	id        *mtls.Identity
	manifests Manifests
	log       *slog.Logger
	folder    *folder
	peers     *peers
	client    *http.Client
	// wake has Run look for missing keys now.
	wake chan struct{}

	// seed is nil if none is configured. Only Run uses it, and notFromSeed.
	seed        *[32]byte
	notFromSeed map[Name]bool

	// unread names the files that could not be read at the start, nor since. The folder's one writer owns it.
	unread map[Name]bool

	mu  sync.Mutex // held to replace set
	set atomic.Pointer[Set[K]]

	followed atomic.Pointer[followed]
}

// A Set is the keys that a ring held at one moment. It never changes, so a caller may
// keep what it works out from one for as long as Ring.Keys returns the same pointer.
type Set[K any] struct{ keys map[Name]held[K] }

// Get returns the private key of that name.
func (s *Set[K]) Get(name Name) (K, bool) {
	h, ok := s.keys[name]
	return h.key, ok
}

// followed is the last manifest for whose keys the ring has looked.
type followed struct {
	manifest *manifest.Manifest
	inUse    Name
	replaced chan struct{}
}

// OpenRing reads the keys in the machine's data folder. It passes over damaged files,
// whose keys the peers will give again.
func OpenRing[K any](kind Kind[K], c RingConfig) (*Ring[K], error) {
	r := &Ring[K]{
		kind: kind, id: c.ID, manifests: c.Manifests, log: c.Log,
		folder: newFolder(filepath.Join(string(c.DataDir), "keys")),
		peers:  openPeers(c.ID.Self().Name, string(c.DataDir), c.Peers), client: c.ID.HTTPClient(kind.Role),
		wake: make(chan struct{}, 1), notFromSeed: map[Name]bool{}, unread: map[Name]bool{},
	}
	if c.Seed != "" {
		seed, err := config.Secret(c.Seed)
		if err != nil {
			return nil, err
		}
		r.seed = &seed
	}
	r.set.Store(&Set[K]{map[Name]held[K]{}})
	r.followed.Store(&followed{replaced: make(chan struct{})})
	secrets, err := r.folder.read()
	if err != nil {
		return nil, err
	}
	for name, secret := range secrets {
		if secret == nil {
			r.unread[name] = true
			r.log.Warn("a stored key cannot be read", "key", name.String())
		} else if !r.take(name, secret) {
			r.log.Warn("a stored key is damaged", "key", name.String())
		}
	}
	return r, nil
}

// Keys returns what the ring holds now. That includes keys that no manifest lists yet.
func (r *Ring[K]) Keys() *Set[K] { return r.set.Load() }

// Ready reports whether the machine has the key in use. It waits for the manifest's other
// keys only until the first search ends, since one that all machines have lost must not
// stop them all.
func (r *Ring[K]) Ready() bool {
	last := r.followed.Load()
	_, ok := r.Keys().Get(last.inUse)
	return ok && last.manifest != nil
}

// CatchUp returns once the ring has looked for the keys of the newest manifest, or ctx ends.
func (r *Ring[K]) CatchUp(ctx context.Context) {
	for {
		last := r.followed.Load()
		if m, _ := r.manifests(); m == last.manifest {
			return
		}
		select {
		case <-last.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// Run fetches the keys that manifests list, and erases those that have ended, until ctx ends.
func (r *Ring[K]) Run(ctx context.Context) {
	defer r.client.CloseIdleConnections()
	retry := periodic.NewTicker(ctx, retryEvery)
	defer retry.Stop()
	// The disk has a goroutine of its own, so that a machine whose disk hangs still gets new keys.
	looked := make(chan struct{}, 1)
	var storing sync.WaitGroup
	defer storing.Wait()
	defer close(looked)
	storing.Go(func() { r.keepStored(ctx, looked) })
	for {
		m, changed := r.manifests()
		if m != nil {
			r.follow(ctx, m)
		}
		nudge(looked)
		select {
		case <-changed:
		case <-r.wake:
		case <-retry.C:
		case <-ctx.Done():
			return
		}
	}
}

// keepStored brings the folder up to date after each look for keys.
func (r *Ring[K]) keepStored(ctx context.Context, looked <-chan struct{}) {
	var stored *Set[K]
	for range looked {
		set := r.Keys()
		if set == stored {
			continue
		}
		if _, err := r.store(ctx); err == nil {
			stored = set
		} else if ctx.Err() == nil {
			r.log.Error("cannot store or erase keys", "error", err)
		}
	}
}

func (r *Ring[K]) follow(ctx context.Context, m *manifest.Manifest) {
	listed := r.kind.Listed(m)
	r.takeFromSeed(m, listed)
	r.fetch(ctx, listed, r.peers.others())
	if last := r.followed.Load(); last.manifest != m {
		r.followed.Store(&followed{m, listed[0], make(chan struct{})})
		close(last.replaced)
	}
	r.dropEnded(listed)
}

// takeFromSeed tries the seed once for each missing key. A manifest's coming token keys
// were never derived, so no time is spent on them.
func (r *Ring[K]) takeFromSeed(m *manifest.Manifest, listed []Name) {
	if r.seed == nil {
		return
	}
	maps.DeleteFunc(r.notFromSeed, func(name Name, _ bool) bool { return !slices.Contains(listed, name) })
	coming := m.KeyPlan().Coming
	for _, name := range r.missing(listed) {
		if r.notFromSeed[name] || slices.Contains(coming, manifest.ComingKey(name)) {
			continue
		}
		secret, err := r.kind.fromSeed(*r.seed, name.Epoch)
		r.notFromSeed[name] = err != nil || !r.take(name, secret)
	}
}

// fetch asks machines for those of the names that the ring lacks.
func (r *Ring[K]) fetch(ctx context.Context, names []Name, from []serve.Endpoint) {
	missing := r.missing(names)
	if len(missing) == 0 {
		return
	}
	for reply := range ask(ctx, r.client, from, missing) {
		for _, s := range reply {
			if slices.Contains(missing, s.Name) {
				r.peers.heed(s.Removed)
				r.take(s.Name, s.Secret)
			}
		}
		if missing = r.missing(missing); len(missing) == 0 {
			return
		}
	}
}

func (r *Ring[K]) missing(names []Name) []Name {
	set := r.Keys()
	return slices.DeleteFunc(slices.Clone(names), func(name Name) bool {
		_, ok := set.Get(name)
		return ok
	})
}

// take adds a secret to the ring if it is that of the named key.
func (r *Ring[K]) take(name Name, secret []byte) bool {
	h, err := r.kind.hold(secret, name.Epoch)
	if err != nil || h.public.Name() != name {
		return false
	}
	r.change(func(keys map[Name]held[K]) { keys[name] = h })
	return true
}

// dropEnded forgets the keys that can never be listed again. Epochs are named in rising
// order, so those are the unlisted ones up to the highest that is listed. A machine
// whose manifest is behind therefore keeps every newer key.
func (r *Ring[K]) dropEnded(listed []Name) {
	r.change(func(keys map[Name]held[K]) {
		maps.DeleteFunc(keys, func(name Name, _ held[K]) bool { return ended(name, listed) })
	})
}

func ended(name Name, listed []Name) bool {
	return name.Epoch <= Highest(listed) && !slices.Contains(listed, name)
}

// takeUnread takes the keys whose files have become readable. It returns those that are still not, with no
// secret, unless they have ended: such a file may be the last copy, and only have the wrong owner.
func (r *Ring[K]) takeUnread(present map[Name][]byte) map[Name][]byte {
	kept, m := map[Name][]byte{}, r.followed.Load().manifest
	for name := range r.unread {
		secret, exists := present[name]
		switch {
		case !exists || m != nil && ended(name, r.kind.Listed(m)):
			delete(r.unread, name)
		case secret != nil:
			r.take(name, secret)
			delete(r.unread, name)
		default:
			kept[name] = nil
		}
	}
	return kept
}

// Highest returns the highest epoch among names, or zero.
func Highest(names []Name) (epoch uint32) {
	for _, name := range names {
		epoch = max(epoch, name.Epoch)
	}
	return epoch
}

// change applies an edit that either adds or removes keys.
func (r *Ring[K]) change(edit func(map[Name]held[K])) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.Keys().keys
	after := maps.Clone(before)
	edit(after)
	if len(after) != len(before) {
		r.set.Store(&Set[K]{after})
	}
}

// store makes the folder hold exactly the ring's keys, and returns their public halves.
func (r *Ring[K]) store(ctx context.Context) ([]Public, error) {
	var stored []Public
	err := r.folder.replace(ctx, func(present map[Name][]byte) (map[Name][]byte, error) {
		secrets := r.takeUnread(present)
		for name, h := range r.Keys().keys {
			secrets[name] = h.secret
			stored = append(stored, h.public)
		}
		return secrets, r.peers.store() // no key is on disk before the removals that came with it
	})
	return stored, err
}
