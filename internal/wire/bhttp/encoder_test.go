package bhttp

import "errors"

// An Encoder is a stream.Codec from content to a message. The head leaves with
// the first call.
type Encoder struct {
	head  []byte
	known bool
	left  int
}

// Encoder returns an Encoder for content of the given length, or Indeterminate.
func (r *Request) Encoder(length int) *Encoder {
	return &Encoder{r.AppendHead(make([]byte, 0, 64), length), length != Indeterminate, length}
}

// Encoder returns an Encoder for content of the given length, or Indeterminate.
func (r *Response) Encoder(length int) *Encoder {
	return &Encoder{r.AppendHead(nil, length), length != Indeterminate, length}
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
