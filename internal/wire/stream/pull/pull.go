// Package pull adapts a stream.Codec to code that blocks, as the drill's attackers and tests do.
package pull

import (
	"errors"
	"io"

	"larchmere.example/blindlot/internal/wire/stream"
)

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
	codec   stream.Codec
	in, out []byte
	filled  int // of in, by the last read
	off     int
	err     error
	// A chunk finds all this out of the cache, so a small output lies beside its Reader.
	small [256]byte
}

// NewReader returns a Reader of src passed through c.
func NewReader(src io.Reader, c stream.Codec) *Reader {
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
