// Package parcel is one bundle of the log's entries, with the proof that it lies under a checkpoint.
//
// The log leaves parcels with its witnesses before they cosign, and fetches them back if its replicas
// lose the entries. The format is in docs/protocol/log.md.
package parcel

import (
	"errors"
	"io"
	"math/bits"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	version  = 1
	maxProof = 64

	// MaxLabelSize bounds all that comes before the bundle.
	MaxLabelSize = 1 + 4 + checkpoint.MaxNoteSize + 8 + 1 + maxProof*tlog.HashSize
	// MaxSize bounds a whole parcel.
	MaxSize = MaxLabelSize + tiles.MaxBundleSize

	// Kept is how many of the newest bundles a witness keeps.
	Kept = 256
	// Wanted is how many of those it asks for if it lacks them.
	Wanted = 16

	// WantsHeader in a witness's reply gives the index of a bundle that it lacks.
	// Other software leaves it out, and is sent no parcel.
	WantsHeader = "Blindlot-Wants"
	// WantsNone is that header's value if the witness lacks none.
	WantsNone = "none"
)

// slowestLink is the rate, in bytes a second, down to which a link carries parcels.
const slowestLink = 8 << 10

// TravelTime is how long so many bytes of a parcel may be under way.
func TravelTime(bytes int) time.Duration { return time.Duration(bytes) * time.Second / slowestLink }

// Paced returns r, and tells after each read how much TravelTime its bytes have earned so far.
func Paced(r io.Reader, earned func(time.Duration)) io.Reader {
	return io.TeeReader(r, &odometer{earned: earned})
}

type odometer struct {
	bytes  int
	earned func(time.Duration)
}

func (o *odometer) Write(p []byte) (int, error) {
	o.bytes += len(p)
	o.earned(TravelTime(o.bytes))
	return len(p), nil
}

// A Parcel is a bundle at the greatest width that it has under a checkpoint.
type Parcel struct {
	Note  []byte // the checkpoint, whose signatures this package does not check
	Index uint64 // of the bundle
	// Proof is the inclusion proof of the bundle's first entry.
	Proof  []tlog.Hash
	Bundle []byte

	Checkpoint *checkpoint.Note // Note, parsed
}

// Count returns the number of bundles in a log of that size.
func Count(size uint64) uint64 { return size/tiles.Width + min(size%tiles.Width, 1) }

// Tile returns the bundle that a parcel holds in a log of that size.
func Tile(index, size uint64) tlog.Tile { return tiles.At(tiles.Entries, index*tiles.Width, size) }

// Marshal encodes p.
func (p Parcel) Marshal() []byte {
	b := cryptobyte.NewBuilder([]byte{version})
	codec.AddBlob(b, p.Note)
	b.AddUint64(p.Index)
	b.AddUint8(uint8(len(p.Proof)))
	for _, h := range p.Proof {
		b.AddBytes(h[:])
	}
	b.AddBytes(p.Bundle)
	return b.BytesOrPanic()
}

// Parse is the inverse of Marshal. It does not look at the bundle, so the first MaxLabelSize bytes of a parcel parse too.
func Parse(s cryptobyte.String) (p Parcel, err error) {
	var v, hashes uint8
	ok := s.ReadUint8(&v) && v == version && codec.ReadBlob(&s, &p.Note) && s.ReadUint64(&p.Index) && s.ReadUint8(&hashes) && hashes <= maxProof
	p.Proof = make([]tlog.Hash, hashes)
	for i := range p.Proof {
		ok = ok && s.CopyBytes(p.Proof[i][:])
	}
	if !ok {
		return Parcel{}, errors.New("not a parcel of a known version")
	}
	if p.Checkpoint, err = checkpoint.ParseNote(p.Note); err != nil {
		return Parcel{}, err
	}
	if p.Index >= Count(p.Checkpoint.Size) {
		return Parcel{}, errors.New("the bundle lies beyond the checkpoint")
	}
	p.Bundle = s
	return p, nil
}

// Entries returns the entries of a parsed parcel, if they are the checkpoint's.
func (p Parcel) Entries() ([][]byte, error) {
	entries, err := tiles.ParseBundle(Tile(p.Index, p.Checkpoint.Size), p.Bundle)
	if err != nil {
		return nil, err
	}
	leaves := make([]tlog.Hash, len(entries))
	for i, e := range entries {
		leaves[i] = tlog.RecordHash(e)
	}
	// Each bundle is a subtree, so the root is also that of a tree with one leaf for each bundle. The
	// proof in that tree is what remains of the first entry's, without the steps inside the bundle.
	subtree := tiles.Hashes{}.Append(leaves...).Tree(uint64(len(leaves)))
	bundles := checkpoint.Tree{Size: Count(p.Checkpoint.Size), Root: p.Checkpoint.Root}
	inside := min(bits.Len(uint(len(leaves)-1)), len(p.Proof))
	if !bundles.Includes(p.Index, subtree.Root, p.Proof[inside:]) {
		return nil, errors.New("the bundle is not the checkpoint's")
	}
	return entries, nil
}
