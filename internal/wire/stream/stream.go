// Package stream defines the one shape that every wire layer has, in both
// directions: a Codec, which is pushed bytes and appends bytes. A Codec does no
// I/O and never blocks, so an event loop can drive it. Package pull adapts it
// to code that blocks.
package stream

import "sync"

// A Codec encodes or decodes one message, piece by piece. It is not safe for
// concurrent use.
type Codec interface {
	// Append takes the next piece of input, which may be cut anywhere, and
	// appends to dst the output that is ready. It keeps neither slice, and they
	// must not overlap. end marks the last call: only a nil error from that call
	// shows that the message was whole. Output returned beside an error is
	// sound, but the Codec must not be used again.
	Append(dst, src []byte, end bool) ([]byte, error)
}

// A Chain is a Codec that feeds each of its members' output to the next.
type Chain []Codec

const maxPooled = 256 << 10

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Append implements Codec.
func (c Chain) Append(dst, src []byte, end bool) ([]byte, error) {
	if len(c) == 1 {
		return c[0].Append(dst, src, end)
	}
	buf := scratch.Get().(*[]byte)
	mid, err := c[0].Append((*buf)[:0], src, end)
	dst, laterErr := c[1:].Append(dst, mid, end && err == nil)
	clear(mid) // it may be a question or an answer
	if cap(mid) <= maxPooled {
		*buf = mid
	}
	scratch.Put(buf)
	if err != nil {
		return dst, err
	}
	return dst, laterErr
}
