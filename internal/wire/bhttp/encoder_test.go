package bhttp

import "errors"

// An Encoder is a stream.Codec from content to a message. The head leaves with
// the first call.
type Encoder struct {
	head  []byte
	known bool
	left  int
}

// newEncoder returns an Encoder of a request or response, for content of the given length, or Indeterminate.
func newEncoder(head interface{ AppendHead([]byte, int) []byte }, length int) *Encoder {
	return &Encoder{head.AppendHead(nil, length), length != Indeterminate, length}
}

var errLength = errors.New("bhttp: the content does not have the length that was declared")

// Append implements stream.Codec.
func (e *Encoder) Append(dst, src []byte, end bool) ([]byte, error) {
	dst, e.head = append(dst, e.head...), nil
	if !e.known {
		return AppendContent(dst, src, end), nil
	}
	e.left -= len(src)
	if e.left < 0 || (end && e.left > 0) {
		return dst, errLength
	}
	dst = append(dst, src...)
	if end {
		dst = append(dst, 0)
	}
	return dst, nil
}
