// Package streamtest drives codecs in tests.
package streamtest

import (
	"bytes"
	"testing"

	"larchmere.example/blindlot/internal/wire/stream"
)

// Feed passes input through c in pieces of step bytes, and then ends it with an
// empty piece. With step 0 it makes a single call.
func Feed(c stream.Codec, input []byte, step int) (out []byte, err error) {
	for step > 0 && len(input) > 0 {
		n := min(step, len(input))
		piece := bytes.Clone(input[:n])
		if out, err = c.Append(out, piece, false); err != nil {
			return out, err
		}
		clear(piece) // a codec may not keep its input
		input = input[n:]
	}
	return c.Append(out, input, true)
}

// Must is Feed for input that has to be accepted.
func Must(t testing.TB, c stream.Codec, input []byte, step int) []byte {
	t.Helper()
	out, err := Feed(c, input, step)
	if err != nil {
		t.Fatalf("in pieces of %d: %v", step, err)
	}
	return out
}

// Agree checks that the verdict on input, and the output if it is accepted, do not
// depend on where it is cut.
func Agree(t testing.TB, fresh func() stream.Codec, input []byte, step int) ([]byte, error) {
	t.Helper()
	whole, wholeErr := Feed(fresh(), input, 0)
	cut, cutErr := Feed(fresh(), input, step)
	if (wholeErr == nil) != (cutErr == nil) || (wholeErr == nil && !bytes.Equal(whole, cut)) {
		t.Fatalf("whole: %x, %v; in pieces of %d: %x, %v", whole, wholeErr, step, cut, cutErr)
	}
	return whole, wholeErr
}
