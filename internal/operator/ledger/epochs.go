package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/replacements"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// refreshPause is the least time between two fetches that a replica asks for.
const refreshPause = 50 * time.Millisecond

// Manifests is where a replica or a spender learns which epochs are open.
type Manifests interface {
	// Latest returns the newest verified manifest, or nil, and a channel that is
	// closed when there is a newer one.
	Latest() (*manifest.Manifest, <-chan struct{})
	// Refresh looks for a newer manifest, and may miss one.
	Refresh(context.Context) error
	// AwaitFresh returns nil once Latest is as new as any manifest that was published before the call.
	AwaitFresh(context.Context) error
}

// Mirrored returns the manifests of a server's copy of the log.
func Mirrored(log *mirror.Mirror) Manifests { return mirrored{log} }

type mirrored struct{ *mirror.Mirror }

func (m mirrored) Latest() (*manifest.Manifest, <-chan struct{}) {
	changed := m.Changed()
	if view := m.Mirror.Latest(); view != nil {
		return view.Manifest(), changed
	}
	return nil, changed
}

// wantManifest has follow ask the log, instead of waiting to be told.
func (s *server) wantManifest() { offer(s.behind, struct{}{}) }

// follow opens and closes epochs as manifests say, and voids them when it must.
func (s *server) follow(ctx context.Context, manifests Manifests) error {
	// Settling waits for the witnesses, and manifests are obeyed meanwhile.
	mayDoubt := make(chan struct{}, 1)
	var settling sync.WaitGroup
	defer settling.Wait()
	settling.Go(func() { s.settleDoubts(ctx, manifests, mayDoubt) })
	for {
		m, changed := manifests.Latest()
		if m != nil {
			s.store.with(func(r *core.Replica) { s.obey(r, m) })
		}
		select {
		case <-changed:
		case <-s.behind:
			offer(mayDoubt, struct{}{})
			s.refresh(ctx, manifests)
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *server) obey(r *core.Replica, m *manifest.Manifest) {
	for id, check := range m.DigestChecks() {
		r.FollowKey(id, uint64(check))
	}
	r.FollowMachine(replacements.In(m).Machine(s.cfg.Shard.ID, s.cfg.Name))
	floors, open := epochsOf(m, s.cfg.Shard.ID)
	if s.isMember(m.Ledger) != nil {
		open = nil
	}
	r.Follow(floors, open)
}

func (s *server) refresh(ctx context.Context, manifests Manifests) {
	fetch, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	_ = manifests.Refresh(fetch) // the next spend of an unknown epoch asks again
	if m, _ := manifests.Latest(); m != nil {
		s.store.with(func(r *core.Replica) { s.obey(r, m) })
	}
	_ = sleep.For(ctx, refreshPause)
}

// settleDoubts looks for a doubt each time that it is woken, until ctx ends.
func (s *server) settleDoubts(ctx context.Context, manifests Manifests, woken <-chan struct{}) {
	for {
		select {
		case <-woken:
			if err := s.settle(ctx, manifests); err != nil && ctx.Err() == nil {
				s.env.Log.Warn("cannot learn whether to void epochs", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// settle tries to end the replica's doubt, if it has one. A manifest that is merely recent will not do: a void
// that goes by one from before a rotation leaves the newer epoch open, with its spends forgotten.
func (s *server) settle(ctx context.Context, manifests Manifests) error {
	var asked core.Runs
	var inDoubt bool
	if s.store.with(func(r *core.Replica) { asked, inDoubt = r.Doubt() }); !inDoubt {
		return nil
	}
	err := manifests.AwaitFresh(ctx)
	m, _ := manifests.Latest()
	if err != nil || m == nil {
		return err
	}
	s.store.with(func(r *core.Replica) {
		s.obey(r, m)
		if now, _ := r.Doubt(); now == asked && s.checkListed(r, m) == nil && r.Settle(m.Token.Epoch, inUse(m, s.cfg.Shard.ID)) {
			s.env.Log.Error("two or more disks of this shard were damaged or created anew, so its token epochs are void; the controller will rotate the token key",
				"void_through", m.Token.Epoch)
		}
	})
	return nil
}

// inUse reports whether a token of an open epoch can have been spent on a shard. None is before the first release.
func inUse(m *manifest.Manifest, shard uint16) bool {
	if len(m.Releases) == 0 && m.Approval == nil {
		return false
	}
	return slices.ContainsFunc(m.Ledger, func(e manifest.LedgerEpoch) bool {
		return e.Kind == manifest.Tokens && e.Number <= m.Token.Epoch && slices.Contains(e.Shards, shard)
	})
}

// epochsOf returns the floors in m, and the epochs that it maps to shard.
func epochsOf(m *manifest.Manifest, shard uint16) (floors core.Floors, open []core.Terms) {
	seen := map[core.Kind]bool{}
	for _, e := range m.Ledger {
		t := termsOf(e)
		if kind := t.Epoch.Kind; !seen[kind] || e.Number < floors[kind] {
			seen[kind], floors[kind] = true, e.Number
		}
		if slices.Contains(e.Shards, shard) {
			open = append(open, t)
		}
	}
	return floors, open
}
