package envelope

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

	lengthSize = 2
	// failureFlag is set in the length of a chunk that holds a problem's code.
	failureFlag = 0x8000

	minRequestRoom = 1 << 10
	minFlushRoom   = 256
	// An answer's flushes never shrink, up to this size, so that their sizes do
	// not trace the lengths of its words.
	maxStickyRoom = 4 << 10
	// Buckets double up to this size, and then come four to a doubling.
	maxDoubling = 8 << 10
	// maxTailStep bounds the padding that a node writes at an answer's end.
	maxTailStep = 256 << 10
)

// step returns the distance between the buckets around n.
func step(n int) int {
	power := 1 << bits.Len(uint(max(n, 1)-1))
	if power <= maxDoubling {
		return power
	}
	return power / 8
}

func roundUp(n, step int) int { return (n + step - 1) / step * step }

func bucket(n, least int) int { return max(roundUp(n, step(n)), least) }

// requestRoom is a request's bucket. The last one ends where requests do.
func requestRoom(n int) int { return min(bucket(n, minRequestRoom), MaxMessage) }

// RequestSize returns the sealed size of a request with n bytes of plaintext.
func RequestSize(n int) int { return HeaderSize + encSize + PaddedSize(requestRoom(n)) }

// PaddedSize returns the size of the chunks that end a message with this much room.
func PaddedSize(room int) int {
	const fullPrefix, lastPrefix = 4, 1
	full := (room - 1) / ChunkRoom
	return room + (full+1)*(lengthSize+chunk.TagSize) + full*fullPrefix + lastPrefix
}

// partRoom is a part's bucket. The phone's uplink pays for every byte of a photo, so
// these come sixteen to a doubling.
func partRoom(n int) int { return max(roundUp(n, max(step(n)/4, 1)), minRequestRoom) }

// AppendRequestChunks seals an envelope's whole plaintext, which is given in pieces.
func AppendRequestChunks(dst []byte, c *chunk.Counter, pieces ...[]byte) ([]byte, error) {
	total := 0
	for _, piece := range pieces {
		total += len(piece)
	}
	if total > MaxMessage {
		return dst, ErrTooLarge
	}
	return appendPadded(dst, c, requestRoom(total), true, slices.Clone(pieces)...), nil
}

// appendPadded seals the pieces of content into chunks whose sizes depend on room alone.
// It uses up the slice of pieces.
func appendPadded(dst []byte, c *chunk.Counter, room int, end bool, content ...[]byte) []byte {
	dst = slices.Grow(dst, PaddedSize(room)+4)
	for room > 0 {
		size := min(room, ChunkRoom)
		last := end && size == room
		dst = chunk.AppendLength(dst, lengthSize+size, last)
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
	if len(plaintext) < lengthSize {
		return 0, errPadding
	}
	n, room := int(binary.BigEndian.Uint16(plaintext)), plaintext[lengthSize:]
	if n > len(room) || len(room) > ChunkRoom || string(room[n:]) != string(zeros[:len(room)-n]) {
		return 0, errPadding
	}
	return copy(plaintext, room[:n]), nil
}

// UnpadAnswer is Unpad for an answer of version 2. It also reports whether the content is
// the code of a failure.
func UnpadAnswer(plaintext []byte) (n int, failure bool, err error) {
	if len(plaintext) > 0 && plaintext[0]&(failureFlag>>8) != 0 {
		plaintext[0] &^= failureFlag >> 8
		failure = true
	}
	n, err = Unpad(plaintext)
	return n, failure, err
}

var zeros [ChunkRoom]byte
