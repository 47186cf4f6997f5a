package layout

import (
	"crypto/sha256"
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A part is a stretch of a question's content, such as a photo, that travels to the
// node ahead of the envelope, under a fresh key. Nobody can open it until an envelope
// brings that key, so it may leave before the node has been verified.

// MaxPart bounds a part's content. Nobody has paid for a part when it arrives.
const MaxPart = 8 << 20

// ErrPartTooLarge refuses a part of more than MaxPart bytes.
var ErrPartTooLarge = problem.New(problem.TooLarge, "a part may have at most %d MiB", MaxPart>>20)

// A PartID is the SHA-256 of a part's sealed chunks.
type PartID [sha256.Size]byte

// A PartHeader precedes a part's sealed chunks.
type PartHeader struct {
	Seat nodeid.Seat
	ID   PartID
	// Size is that of the sealed chunks.
	Size int
}

// Append appends the encoding of h.
func (h PartHeader) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, byte(V2), byte(KindPart)), uint32(h.Seat))
	return binary.BigEndian.AppendUint32(append(dst, h.ID[:]...), uint32(h.Size))
}

// A PartKey opens a part, and says where it belongs. It travels only inside an envelope.
type PartKey struct {
	Key Secret
	ID  PartID
	// At is how much of the envelope's own content precedes the part.
	At uint32
}

func (k PartKey) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(append(append(dst, k.Key[:]...), k.ID[:]...), k.At)
}

// SealPart returns the sealed chunks of content, and their new key.
func SealPart(content []byte) (PartKey, []byte, error) {
	if len(content) > MaxPart {
		return PartKey{}, nil, ErrPartTooLarge
	}
	key := NewSecret()
	sealed := AppendPadded(nil, PartCipher(key), PartRoom(len(content)), true, content)
	return PartKey{Key: key, ID: sha256.Sum256(sealed)}, sealed, nil
}

// PartCipher returns the cipher of the chunks that a part's key opens.
func PartCipher(key Secret) *chunk.Counter {
	cipher, _ := exportCipher(&key, "part") // A Secret exports keys of the right sizes.
	return cipher
}
