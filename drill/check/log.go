package check

import (
	"crypto/sha256"
	"iter"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/drill/record"
)

// A merkleLog is the log as rebuilt from its entries alone.
type merkleLog struct {
	prefixes  []record.Checkpoint // of size 1, 2, …
	manifests []*manifest         // by index; nil for any other entry
	releases  map[digest][]uint64 // the indexes at which each measurement was logged
	subtrees  []digest            // the complete ones, largest first
	// sequels holds the manifests that an attack has staged as though they had been logged.
	sequels map[record.Checkpoint]*manifest
}

func (l *merkleLog) size() uint64 { return uint64(len(l.prefixes)) }

// append hashes as in RFC 6962, section 2.1.
func (l *merkleLog) append(entry []byte) {
	index := l.size()
	parent := func(left, right digest) digest { return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:])) }
	hash := sha256.Sum256(slices.Concat([]byte{0}, entry))
	for n := index; n&1 == 1; n >>= 1 {
		last := len(l.subtrees) - 1
		hash, l.subtrees = parent(l.subtrees[last], hash), l.subtrees[:last]
	}
	root := hash
	for _, left := range slices.Backward(l.subtrees) {
		root = parent(left, root)
	}
	l.subtrees = append(l.subtrees, hash)
	l.prefixes = append(l.prefixes, record.Checkpoint{Size: index + 1, Root: root})

	l.manifests = append(l.manifests, readManifest(entry))
	if m, ok := readRelease(entry); ok {
		if l.releases == nil {
			l.releases = map[digest][]uint64{}
		}
		l.releases[m] = append(l.releases[m], index)
	}
}

func (l *merkleLog) has(c record.Checkpoint) bool {
	return l.sequels[c] != nil || c.Size >= 1 && c.Size <= l.size() && l.prefixes[c.Size-1] == c
}

// manifest returns the last entry under c, if c is of this log and that entry is a manifest.
func (l *merkleLog) manifest(c record.Checkpoint) *manifest {
	if staged := l.sequels[c]; staged != nil || !l.has(c) {
		return staged
	}
	return l.manifests[c.Size-1]
}

// since yields the manifests under checkpoints of at least a size, the real log's first and newest first.
func (l *merkleLog) since(size uint64) iter.Seq[*manifest] {
	return func(yield func(*manifest) bool) {
		for _, m := range slices.Backward(l.manifests[min(size-1, l.size()):]) {
			if m != nil && !yield(m) {
				return
			}
		}
		for c, m := range l.sequels {
			if c.Size >= size && m != nil && !yield(m) {
				return
			}
		}
	}
}

// logged reports whether a release entry with the measurement is among the first size entries.
func (l *merkleLog) logged(measurement digest, size uint64) bool {
	at := l.releases[measurement]
	return len(at) > 0 && at[0] < size
}

// The kinds of entry.
const kindManifest, kindRelease = 1, 2

func entryBody(entry []byte, kind byte) (cryptobyte.String, bool) {
	const version = 1
	if len(entry) < 2 || entry[0] != version || entry[1] != kind {
		return nil, false
	}
	return entry[2:], true
}

func readRelease(entry []byte) (measurement digest, ok bool) {
	var binary []byte
	var config cryptobyte.String
	s, ok := entryBody(entry, kindRelease)
	if !ok || !s.ReadBytes(&binary, sha256.Size) || !s.ReadUint16LengthPrefixed(&config) {
		return digest{}, false
	}
	return sha256.Sum256(slices.Concat([]byte("blindlot measurement v1\n"), binary, config)), true
}
