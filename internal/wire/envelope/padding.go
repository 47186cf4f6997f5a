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
func RequestSize(n int) int { return HeaderSize + encSize + paddedSize(requestRoom(n)) }

// paddedSize returns the size of the chunks that end a message with this much room.
func paddedSize(room int) int {
	const fullPrefix, lastPrefix = 4, 1
	full := (room - 1) / ChunkRoom
	return room + (full+1)*(lengthSize+chunk.TagSize) + full*fullPrefix + lastPrefix
}

// appendPadded seals content into chunks whose sizes depend on room alone.
func appendPadded(dst []byte, c *chunk.Counter, content []byte, room int, end bool) []byte {
	dst = slices.Grow(dst, paddedSize(room)+4)
	for room > 0 {
		size := min(room, ChunkRoom)
		n := min(len(content), size)
		last := end && size == room
		dst = chunk.AppendLength(dst, lengthSize+size, last)
		start := len(dst)
		dst = append(binary.BigEndian.AppendUint16(dst, uint16(n)), content[:n]...)
		dst = append(dst, zeros[:size-n]...)
		dst = c.Seal(dst[:start], dst[start:], chunk.AAD(last))
		content, room = content[n:], room-size
	}
	return dst
}

var errPadding = problem.New(problem.Malformed, "a sealed chunk's padding is wrong")

func unpad(plaintext []byte) (int, error) {
	if len(plaintext) < lengthSize {
		return 0, errPadding
	}
	n, room := int(binary.BigEndian.Uint16(plaintext)), plaintext[lengthSize:]
	if n > len(room) || len(room) > ChunkRoom || string(room[n:]) != string(zeros[:len(room)-n]) {
		return 0, errPadding
	}
	return copy(plaintext, room[:n]), nil
}

var zeros [ChunkRoom]byte
