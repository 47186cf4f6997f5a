package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
)

// The disk holds the whole view and the leaf hashes. It is only a cache, which
// lets a server restart while the log is down: it is verified when read, and a
// mirror carries on without it.

const (
	saveRetry = 10 * time.Second
	// saveSpread is the longest that a view with nothing new but its cosignatures waits to be stored.
	// Every server gets one at the same instant, and a shard's replicas must not all be syncing it then.
	saveSpread = 3 * time.Second
)

func (m *Mirror) viewPath() string   { return filepath.Join(m.dataDir, "mirror-view") }
func (m *Mirror) leavesPath() string { return filepath.Join(m.dataDir, "mirror-leaves") }

func (m *Mirror) load() {
	s, err := m.readState()
	if err == nil {
		m.state.Store(s)
		m.savedLeaves = s.hashes.Size()
	} else if !errors.Is(err, os.ErrNotExist) {
		m.env.Log.Warn("the stored view is unusable; it will be fetched again", "error", err)
	}
}

func (m *Mirror) readState() (*state, error) {
	data, err := os.ReadFile(m.viewPath())
	if err != nil {
		return nil, err
	}
	whole, err := view.Parse(data)
	if err != nil {
		return nil, err
	}
	hashes, err := tiles.LoadLeaves(m.leavesPath(), whole.Checkpoint.Tree)
	if err != nil {
		return nil, err
	}
	return m.verify(&state{}, whole, hashes)
}

// keepSaved writes each state, skipping those that a slow disk misses, and the
// last one when ctx ends.
func (m *Mirror) keepSaved(ctx context.Context) {
	var saved *state
	for stopping := false; ; {
		s := m.state.Load()
		if saved != nil && s != saved && s.hashes.Size() == m.savedLeaves {
			_ = sleep.For(ctx, rand.N(saveSpread)) // a server that is stopping stores it at once
			s = m.state.Load()
		}
		changed, retry := s.changed, (<-chan time.Time)(nil)
		if s != saved && s.whole != nil {
			if err := economy.Blocking(func() error { return m.save(s) }); err != nil {
				m.env.Log.Warn("cannot store the view", "error", err)
				changed, retry = nil, time.After(saveRetry)
			} else {
				saved = s
			}
		}
		if stopping {
			return
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			stopping = true
		}
	}
}

func (m *Mirror) save(s *state) error {
	if err := durable.MkdirAll(m.dataDir); err != nil {
		return err
	}
	if m.savedLeaves < s.hashes.Size() {
		if err := tiles.SaveLeaves(m.leavesPath(), s.hashes, m.savedLeaves); err != nil {
			return err
		}
		m.savedLeaves = s.hashes.Size()
	}
	return durable.WriteFile(m.viewPath(), s.whole.Marshal(), 0o600)
}
