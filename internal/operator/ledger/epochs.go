package ledger

import (
	"context"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// refreshPause is the least time between two fetches that a replica asks for.
const refreshPause = 100 * time.Millisecond

// Manifests is where a replica or a spender learns which epochs are open.
type Manifests interface {
	// Latest returns the newest cosigned manifest, or nil, and a channel that is
	// closed when there is a newer one.
	Latest() (*manifest.Manifest, <-chan struct{})
	// Refresh looks for a newer manifest, and may miss one.
	Refresh(context.Context) error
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

// wantManifest has refresh ask the log, instead of waiting to be told.
func (s *server) wantManifest() { offer(s.behind, struct{}{}) }

// follow gives the replica each manifest, until ctx ends.
func (s *server) follow(ctx context.Context) {
	for {
		m, changed := s.manifests.Latest()
		s.act(func(r *core.Replica) { s.obey(r, m) })
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) obey(r *core.Replica, m *manifest.Manifest) {
	if m == nil {
		return
	}
	for id, check := range ledgerterms.ChecksIn(m) {
		r.FollowKey(id, uint64(check))
	}
	floors, open := epochsOf(m, s.cfg.Shard.ID)
	if s.isMember(m.Ledger) != nil {
		open = nil
	}
	r.Follow(lives.Of(m, s.cfg.Shard.ID), floors, open)
}

// refresh asks the log for a manifest until it has answered once, and then each time that one is wanted.
func (s *server) refresh(ctx context.Context) {
	for answered := false; ; {
		fetch, cancel := context.WithTimeout(ctx, voteTimeout)
		err := s.manifests.Refresh(fetch)
		cancel()
		if m, _ := s.manifests.Latest(); err == nil && m != nil {
			answered = true
			s.act(func(r *core.Replica) {
				s.obey(r, m)
				r.Confirm()
			})
		}
		if !answered {
			s.wantManifest()
		}
		if sleep.For(ctx, refreshPause) != nil {
			return
		}
		select {
		case <-s.behind:
		case <-ctx.Done():
			return
		}
	}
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
