package layout

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A chunk's plaintext is its content's length in two bytes, the content, and
// zeros. Its room is the content and the zeros together.
const (
	// ChunkRoom is the most content that one chunk holds.
	ChunkRoom = chunk.Size

	// LengthSize is that of the content's length.
	LengthSize = 2
	// FailureFlag is set in the length of a chunk that holds a problem's code.
	FailureFlag = 0x8000

	// MinRequestRoom is a request's smallest bucket.
	MinRequestRoom = 1 << 10
	// MaxDoubling is the size up to which buckets double. Then they come four to a doubling.
	MaxDoubling = 8 << 10
)

// Step returns the distance between the buckets around n.
func Step(n int) int {
	power := 1 << bits.Len(uint(max(n, 1)-1))
	if power <= MaxDoubling {
		return power
	}
	return power / 8
}

// RoundUp returns the least multiple of step that holds n.
func RoundUp(n, step int) int { return (n + step - 1) / step * step }

// Bucket returns the room that n bytes are padded to.
func Bucket(n, least int) int { return max(RoundUp(n, Step(n)), least) }

// RequestRoom is a request's bucket. The last one ends where requests do.
func RequestRoom(n int) int { return min(Bucket(n, MinRequestRoom), MaxMessage) }

// PaddedSize returns the size of the chunks that end a message with this much room.
func PaddedSize(room int) int {
	const fullPrefix, lastPrefix = 4, 1
	full := (room - 1) / ChunkRoom
	return room + (full+1)*(LengthSize+chunk.TagSize) + full*fullPrefix + lastPrefix
}

// PartRoom is a part's bucket. The phone's uplink pays for every byte of a photo, so
// these come sixteen to a doubling.
func PartRoom(n int) int { return max(RoundUp(n, max(Step(n)/4, 1)), MinRequestRoom) }

// AppendRequestChunks seals an envelope's whole plaintext, which is given in pieces.
func AppendRequestChunks(dst []byte, c *chunk.Counter, pieces ...[]byte) ([]byte, error) {
	total := 0
	for _, piece := range pieces {
		total += len(piece)
	}
	if total > MaxMessage {
		return dst, ErrTooLarge
	}
	return AppendPadded(dst, c, RequestRoom(total), true, slices.Clone(pieces)...), nil
}

// AppendPadded seals the pieces of content into chunks whose sizes depend on room alone.
// It uses up the slice of pieces.
func AppendPadded(dst []byte, c *chunk.Counter, room int, end bool, content ...[]byte) []byte {
	dst = slices.Grow(dst, PaddedSize(room)+4)
	for room > 0 {
		size := min(room, ChunkRoom)
		last := end && size == room
		dst = chunk.AppendLength(dst, LengthSize+size, last)
		start := len(dst)
		dst = append(dst, 0, 0)
		filled := 0
		for i, piece := range content {
			n := min(len(piece), size-filled)
			dst = append(dst, piece[:n]...)
			content[i] = piece[n:]
			filled += n
		}
		binary.BigEndian.PutUint16(dst[start:], uint16(filled))
		dst = append(dst, zeros[:size-filled]...)
		dst = c.Seal(dst[:start], dst[start:], chunk.AAD(last))
		room -= size
	}
	return dst
}

var errPadding = problem.New(problem.Malformed, "a sealed chunk's padding is wrong")

// Unpad checks a chunk's padding, moves its content to the start and returns the content's length.
func Unpad(plaintext []byte) (int, error) {
	if len(plaintext) < LengthSize {
		return 0, errPadding
	}
	n, room := int(binary.BigEndian.Uint16(plaintext)), plaintext[LengthSize:]
	if n > len(room) || len(room) > ChunkRoom || string(room[n:]) != string(zeros[:len(room)-n]) {
		return 0, errPadding
	}
	return copy(plaintext, room[:n]), nil
}

// UnpadAnswer is Unpad for an answer of version 2. It also reports whether the content is
// the code of a failure.
func UnpadAnswer(plaintext []byte) (n int, failure bool, err error) {
	if len(plaintext) > 0 && plaintext[0]&(FailureFlag>>8) != 0 {
		plaintext[0] &^= FailureFlag >> 8
		failure = true
	}
	n, err = Unpad(plaintext)
	return n, failure, err
}

var zeros [ChunkRoom]byte
