package link

import (
	"slices"
	"sync"
)

// A Buffer is pooled room to build what will be sent.
type Buffer struct{ B []byte }

const maxPooled = 192 << 10

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// GetBuffer returns an empty Buffer with room for size bytes.
func GetBuffer(size int) *Buffer {
	buf := buffers.Get().(*Buffer)
	buf.B = slices.Grow(buf.B[:0], size)
	return buf
}

// Free gives buf back. It does not wipe it.
func (buf *Buffer) Free() {
	if cap(buf.B) <= maxPooled {
		buffers.Put(buf)
	}
}
