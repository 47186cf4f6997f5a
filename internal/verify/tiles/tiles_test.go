package tiles_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/tiles"
)

func hashesOf(n int) (h tiles.Hashes) {
	for i := range n {
		h = h.Append(tlog.RecordHash(fmt.Append(nil, i)))
	}
	return h
}

func TestHashesAgreeWithTlog(t *testing.T) {
	h := hashesOf(1000)
	for n := range int64(1000) {
		want, err := tlog.StoredHashes(n, fmt.Append(nil, n), h)
		for i := range want {
			if got, _ := h.ReadHashes([]int64{tlog.StoredHashIndex(0, n) + int64(i)}); got[0] != want[i] {
				t.Fatalf("entry %d, level %d", n, i)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestPathsOfTheSpecification(t *testing.T) {
	for path, want := range map[string]tlog.Tile{
		"tile/0/x001/x234/067":  {H: 8, L: 0, N: 1234067, W: 256},
		"tile/2/005.p/17":       {H: 8, L: 2, N: 5, W: 17},
		"tile/entries/000.p/1":  {H: 8, L: tiles.Entries, N: 0, W: 1},
		"tile/data/000":         {},
		"tile/0/000.p/256":      {},
		"tile/00/000":           {},
		"tile/0/../../etc/file": {},
	} {
		if got, err := tiles.ParsePath(path); got != want || (err != nil) != (want == tlog.Tile{}) {
			t.Errorf("%s: %+v, %v", path, got, err)
		}
	}
}

func TestALeafFileIsCheckedAgainstItsTree(t *testing.T) {
	path, h := filepath.Join(t.TempDir(), "leaves"), hashesOf(300)
	tiles.SaveLeaves(path, h.Clone(100), 0)
	if _, err := tiles.LoadLeaves(path, h.Tree(300)); err == nil {
		t.Error("a short file was read")
	}
	tiles.SaveLeaves(path, h, 100)
	if got, err := tiles.LoadLeaves(path, h.Tree(250)); err != nil || got.Size() != 250 {
		t.Error(got.Size(), err)
	}
	data, _ := os.ReadFile(path)
	data[999] ^= 1
	os.WriteFile(path, data, 0o600)
	if _, err := tiles.LoadLeaves(path, h.Tree(300)); err == nil {
		t.Error("a damaged file was read")
	}
}

func FuzzParsePath(f *testing.F) {
	h := hashesOf(600)
	f.Add("tile/0/002.p/88")
	f.Add("tile/1/x001/000")
	f.Fuzz(func(t *testing.T, path string) {
		if tile, err := tiles.ParsePath(path); err == nil && tile.L != tiles.Entries && tiles.Exists(tile, h.Size()) {
			if _, err := tlog.ReadTileData(tile, h); err != nil {
				t.Fatalf("%s exists and cannot be read: %v", path, err)
			}
		}
	})
}

func FuzzParseBundle(f *testing.F) {
	f.Add(tiles.Bundle([][]byte{{1}, nil, {2, 3}}), uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, last uint8) {
		if entries, err := tiles.ParseBundle(tiles.At(tiles.Entries, 0, uint64(last)+1), data); err == nil && !bytes.Equal(tiles.Bundle(entries), data) {
			t.Fatal("two encodings of one bundle")
		}
	})
}
