// Package treehead verifies a log's signed tree heads, in the compact binary form that phones fetch.
// It is the part of package checkpoint that a phone links.
package treehead

import (
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// MaxSize bounds a tree, far below where proof arithmetic could overflow.
	MaxSize = 1 << 48
	// MaxSignatures bounds a checkpoint's log signatures, and its cosignatures.
	MaxSignatures = 32
	// MaxTime is the year 36812, which keeps time arithmetic from overflowing.
	MaxTime = 1 << 40
)

// A Tree names one state of a log. The zero Tree is a log not yet seen.
type Tree struct {
	Size uint64    `json:"size"`
	Root tlog.Hash `json:"root"`
}

// Text returns the body of t's checkpoint, which is what gets signed.
func (t Tree) Text(origin string) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", origin, t.Size, t.Root)
}

// Extends reports whether proof shows that old is a prefix of t.
func (t Tree) Extends(old Tree, proof []tlog.Hash) bool {
	if old.Size == 0 {
		return len(proof) == 0
	}
	return t.Size <= MaxSize && old.Size <= t.Size &&
		tlog.CheckTree(proof, int64(t.Size), t.Root, int64(old.Size), old.Root) == nil
}

// Includes reports whether proof shows that leaf is the hash of t's entry at index.
func (t Tree) Includes(index uint64, leaf tlog.Hash, proof []tlog.Hash) bool {
	return t.Size <= MaxSize && index < t.Size &&
		tlog.CheckRecord(proof, int64(t.Size), t.Root, int64(index), leaf) == nil
}

// A Signature is a log's signature over a checkpoint.
type Signature struct {
	KeyID     uint32
	Signature sign.Signature
}

// A Cosignature is a witness's timestamped signature over a checkpoint.
type Cosignature struct {
	KeyID     uint32
	Time      int64 // Unix seconds
	Signature sign.Signature
}

// Cosigned is a tree with signatures, none of them verified.
type Cosigned struct {
	Tree
	Signatures   []Signature
	Cosignatures []Cosignature
}

// SignedBy reports whether c carries a good signature by one of a log's keys.
func (c Cosigned) SignedBy(origin string, keys []LogKey) bool {
	text := c.Text(origin)
	return slices.ContainsFunc(keys, func(k LogKey) bool {
		// A stranger's key may have the same ID, and must be ignored.
		return slices.ContainsFunc(c.Signatures, func(s Signature) bool { return s.KeyID == k.id && k.Verify(text, s.Signature[:]) })
	})
}

// Marshal implements cryptobyte.MarshalingValue with the compact form, which
// has no version of its own: it only appears inside formats that do.
func (c Cosigned) Marshal(b *cryptobyte.Builder) error {
	b.AddUint64(c.Size)
	b.AddBytes(c.Root[:])
	codec.AddList(b, c.Signatures, func(b *cryptobyte.Builder, s Signature) {
		b.AddUint32(s.KeyID)
		b.AddBytes(s.Signature[:])
	})
	codec.AddList(b, c.Cosignatures, func(b *cryptobyte.Builder, s Cosignature) {
		b.AddUint32(s.KeyID)
		b.AddUint64(uint64(s.Time))
		b.AddBytes(s.Signature[:])
	})
	return nil
}

// Read consumes the compact form from s and reports whether it was well formed.
func (c *Cosigned) Read(s *cryptobyte.String) bool {
	signature := func(s *cryptobyte.String, sig *Signature) bool {
		return s.ReadUint32(&sig.KeyID) && s.CopyBytes(sig.Signature[:])
	}
	cosignature := func(s *cryptobyte.String, sig *Cosignature) bool {
		var unix uint64
		ok := s.ReadUint32(&sig.KeyID) && s.ReadUint64(&unix) && unix <= MaxTime && s.CopyBytes(sig.Signature[:])
		sig.Time = int64(unix)
		return ok
	}
	return s.ReadUint64(&c.Size) && c.Size <= MaxSize && s.CopyBytes(c.Root[:]) &&
		codec.ReadList(s, &c.Signatures, signature) && len(c.Signatures) <= MaxSignatures &&
		codec.ReadList(s, &c.Cosignatures, cosignature) && len(c.Cosignatures) <= MaxSignatures
}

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

// Note returns c as a C2SP note. The compact form holds no names, so only
// signatures by the given keys appear.
func (c Cosigned) Note(origin string, logKeys []LogKey, witnesses []WitnessKey) []byte {
	b := append(c.Text(origin), '\n')
	for _, s := range c.Signatures {
		if i := slices.IndexFunc(logKeys, func(k LogKey) bool { return k.id == s.KeyID }); i >= 0 {
			b = append(b, logKeys[i].Line(s)...)
		}
	}
	for _, s := range c.Cosignatures {
		if i := slices.IndexFunc(witnesses, func(k WitnessKey) bool { return k.id == s.KeyID }); i >= 0 {
			b = append(b, witnesses[i].Line(s)...)
		}
	}
	return b
}
