package streamtest

import (
	"io"

	"larchmere.example/blindlot/internal/wire/stream"
)

// A Writer passes each write through a Codec, and makes at most one write of
// the result.
type Writer struct {
	dst   io.Writer
	codec stream.Codec
	buf   []byte
	err   error
}

// NewWriter returns a Writer to dst through c.
func NewWriter(dst io.Writer, c stream.Codec) *Writer {
	return &Writer{dst: dst, codec: c}
}

func (w *Writer) write(p []byte, end bool) error {
	if w.err != nil {
		return w.err
	}
	w.buf, w.err = w.codec.Append(w.buf[:0], p, end)
	if w.err == nil && len(w.buf) > 0 {
		_, w.err = w.dst.Write(w.buf)
	}
	err := w.err
	if err == nil && end {
		w.err = io.ErrClosedPipe
	}
	return err
}

// Write implements io.Writer.
func (w *Writer) Write(p []byte) (int, error) {
	if err := w.write(p, false); err != nil {
		return 0, err
	}
	return len(p), nil
}

// End writes p and ends the message. It does not close the destination. A message
// that is abandoned without End reads as truncated.
func (w *Writer) End(p []byte) error { return w.write(p, true) }
