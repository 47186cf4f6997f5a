package framed

import (
	"errors"

	"larchmere.example/blindlot/internal/wire/varint"
)

type state uint8

const (
	inHead state = iota
	beforeContent
	inContent
	betweenContent
	inTrailers
	inPadding
)

var errTruncated = malformed("the message was cut short")

// A Decoder is a stream.Codec from a message to its content. The zero value decodes a request.
type Decoder struct {
	// Request or Response holds the head once HasHead reports true.
	Request  Request
	Response Response

	isResponse    bool
	indeterminate bool
	state         state
	held          []byte
	length        varint.Scanner
	left          uint64
}

// NewResponseDecoder returns a Decoder of one response.
func NewResponseDecoder() *Decoder { return &Decoder{isResponse: true} }

// HasHead reports whether the head has been decoded.
func (d *Decoder) HasHead() bool { return d.state != inHead }

// Remaining returns how much content a known-length message has declared and not
// yet delivered, or 0 if that is not known.
func (d *Decoder) Remaining() uint64 {
	if d.indeterminate {
		return 0
	}
	return d.left
}

// Append implements stream.Codec.
func (d *Decoder) Append(dst, src []byte, end bool) ([]byte, error) {
	for len(src) > 0 || (end && (d.state == inHead || d.state == inTrailers)) {
		switch d.state {
		case inHead, inTrailers:
			var err error
			if src, err = d.section(src, end); err != nil {
				return dst, err
			}
		case beforeContent, betweenContent:
			var done bool
			d.left, src, done = d.length.Scan(src)
			if !done {
				break
			}
			d.state = inContent
			if d.left == 0 {
				d.state = inTrailers
			}
		case inContent:
			n := min(d.left, uint64(len(src)))
			dst, src = append(dst, src[:n]...), src[n:]
			d.left -= n
			if d.left > 0 {
				break
			}
			d.state = inTrailers
			if d.indeterminate {
				d.state = betweenContent
			}
		case inPadding:
			for _, b := range src {
				if b != 0 {
					return dst, malformed("data follows the message")
				}
			}
			src = nil
		}
	}
	if end && (d.state == inContent || d.state == betweenContent || d.length.Partial()) {
		return dst, errTruncated
	}
	return dst, nil
}

// section decodes the head or the trailers, holding them back until they are whole.
func (d *Decoder) section(src []byte, end bool) (rest []byte, err error) {
	before := len(d.held)
	in := src[:min(len(src), MaxHead-before)]
	end = end && len(in) == len(src)
	if before > 0 {
		d.held = append(d.held, in...)
		in = d.held
	}
	p := parser{in: in, end: end, indeterminate: d.indeterminate}
	d.parse(&p)
	switch {
	case p.err == nil:
	case !errors.Is(p.err, errShort):
		return nil, p.err
	case len(in) == MaxHead:
		return nil, errHeadTooLarge
	case end:
		return nil, errTruncated
	default:
		if before == 0 {
			d.held = append(d.held, in...)
		}
		return nil, nil
	}
	p.text, p.pos = string(in[:p.pos]), 0
	d.parse(&p)
	if p.err != nil {
		return nil, p.err
	}
	d.indeterminate, d.held = p.indeterminate, nil
	d.state++
	return src[p.pos-before:], nil
}

func (d *Decoder) parse(p *parser) {
	switch {
	case d.state == inTrailers:
		p.fields()
	case d.isResponse:
		d.Response = p.response()
	default:
		d.Request = p.request()
	}
}
