package link

import (
	"slices"
	"sync"
)

// A Buffer is pooled room to build what will be sent.
type Buffer struct {
	B     []byte
	class int
}

// Buffers are pooled by the size that was asked for, so that a chunk that waits for its tick holds no photo's room.
var (
	bufferSizes = [...]int{0, 1 << 10, 8 << 10, MaxFrame + 8<<10, flushSize + MaxFrame + 8<<10, maxPooled}
	buffers     [len(bufferSizes)]sync.Pool
)

const maxPooled = 192 << 10

// GetBuffer returns an empty Buffer with room for size bytes. A caller that cannot tell the size
// asks for 0, and gets one that others like it have grown.
func GetBuffer(size int) *Buffer {
	class, _ := slices.BinarySearch(bufferSizes[:], min(size, maxPooled))
	buf, pooled := buffers[class].Get().(*Buffer)
	if !pooled {
		buf = &Buffer{class: class}
		size = max(size, bufferSizes[class])
	}
	buf.B = slices.Grow(buf.B[:0], size)
	return buf
}

// Grow makes room for n more bytes, if the pools have that much.
func (buf *Buffer) Grow(n int) {
	if size := len(buf.B) + n; size > cap(buf.B) && size <= maxPooled {
		other := GetBuffer(size)
		other.B = append(other.B, buf.B...)
		*buf, *other = *other, *buf
		other.Free()
	}
}

// Free gives buf back. It does not wipe it.
func (buf *Buffer) Free() {
	if buf = buf.recycled(); cap(buf.B) <= maxPooled {
		buffers[buf.class].Put(buf)
	}
}
