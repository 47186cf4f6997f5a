package checkpoint

import (
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// Contradicts reports whether t and old cannot both be states of one log.
//
// A consistency proof that merely fails shows nothing, since anyone can damage
// one. But a proof that leads to t's root also gives the root of t's first
// old.Size entries, and if that is not old's root the log has forked. When
// old.Size is a power of two, proofs leave that root out, and show no fork.
func (t Tree) Contradicts(old Tree, proof []tlog.Hash) bool {
	if old.Size == 0 || old.Size > t.Size {
		return false
	}
	if old.Size == t.Size {
		return old.Root != t.Root
	}
	prefix, ok := prefixRoot(proof, t.Size, old.Size)
	return ok && prefix != old.Root && t.Extends(Tree{old.Size, prefix}, proof)
}

// prefixRoot returns the root that a consistency proof claims for the first n
// of size entries (RFC 9162, section 2.1.4.1).
func prefixRoot(proof []tlog.Hash, size, n uint64) (tlog.Hash, bool) {
	if len(proof) == 0 {
		return tlog.Hash{}, false
	}
	last, rest := proof[len(proof)-1], proof[:len(proof)-1]
	if n == size {
		return last, true
	}
	left := uint64(1) << (bits.Len64(size-1) - 1)
	if n <= left {
		return prefixRoot(rest, left, n)
	}
	right, ok := prefixRoot(rest, size-left, n-left)
	return tlog.NodeHash(last, right), ok
}
