// Package tiles reads and serves a Merkle log in the layout of C2SP tlog-tiles,
// and keeps a log's hashes in memory, from which any proof takes microseconds.
package tiles

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// Hashes holds every stored hash of a log, at 64 bytes an entry. The zero value
// is an empty log. It is a tlog.HashReader.
//
// Like a slice, a value may be read while Append extends it into another, but
// two logs may grow from one value only after Clone.
type Hashes struct {
	size   uint64
	stored []tlog.Hash
}

// Size returns the number of entries.
func (h Hashes) Size() uint64 { return h.size }

// Append returns h with more leaf hashes.
func (h Hashes) Append(leaves ...tlog.Hash) Hashes {
	for _, hash := range leaves {
		h.stored = append(h.stored, hash)
		// Each trailing one bit of the index completes a subtree.
		for level, n := 0, int64(h.size); n&1 == 1; level, n = level+1, n>>1 {
			hash = tlog.NodeHash(h.stored[tlog.StoredHashIndex(level, n-1)], hash)
			h.stored = append(h.stored, hash)
		}
		h.size++
	}
	return h
}

// Clone returns a copy of the first size entries that can grow on its own.
func (h Hashes) Clone(size uint64) Hashes {
	n := tlog.StoredHashCount(int64(size))
	return Hashes{size, h.stored[:n:n]}
}

// Leaf returns the hash of the entry at index, which must be below Size.
func (h Hashes) Leaf(index uint64) tlog.Hash { return h.stored[tlog.StoredHashIndex(0, int64(index))] }

// Tree returns the tree of the first size entries, which must be at most Size.
func (h Hashes) Tree(size uint64) checkpoint.Tree {
	root, err := tlog.TreeHash(int64(size), h)
	if err != nil {
		panic(err)
	}
	return checkpoint.Tree{Size: size, Root: root}
}

// ReadHashes implements tlog.HashReader.
func (h Hashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	out := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if index < 0 || index >= int64(len(h.stored)) {
			return nil, fmt.Errorf("hash %d is beyond a log of %d entries", index, h.size)
		}
		out[i] = h.stored[index]
	}
	return out, nil
}
