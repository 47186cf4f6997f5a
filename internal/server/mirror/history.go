package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// The tile that a phone's proof needs shows when that phone last asked. So a relay never asks the log for one. It keeps
// every full tile on disk, in a file for each level, each at the offset that its number gives. Tiles are checked
// whenever they are read, so the files need no version and no sync.

const (
	fullTileSize = tiles.Width * tlog.HashSize
	// scrubEvery is how often all stored tiles are checked. No phone's request may hasten a repair, which the log would see.
	scrubEvery = time.Hour
)

func (m *Mirror) historyPath(t tlog.Tile) string { return m.path(fmt.Sprint("mirror-hashes-", t.L)) }

// storedTile returns what the disk has in a full tile's place, unchecked.
func (m *Mirror) storedTile(t tlog.Tile) []byte {
	data := make([]byte, fullTileSize)
	_ = economy.Blocking(func() error { // What could not be read fails the caller's check.
		f, err := os.Open(m.historyPath(t))
		if err != nil {
			return err
		}
		_, err = f.ReadAt(data, t.N*fullTileSize)
		return errors.Join(err, f.Close())
	})
	return data
}

func (m *Mirror) storeTile(t tlog.Tile, data []byte) error {
	if err := durable.MkdirAll(m.dataDir); err != nil {
		return err
	}
	f, err := os.OpenFile(m.historyPath(t), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, t.N*fullTileSize)
	return errors.Join(err, f.Close())
}

// keepHistory stores each full tile of the log, and mends those that are damaged, until ctx ends.
func (m *Mirror) keepHistory(ctx context.Context) {
	var checked uint64 // the full tiles of a tree of this size are on disk
	var warned time.Time
	scrub := sleep.After(ctx, scrubEvery)
	for ctx.Err() == nil {
		s := m.state.Load()
		if err := m.storeHistory(ctx, s.edge, checked); err != nil {
			if ctx.Err() == nil && time.Since(warned) > time.Minute {
				m.env.Log.Warn("cannot store the log's hashes, so phones that have long been away must use another relay", "error", err)
				warned = time.Now()
			}
			_ = sleep.For(ctx, saveRetry) // The loop sees that ctx has ended.
			continue
		}
		checked = s.edge.Size
		select {
		case <-s.changed:
		case <-scrub:
			checked, scrub = 0, sleep.After(ctx, scrubEvery)
		case <-ctx.Done():
		}
	}
}

// storeHistory makes sure that the disk has the tiles that have filled since a tree of the given size.
func (m *Mirror) storeHistory(ctx context.Context, e edge, since uint64) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxFetches)
	hashes := reader{e, &m.tiles, func(t tlog.Tile, sound func([]byte) bool) ([]byte, error) {
		if data := m.storedTile(t); sound(data) {
			return data, nil
		}
		fetching, cancel := context.WithTimeout(ctx, fetchTime)
		defer cancel()
		return m.hedge(fetching, t, sound)
	}}
	// A tile is checked against the level above, and more phones need the newer ones.
	for level := len(e.partial) - 1; level >= 0; level-- {
		for n := partialTile(level, e.Size).N - 1; n >= partialTile(level, since).N && ctx.Err() == nil; n-- {
			g.Go(func() error {
				held, err := hashes.tile(level, n)
				if err != nil {
					return err
				}
				t, data := tiles.Full(level, n), tileData(held, tiles.Width)
				if bytes.Equal(m.storedTile(t), data) {
					return nil
				}
				return economy.Blocking(func() error { return m.storeTile(t, data) })
			})
		}
	}
	return g.Wait()
}
