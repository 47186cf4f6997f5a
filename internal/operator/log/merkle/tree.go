// Package merkle stores the log's Merkle tree. Its right edge is a small value
// in memory. Full tiles are files that never change, and every read checks one
// against that edge, so a damaged file is never used or served.
package merkle

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// levels is the number of levels of hash tiles that a size can need.
const levels = 64 / tiles.Height

// A Tree is the log at one size: its partial tiles. It is immutable, and the
// zero Tree is empty.
type Tree struct {
	size   int64
	hashes [levels][]byte
	bundle []byte
}

// Size returns the number of entries.
func (t Tree) Size() int64 { return t.size }

// count returns the number of hashes or entries at a level.
func (t Tree) count(level int) int64 { return t.size >> (tiles.Height * max(level, 0)) }

// fullTiles returns the number of full tiles at a level.
func (t Tree) fullTiles(level int) int64 { return t.count(level) / tiles.Width }

func (t Tree) partial(level int) []byte {
	if level == tiles.Entries {
		return t.bundle
	}
	return t.hashes[level]
}

// Root returns the tree's root hash.
func (t Tree) Root() tlog.Hash {
	root, err := tlog.TreeHash(t.size, hashReader(func(tile tlog.Tile) ([]byte, error) { return t.partial(tile.L), nil }))
	if err != nil {
		panic(err) // the root depends on partial tiles alone
	}
	return root
}

// Head returns what a checkpoint says of the tree.
func (t Tree) Head() checkpoint.Tree { return checkpoint.Tree{Size: uint64(t.size), Root: t.Root()} }

// With returns t with more entries, and stores nothing.
func (t Tree) With(entries [][]byte) Tree { return t.withAll(entries, func(tlog.Tile, []byte) {}) }

func (t Tree) withAll(entries [][]byte, filled func(tlog.Tile, []byte)) Tree {
	t.bundle = slices.Clip(t.bundle)
	for _, e := range entries {
		t = t.with(e, filled)
	}
	return t
}

// with returns the tree after one more entry, and passes on each tile that
// this fills. It appends to the bundle in place, if there is room.
func (t Tree) with(entry []byte, filled func(tlog.Tile, []byte)) Tree {
	t.size++
	t.bundle = append(t.bundle, tiles.Bundle([][]byte{entry})...)
	if t.size%tiles.Width == 0 {
		filled(tiles.Full(tiles.Entries, t.fullTiles(tiles.Entries)-1), t.bundle)
		t.bundle = nil
	}
	hash := tlog.RecordHash(entry)
	for level := 0; ; level++ {
		t.hashes[level] = slices.Concat(t.hashes[level], hash[:])
		if t.count(level)%tiles.Width != 0 {
			return t
		}
		filled(tiles.Full(level, t.fullTiles(level)-1), t.hashes[level])
		hash, t.hashes[level] = subtreeHash(t.hashes[level]), nil
	}
}

// subtreeHash returns the root over a power of two of hashes.
func subtreeHash(hashes []byte) tlog.Hash {
	if len(hashes) == tlog.HashSize {
		return tlog.Hash(hashes)
	}
	half := len(hashes) / 2
	return tlog.NodeHash(subtreeHash(hashes[:half]), subtreeHash(hashes[half:]))
}

// leafHashes returns the level 0 tile over a bundle, or nil if it is malformed.
func leafHashes(bundle []byte) (hashes []byte) {
	entries, _ := tiles.SplitBundle(bundle)
	for _, e := range entries {
		hash := tlog.RecordHash(e)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// hashReader reads hashes from tiles, which may be wider than asked for.
func hashReader(read func(tlog.Tile) ([]byte, error)) tlog.HashReaderFunc {
	return func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			tile := tlog.TileForIndex(tiles.Height, index)
			data, err := read(tile)
			if err == nil {
				hashes[i], err = tlog.HashFromTile(tile, data, index)
			}
			if err != nil {
				return nil, err
			}
		}
		return hashes, nil
	}
}

// Marshal encodes the size, the partial hash tiles above level 0, and the
// partial bundle.
func (t Tree) Marshal() []byte {
	var b cryptobyte.Builder
	b.AddUint64(uint64(t.size))
	for _, hashes := range t.hashes[1:] {
		b.AddBytes(hashes)
	}
	b.AddBytes(t.bundle)
	return b.BytesOrPanic()
}

// ParseTree is the inverse of Marshal.
func ParseTree(data []byte) (Tree, error) {
	s := cryptobyte.String(data)
	var size uint64
	ok := s.ReadUint64(&size)
	t := Tree{size: int64(size)}
	width := func(level int) int { return int(t.count(level)%tiles.Width) * tlog.HashSize }
	ok = ok && t.size >= 0 && t.size < 1<<61
	for level := 1; ok && level < levels; level++ {
		ok = s.ReadBytes(&t.hashes[level], width(level))
	}
	t.bundle, t.hashes[0] = s, leafHashes(s)
	if !ok || len(t.hashes[0]) != width(0) || width(0) == 0 && !s.Empty() {
		return Tree{}, errors.New("malformed tree")
	}
	return t, nil
}
