package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/codec"
)

// The disk holds the whole view with the edge of its tree, and the cache of tiles. It is only a cache,
// which lets a server restart while the log is down: it is verified when read, and a mirror carries
// on without it. Each file is its version, and then pairs of a name and its contents.

const (
	diskVersion         = 2
	headFile, tilesFile = "mirror-head", "mirror-tiles"
	// Version 1 had a file for the view, and one with every leaf hash.
	oldViewFile, oldLeavesFile = "mirror-view", "mirror-leaves"

	saveRetry = 10 * time.Second
	// saveSpread is the longest that a view with nothing new but its cosignatures waits to be stored.
	// Every server gets one at the same instant, and a shard's replicas must not all be syncing it then.
	saveSpread = 3 * time.Second
)

func (m *Mirror) path(name string) string { return filepath.Join(m.dataDir, name) }

func (m *Mirror) load() {
	s, err := m.readState()
	if err == nil {
		m.state.Store(s)
	} else if !errors.Is(err, os.ErrNotExist) {
		m.env.Log.Warn("the stored view is unusable; it will be fetched again", "error", err)
	}
}

func (m *Mirror) readState() (*state, error) {
	whole, stored, err := m.readFiles()
	if errors.Is(err, os.ErrNotExist) {
		whole, stored, err = m.readOldFiles()
	}
	if err != nil {
		return nil, err
	}
	e, err := readEdge(stored, whole.Checkpoint.Tree, edge{})
	if err != nil {
		return nil, err
	}
	hashes := m.from(e, stored)
	_ = hashes.holdRecent(context.Background(), 0) // what is missing is fetched when a phone needs it
	return m.verify(&state{}, whole, hashes)
}

func (m *Mirror) readFiles() (*view.View, source, error) {
	parts := map[string][]byte{}
	if err := readParts(m.path(headFile), parts); err != nil {
		return nil, nil, err
	}
	_ = readParts(m.path(tilesFile), parts) // a sparing mirror has none
	stored := func(t tlog.Tile) ([]byte, error) { return parts[tiles.Path(t)], nil }
	for name := range parts {
		t, err := tiles.ParsePath(name)
		if err != nil || t.W != tiles.Width {
			continue
		}
		// A damaged tile goes under a hash that nothing asks for.
		if hashes, err := readTile(stored, t); err == nil {
			m.tiles.put(hashes.Tree(tiles.Width).Root, heldTile{t, hashes}, 0)
		}
	}
	whole, err := view.Parse(parts["view"])
	return whole, stored, err
}

func (m *Mirror) readOldFiles() (*view.View, source, error) {
	data, err := os.ReadFile(m.path(oldViewFile))
	if err != nil {
		return nil, nil, err
	}
	whole, err := view.Parse(data)
	if err != nil {
		return nil, nil, err
	}
	all, err := tiles.LoadLeaves(m.path(oldLeavesFile), whole.Checkpoint.Tree)
	return whole, func(t tlog.Tile) ([]byte, error) { return tlog.ReadTileData(t, all) }, err
}

func readParts(path string, parts map[string][]byte) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	s := cryptobyte.String(data)
	var version uint8
	ok := s.ReadUint8(&version) && version == diskVersion
	for ok && !s.Empty() {
		var name, contents []byte
		ok = codec.ReadBytes(&s, &name) && codec.ReadBlob(&s, &contents)
		parts[string(name)] = contents
	}
	if !ok {
		return fmt.Errorf("%s is damaged, or of another version", path)
	}
	return nil
}

func writeParts(path string, parts map[string][]byte) error {
	b := cryptobyte.NewBuilder([]byte{diskVersion})
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		codec.AddBytes(b, []byte(name))
		codec.AddBlob(b, parts[name])
	}
	return durable.WriteFile(path, b.BytesOrPanic(), 0o600)
}

// keepSaved writes each state, skipping those that a slow disk misses, and the
// last one when ctx ends.
func (m *Mirror) keepSaved(ctx context.Context) {
	var saved *state
	for stopping := false; ; {
		s := m.state.Load()
		if saved != nil && s != saved && s.edge.Size == saved.edge.Size {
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
	if full := s.edge.Size / tiles.Width; m.hurry == nil && full != m.savedTiles {
		parts := map[string][]byte{}
		for _, held := range m.tiles.all() {
			parts[tiles.Path(held.Tile)] = tileData(held.hashes, held.W)
		}
		if err := writeParts(m.path(tilesFile), parts); err != nil {
			return err
		}
		m.savedTiles = full
	}
	parts := map[string][]byte{"view": prover.Marshal(s.whole)}
	for level, hashes := range s.edge.partial {
		if t := partialTile(level, s.edge.Size); t.W > 0 {
			parts[tiles.Path(t)] = tileData(hashes, t.W)
		}
	}
	if err := writeParts(m.path(headFile), parts); err != nil {
		return err
	}
	_, _ = os.Remove(m.path(oldViewFile)), os.Remove(m.path(oldLeavesFile)) // nothing reads them any more
	return nil
}
