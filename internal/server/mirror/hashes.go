package mirror

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	// A mirror holds the hashes of the last recentEntries, and so serves phones that have asked since
	// then from memory. Older tiles come from a relay's disk, or else from the log, and some are kept.
	recentEntries = 1 << 16
	maxTiles      = recentEntries/tiles.Width + 64 // of 16 KiB each
)

// An edge is the partial tile at each level of a tree. That gives the tree's root, and the hash
// of every full tile. A tile is held as the small tree that it spans.
type edge struct {
	checkpoint.Tree
	partial []tiles.Hashes // by level
}

// A source gives a tile's bytes, which need not be the right ones.
type source func(tlog.Tile) ([]byte, error)

func readTile(from source, t tlog.Tile) (tiles.Hashes, error) {
	data, err := from(t)
	if err != nil {
		return tiles.Hashes{}, err
	}
	hashes, err := tiles.ParseHashes(t, data)
	return tiles.Hashes{}.Append(hashes...), err
}

func tileData(h tiles.Hashes, width int) (data []byte) {
	for i := range uint64(width) {
		leaf := h.Leaf(i)
		data = append(data, leaf[:]...)
	}
	return data
}

// partialTile returns the last tile of a level, whose width is zero if all are full.
func partialTile(level int, size uint64) tlog.Tile {
	count := size >> (level * tiles.Height)
	return tlog.Tile{H: tiles.Height, L: level, N: int64(count / tiles.Width), W: int(count % tiles.Width)}
}

// readEdge returns the edge of a tree. It reads only the tiles in which that differs from old.
func readEdge(from source, tree checkpoint.Tree, old edge) (edge, error) {
	e := edge{tree, make([]tiles.Hashes, (bits.Len64(tree.Size)+tiles.Height-1)/tiles.Height)}
	for level := range e.partial {
		var err error
		switch t := partialTile(level, tree.Size); {
		case t.W == 0:
		case t == partialTile(level, old.Size):
			e.partial[level] = old.partial[level]
		default:
			e.partial[level], err = readTile(from, t)
		}
		if err != nil {
			return edge{}, err
		}
	}
	root, err := tlog.TreeHash(int64(tree.Size), reader{edge: e}) // which needs no full tile
	if err != nil || root != tree.Root {
		return edge{}, fmt.Errorf("the tiles do not match checkpoint %d", tree.Size)
	}
	return e, nil
}

// A tileCache holds full tiles by their hash, so that those of a false tree mislead nobody.
type tileCache struct {
	mu    sync.RWMutex
	tiles map[tlog.Hash]heldTile
}

type heldTile struct {
	tlog.Tile
	hashes tiles.Hashes
}

// recent reports whether a full tile covers any of the last entries of a tree.
func recent(t tlog.Tile, size uint64) bool {
	return uint64(t.N+1)<<((t.L+1)*tiles.Height)+recentEntries > size
}

func (c *tileCache) get(hash tlog.Hash) (tiles.Hashes, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	held, ok := c.tiles[hash]
	return held.hashes, ok
}

func (c *tileCache) all() []heldTile {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Values(c.tiles))
}

func (c *tileCache) put(hash tlog.Hash, t heldTile, size uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, anyTile := range []bool{false, true} {
		for victim, held := range c.tiles { // in no set order
			if len(c.tiles) < maxTiles {
				break
			}
			if anyTile || !recent(held.Tile, size) {
				delete(c.tiles, victim)
			}
		}
	}
	c.tiles[hash] = t
}

// A reader is a tlog.HashReader for the tree of an edge. It checks each full tile that it fetches.
type reader struct {
	edge
	cache *tileCache
	fetch func(t tlog.Tile, sound func(data []byte) bool) ([]byte, error)
}

// tile returns the n-th tile of a level, which must exist, at its greatest width.
func (r reader) tile(level int, n int64) (tiles.Hashes, error) {
	if n == partialTile(level, r.Size).N {
		return r.partial[level], nil
	}
	parent, err := r.tile(level+1, n/tiles.Width)
	if err != nil {
		return tiles.Hashes{}, err
	}
	t, want := tiles.Full(level, n), parent.Leaf(uint64(n%tiles.Width))
	if hashes, ok := r.cache.get(want); ok {
		return hashes, nil
	}
	// A fetch may outlast its caller's patience, so the check itself keeps a sound tile.
	parse := func(data []byte) (tiles.Hashes, bool) {
		hashes, err := readTile(func(tlog.Tile) ([]byte, error) { return data, nil }, t)
		sound := err == nil && hashes.Tree(tiles.Width).Root == want
		if sound {
			r.cache.put(want, heldTile{t, hashes}, r.Size)
		}
		return hashes, sound
	}
	data, err := r.fetch(t, func(data []byte) bool { _, sound := parse(data); return sound })
	if err != nil {
		return tiles.Hashes{}, err
	}
	hashes, sound := parse(data)
	if !sound {
		return tiles.Hashes{}, fmt.Errorf("%s does not match checkpoint %d", tiles.Path(t), r.Size)
	}
	return hashes, nil
}

// ReadHashes implements tlog.HashReader.
func (r reader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	out := make([]tlog.Hash, 0, len(indexes))
	for _, index := range indexes {
		height, n := tlog.SplitStoredHashIndex(index)
		within := height % tiles.Height
		inTile := int64(tiles.Width >> within)
		tile, err := r.tile(height/tiles.Height, n/inTile)
		if err != nil {
			return nil, err
		}
		hash, err := tile.ReadHashes([]int64{tlog.StoredHashIndex(within, n%inTile)})
		if err != nil {
			return nil, err
		}
		out = append(out, hash...)
	}
	return out, nil
}

// holdRecent brings into the cache the recent full tiles from an entry on.
func (r reader) holdRecent(ctx context.Context, from uint64) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(tiles.Parallel)
	for n := max(from, max(r.Size, recentEntries)-recentEntries) / tiles.Width; n < r.Size/tiles.Width && ctx.Err() == nil; n++ {
		g.Go(func() error {
			_, err := r.tile(0, int64(n))
			return err
		})
	}
	return g.Wait()
}

// from returns a reader that takes the tiles that it lacks from one source.
func (m *Mirror) from(e edge, s source) reader {
	return reader{e, &m.tiles, func(t tlog.Tile, _ func([]byte) bool) ([]byte, error) { return s(t) }}
}
