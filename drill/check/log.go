package check

import (
	"crypto/sha256"
	"math/bits"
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
	return c.Size >= 1 && c.Size <= l.size() && l.prefixes[c.Size-1] == c
}

// manifest returns the last entry under c, if c is of this log and that entry is a manifest.
func (l *merkleLog) manifest(c record.Checkpoint) *manifest {
	if !l.has(c) {
		return nil
	}
	return l.manifests[c.Size-1]
}

// logged reports whether a release entry with the measurement is among the first size entries.
func (l *merkleLog) logged(measurement digest, size uint64) bool {
	at := l.releases[measurement]
	return len(at) > 0 && at[0] < size
}

// The kinds of entry, and the states of a seat.
const (
	kindManifest, kindRelease = 1, 2

	out, live, draining = 0, 1, 2
)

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

// A manifest holds only what the promises need: each seat's state and release.
type manifest struct {
	seats, live int
	palette     []assignment
	packed      []byte
}

type assignment struct {
	state   uint8
	release digest
}

func readManifest(entry []byte) *manifest {
	var (
		count, colours uint8
		seats          uint32
		releases       []byte
	)
	s, ok := entryBody(entry, kindManifest)
	if !ok || !s.ReadUint8(&count) || !s.ReadBytes(&releases, int(count)*sha256.Size) || !s.ReadUint32(&seats) || !s.ReadUint8(&colours) {
		return nil
	}
	const maxSeats = 100_000
	m := &manifest{seats: int(min(seats, maxSeats)), palette: make([]assignment, colours)}
	for i := range m.palette {
		var release uint8
		a := &m.palette[i]
		if !s.ReadUint8(&a.state) || !s.ReadUint8(&release) || a.state > draining || a.state != out && release >= count {
			return nil
		}
		if a.state != out {
			a.release = digest(releases[int(release)*sha256.Size:])
		}
	}
	if !s.ReadBytes(&m.packed, (m.seats*m.width()+7)/8) {
		return nil
	}
	for seat := range m.seats {
		if m.seat(uint32(seat)).state == live {
			m.live++
		}
	}
	return m
}

// width is the number of bits in an index into the palette.
func (m *manifest) width() int { return bits.Len(uint(max(len(m.palette), 1) - 1)) }

// seat has any seat that the manifest does not describe as out.
func (m *manifest) seat(seat uint32) assignment {
	if int(seat) >= m.seats {
		return assignment{}
	}
	colour, width := 0, m.width()
	for bit := int(seat) * width; bit < int(seat+1)*width; bit++ {
		colour = colour<<1 | int(m.packed[bit/8]>>(7-bit%8)&1)
	}
	if colour >= len(m.palette) {
		return assignment{}
	}
	return m.palette[colour]
}
