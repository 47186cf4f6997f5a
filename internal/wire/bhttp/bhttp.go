// Package bhttp implements binary HTTP (RFC 9292), in its known-length and
// indeterminate-length forms.
//
// For a message held whole, call Append on a Request or Response, and
// ParseRequest or ParseResponse. For a stream, use AppendHead, AppendContent and a Decoder.
// Informational responses and trailers are checked and dropped.
//
// What a phone needs of that is in package framed, which it links alone.
package bhttp

import (
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/varint"
)

// The types of package framed.
//
//nolint:revive // each has its comment there
type (
	Field    = framed.Field
	Fields   = framed.Fields
	Request  = framed.Request
	Response = framed.Response
	Decoder  = framed.Decoder
)

// The constants of package framed.
const (
	Indeterminate = framed.Indeterminate
)

// NewRequestDecoder returns a Decoder of one request.
func NewRequestDecoder() *Decoder { return new(Decoder) }

// NewResponseDecoder returns a Decoder of one response.
func NewResponseDecoder() *Decoder { return framed.NewResponseDecoder() }

// ParseRequest decodes a whole request.
func ParseRequest(message []byte) (head Request, content []byte, err error) {
	d := NewRequestDecoder()
	if content, err = d.Append(nil, message, true); err != nil {
		return Request{}, nil, err
	}
	return d.Request, content, nil
}

// ParseResponse decodes a whole response.
func ParseResponse(message []byte) (head Response, content []byte, err error) {
	d := NewResponseDecoder()
	if content, err = d.Append(nil, message, true); err != nil {
		return Response{}, nil, err
	}
	return d.Response, content, nil
}

// AppendContent appends a piece of an indeterminate-length message's content,
// and with end what closes the message.
func AppendContent(dst, content []byte, end bool) []byte {
	if len(content) > 0 {
		dst = append(varint.Append(dst, len(content)), content...)
	}
	if end {
		dst = append(dst, 0, 0)
	}
	return dst
}

// Pad extends a whole message with zeros to size bytes, if it is shorter.
func Pad(message []byte, size int) []byte {
	return append(message, make([]byte, max(size-len(message), 0))...)
}
