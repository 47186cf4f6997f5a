// Package stream defines the one shape that every wire layer has, in both
// directions: a Codec, which is pushed bytes and appends bytes. A Codec does no
// I/O and never blocks, so an event loop can drive it. Reader adapts it
// to code that blocks.
package stream

import (
	"errors"
	"io"
	"sync"
)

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

// Gather moves bytes from src to *buf until that holds n. It serves codecs whose
// message starts with a header of known size.
func Gather(buf *[]byte, src []byte, n int) (rest []byte, full bool) {
	take := min(max(n-len(*buf), 0), len(src))
	*buf = append(*buf, src[:take]...)
	return src[take:], len(*buf) >= n
}

// Most streams are a trickle of small chunks, so a Reader's buffer starts small
// and grows only when reads fill it.
const (
	minRead = 3 << 10
	maxRead = 48 << 10
)

// A Reader reads a Codec's output. It returns io.EOF only after the Codec has
// accepted the end of its input.
type Reader struct {
	src     io.Reader
	codec   Codec
	in, out []byte
	filled  int // of in, by the last read
	off     int
	err     error
	// A chunk finds all this out of the cache, so a small output lies beside its Reader.
	small [256]byte
}

// NewReader returns a Reader of src passed through c.
func NewReader(src io.Reader, c Codec) *Reader {
	r := &Reader{src: src, codec: c}
	r.out = r.small[:0]
	return r
}

func (r *Reader) fill() {
	if r.off == len(r.out) {
		r.out, r.off = r.out[:0], 0
	}
	in, readErr := r.input()
	r.out, r.err = r.codec.Append(r.out, in, readErr == io.EOF) //nolint:errorlint // only a bare io.EOF is a clean end
	if r.err == nil {
		r.err = readErr
	}
}

// input reads from the source. Another Reader's output is taken where it lies.
func (r *Reader) input() ([]byte, error) {
	if under, ok := r.src.(*Reader); ok {
		return under.next(maxRead)
	}
	if r.filled == len(r.in) && r.filled < maxRead {
		r.in = make([]byte, max(4*r.filled, minRead))
	}
	var err error
	r.filled, err = r.src.Read(r.in)
	return r.in[:r.filled], err
}

// Until reads ahead until ready reports true, as when a decoder has seen a
// message's head. No output is lost.
func (r *Reader) Until(ready func() bool) error {
	for !ready() {
		if errors.Is(r.err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
		if r.err != nil {
			return r.err
		}
		r.fill()
	}
	return nil
}

// Read implements io.Reader. It returns the last bytes together with io.EOF when
// they arrived together, so that a stack of layers ends in one step.
func (r *Reader) Read(p []byte) (int, error) {
	out, err := r.next(len(p))
	return copy(p, out), err
}

// next is Read without the copy. The result holds until r is next used.
func (r *Reader) next(most int) ([]byte, error) {
	for r.off == len(r.out) && r.err == nil && most > 0 {
		r.fill()
	}
	out := r.out[r.off:min(r.off+most, len(r.out))]
	r.off += len(out)
	if r.off == len(r.out) && (len(out) == 0 || errors.Is(r.err, io.EOF)) {
		return out, r.err
	}
	return out, nil
}
