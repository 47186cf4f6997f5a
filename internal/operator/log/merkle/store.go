package merkle

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// Errors of a Store.
var (
	ErrNoTile  = errors.New("beyond the end of the log")
	ErrDamaged = errors.New("no sound copy within reach")
)

// A Store holds full tiles in a folder, at their public paths. It is safe for
// concurrent use.
type Store struct {
	Dir string

	// Copies yields other replicas' copies of a full tile, unchecked. It is
	// asked when the local file is missing or damaged.
	Copies func(context.Context, tlog.Tile) iter.Seq[[]byte]

	// Repaired is told of each file that was replaced by a copy, with the
	// outcome of writing it.
	Repaired func(tile tlog.Tile, err error)
}

func (s *Store) path(tile tlog.Tile) string {
	return filepath.Join(s.Dir, filepath.FromSlash(tiles.Path(tile)))
}

func (s *Store) write(tile tlog.Tile, data []byte) error {
	path := s.path(tile)
	err := durable.MkdirAll(filepath.Dir(path))
	if err == nil {
		err = durable.WriteFile(path, data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", tiles.Path(tile), err)
	}
	return nil
}

// Append returns t with more entries, once the tiles that they fill are on disk.
func (s *Store) Append(t Tree, entries [][]byte) (Tree, error) {
	var err error
	t = t.withAll(entries, func(tile tlog.Tile, data []byte) { err = errors.Join(err, s.write(tile, data)) })
	return t, err
}

// Unchecked returns a full tile's file as it is, for a peer that will check it.
func (s *Store) Unchecked(tile tlog.Tile) ([]byte, error) { return os.ReadFile(s.path(tile)) }

// Tile returns a tile or bundle of t.
func (s *Store) Tile(ctx context.Context, t Tree, tile tlog.Tile) ([]byte, error) {
	data, err := s.widest(ctx, t, tile)
	if err != nil {
		return nil, err
	}
	if tile.L != tiles.Entries {
		return data[:tile.W*tlog.HashSize], nil
	}
	entries, err := tiles.SplitBundle(data)
	if err != nil {
		return nil, err
	}
	return tiles.Bundle(entries[:tile.W]), nil
}

// Entry returns one entry of t.
func (s *Store) Entry(ctx context.Context, t Tree, index uint64) ([]byte, error) {
	tile := tiles.Full(tiles.Entries, int64(index/tiles.Width))
	tile.W = int(index%tiles.Width) + 1
	data, err := s.widest(ctx, t, tile)
	if err != nil {
		return nil, err
	}
	entries, err := tiles.SplitBundle(data)
	if err != nil {
		return nil, err
	}
	return entries[tile.W-1], nil
}

// Prefix returns the tree of t's first size entries.
func (s *Store) Prefix(ctx context.Context, t Tree, size int64) (prefix Tree, err error) {
	switch {
	case size == t.size:
		return t, nil
	case size < 0 || size > t.size:
		return Tree{}, ErrNoTile
	}
	prefix.size = size
	for level := tiles.Entries; level < levels && err == nil; level++ {
		tile, partial := tiles.Full(level, prefix.fullTiles(level)), &prefix.bundle
		if level != tiles.Entries {
			partial = &prefix.hashes[level]
		}
		if tile.W = int(prefix.count(level) % tiles.Width); tile.W > 0 {
			*partial, err = s.Tile(ctx, t, tile)
		}
	}
	return prefix, err
}

// ProveTree returns the proof that t extends its first old entries.
func (s *Store) ProveTree(ctx context.Context, t Tree, old int64) (tlog.TreeProof, error) {
	if old == 0 {
		return nil, nil
	}
	return tlog.ProveTree(t.size, old, hashReader(func(tile tlog.Tile) ([]byte, error) { return s.widest(ctx, t, tile) }))
}

// ProveEntry returns the proof that t includes an entry.
func (s *Store) ProveEntry(ctx context.Context, t Tree, index int64) (tlog.RecordProof, error) {
	return tlog.ProveRecord(t.size, index, hashReader(func(tile tlog.Tile) ([]byte, error) { return s.widest(ctx, t, tile) }))
}

// Check makes sure that the disk holds a sound copy of a full tile of t.
func (s *Store) Check(ctx context.Context, t Tree, tile tlog.Tile) error {
	_, err := s.widest(ctx, t, tile)
	return err
}

// FullTilesSince yields the full tiles of t that old lacks, parents first.
func (t Tree) FullTilesSince(old Tree) iter.Seq[tlog.Tile] {
	return func(yield func(tlog.Tile) bool) {
		for level := levels - 1; level >= tiles.Entries; level-- {
			for n := old.fullTiles(level); n < t.fullTiles(level); n++ {
				if !yield(tiles.Full(level, n)) {
					return
				}
			}
		}
	}
}

// widest returns a tile at the greatest width that it has in t.
func (s *Store) widest(ctx context.Context, t Tree, tile tlog.Tile) ([]byte, error) {
	if !tiles.Exists(tile, uint64(t.size)) {
		return nil, fmt.Errorf("%s: %w", tiles.Path(tile), ErrNoTile)
	}
	if tile.N == t.fullTiles(tile.L) {
		return t.partial(tile.L), nil
	}
	tile.W = tiles.Width

	// A full tile's hash stands in the level above, and a bundle has the same
	// hash as its level 0 tile.
	at := int(tile.N % tiles.Width)
	parent, err := s.widest(ctx, t, tlog.Tile{H: tiles.Height, L: max(tile.L, 0) + 1, N: tile.N / tiles.Width, W: at + 1})
	if err != nil {
		return nil, err
	}
	sound := func(data []byte) bool {
		if tile.L == tiles.Entries {
			data = leafHashes(data)
		}
		return len(data) == tiles.Width*tlog.HashSize && subtreeHash(data) == tlog.Hash(parent[at*tlog.HashSize:])
	}

	if data, err := s.Unchecked(tile); err == nil && sound(data) {
		return data, nil
	}
	for data := range s.Copies(ctx, tile) {
		if sound(data) {
			err := s.write(tile, data)
			s.Repaired(tile, err)
			return data, err
		}
	}
	return nil, fmt.Errorf("%s: %w", tiles.Path(tile), ErrDamaged)
}
