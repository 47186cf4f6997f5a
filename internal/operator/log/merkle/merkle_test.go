package merkle

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/tiles"
)

// newStore returns a store whose peers offer junk, and then what source holds.
func newStore(t *testing.T, source *Store) *Store {
	return &Store{Dir: t.TempDir(), Repaired: func(tlog.Tile, error) {}, Copies: func(_ context.Context, tile tlog.Tile) iter.Seq[[]byte] {
		copies := [][]byte{nil, make([]byte, tiles.Width*tlog.HashSize)}
		if source != nil {
			data, _ := source.Unchecked(tile)
			copies = append(copies, data)
		}
		return slices.Values(copies)
	}}
}

func entry(i int64) []byte { return fmt.Append(nil, "entry ", i) }

// The reference is x/mod's own storage of every hash, past a full level 1 tile.
func TestTreesAgreeWithTlog(t *testing.T) {
	var stored []tlog.Hash
	reference := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	store, tree, ctx := newStore(t, nil), Tree{}, t.Context()
	for _, size := range []int64{1, 2, 255, 256, 257, 1000, 65535, 65536, 66000} {
		var entries [][]byte
		for i := tree.Size(); i < size; i++ {
			hashes, _ := tlog.StoredHashes(i, entry(i), reference)
			stored, entries = append(stored, hashes...), append(entries, entry(i))
		}
		old := tree
		grown, err := store.Append(old, entries)
		if err == nil {
			tree, err = ParseTree(grown.Marshal())
		}
		if want, _ := tlog.TreeHash(size, reference); err != nil || tree.Root() != want {
			t.Fatalf("size %d: a wrong root, or %v", size, err)
		}
		if proof, err := store.ProveTree(ctx, tree, old.Size()); err != nil || old.Size() > 0 && !tree.Head().Extends(old.Head(), proof) {
			t.Errorf("size %d: a wrong proof, or %v", size, err)
		}
		for _, tile := range tlog.NewTiles(tiles.Height, old.Size(), size) {
			want, _ := tlog.ReadTileData(tile, reference)
			if got, err := store.Tile(ctx, tree, tile); err != nil || !bytes.Equal(got, want) {
				t.Errorf("size %d: a wrong %s, or %v", size, tiles.Path(tile), err)
			}
		}
	}

	// One read repairs its whole path to the edge, and only with sound copies.
	empty := newStore(t, store)
	if got, err := empty.Entry(ctx, tree, 300); err != nil || !bytes.Equal(got, entry(300)) {
		t.Errorf("from a peer: %q, %v", got, err)
	}
	if _, err := empty.Unchecked(tiles.Full(1, 0)); err != nil {
		t.Error(err)
	}
	misplaced, _ := store.Unchecked(tiles.Full(tiles.Entries, 2))
	os.WriteFile(store.path(tiles.Full(tiles.Entries, 1)), misplaced, 0o600)
	if _, err := store.Entry(ctx, tree, 300); !errors.Is(err, ErrDamaged) {
		t.Errorf("from a misplaced file: %v", err)
	}
}

func FuzzParseTree(f *testing.F) {
	f.Add(Tree{}.with([]byte("a"), nil).Marshal())
	f.Add(append([]byte{0, 0, 0, 0, 1, 0, 0, 0}, make([]byte, tlog.HashSize)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		tree, err := ParseTree(data)
		if err != nil {
			return
		}
		rooted := tree.Root() != tlog.Hash{}
		if size := tree.Size(); size > 0 && size%tiles.Width == 0 && len(data) == 8+tlog.HashSize {
			rooted = tree.Root() == tlog.Hash(data[8:]) // it stores one hash, which may be any
		}
		if !bytes.Equal(tree.Marshal(), data) || !rooted {
			t.Errorf("a tree of %d entries has two encodings, or no root", tree.Size())
		}
	})
}
