//go:build race

package link

import "bytes"

// freed is the class of a Buffer that has been given back.
const freed = -1

var litter = bytes.Repeat([]byte{0xdb}, 4<<10)

// recycled returns what Free puts into a pool. Tests run under the race detector, so there it exposes an owner that lets go
// too early or twice: it overwrites the bytes, and moves their room to a new Buffer, so that the old one stays marked for good.
func (buf *Buffer) recycled() *Buffer {
	if buf.class == freed {
		panic("link: a buffer was freed twice")
	}
	for rest := buf.B; len(rest) > 0; {
		rest = rest[copy(rest, litter):]
	}
	next := *buf
	buf.class = freed
	return &next
}
