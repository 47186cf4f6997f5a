package tiles

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// Height is how many levels of the tree a tile spans.
	Height = 8
	// Width is how many hashes or entries a full tile holds.
	Width = 1 << Height
	// Entries is the level of entry bundles.
	Entries = -1
	// MaxBundleSize bounds an entry bundle.
	MaxBundleSize = Width * (2 + 1<<16 - 1)
)

// At returns the tile of leaf hashes (level 0) or of Entries that holds index,
// in a log of that size.
func At(level int, index, size uint64) tlog.Tile {
	n := index / Width
	return tlog.Tile{H: Height, L: level, N: int64(n), W: int(min(size-n*Width, Width))}
}

// Full returns the n-th full tile of a level.
func Full(level int, n int64) tlog.Tile { return tlog.Tile{H: Height, L: level, N: n, W: Width} }

// Path returns t's place under a log's URL, such as "tile/0/x001/234.p/5".
func Path(t tlog.Tile) string {
	return "tile/" + strings.Replace(strings.TrimPrefix(t.Path(), "tile/8/"), "data/", "entries/", 1)
}

// ParsePath is the inverse of Path.
func ParsePath(path string) (tlog.Tile, error) {
	t, err := tlog.ParseTilePath("tile/8/" + strings.Replace(strings.TrimPrefix(path, "tile/"), "entries/", "data/", 1))
	if err != nil || Path(t) != path {
		return tlog.Tile{}, errors.New("not the path of a tile")
	}
	return t, nil
}

// Exists reports whether a log of that size has all of t.
func Exists(t tlog.Tile, size uint64) bool {
	level := max(t.L, 0)
	if level >= 64/Height {
		return false
	}
	have := size >> (level * Height)
	return uint64(t.N) <= have/Width && uint64(t.N)*Width+uint64(t.W) <= have
}

// ParseHashes splits a tile of hashes.
func ParseHashes(t tlog.Tile, data []byte) ([]tlog.Hash, error) {
	if len(data) != t.W*tlog.HashSize {
		return nil, fmt.Errorf("%s has %d bytes, want %d", Path(t), len(data), t.W*tlog.HashSize)
	}
	hashes := make([]tlog.Hash, t.W)
	for i := range hashes {
		hashes[i] = tlog.Hash(data[i*tlog.HashSize:])
	}
	return hashes, nil
}

// ParseBundle splits an entry bundle. The entries alias data.
func ParseBundle(t tlog.Tile, data []byte) ([][]byte, error) {
	entries, err := SplitBundle(data)
	if err != nil || len(entries) != t.W {
		return nil, fmt.Errorf("%s does not hold %d entries", Path(t), t.W)
	}
	return entries, nil
}

// SplitBundle is ParseBundle for a bundle of any width.
func SplitBundle(data []byte) (entries [][]byte, err error) {
	for s := cryptobyte.String(data); !s.Empty(); {
		var entry []byte
		if len(entries) == Width || !codec.ReadBytes(&s, &entry) {
			return nil, errors.New("malformed entry bundle")
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Bundle joins entries, each under 64 KiB, into an entry bundle.
func Bundle(entries [][]byte) []byte {
	var b []byte
	for _, e := range entries {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(e))), e...)
	}
	return b
}
