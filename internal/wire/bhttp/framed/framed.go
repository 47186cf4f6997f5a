// Package framed is what a phone needs of binary HTTP (RFC 9292): its heads, whole messages and a decoder of streams. Package bhttp adds the rest.
package framed

import (
	"strings"
)

// MaxHead bounds all that comes before a message's content, and also its trailers.
const MaxHead = 16 << 10

const maxFields = 128

// The bits of a framing indicator.
const (
	flagResponse      = 1
	flagIndeterminate = 2
)

// A Field is one header line. Names are lower case on the wire and when decoded.
type Field struct{ Name, Value string }

// Fields is a header section, in order.
type Fields []Field

// Get returns the first value with the given name, in any case, or "".
func (f Fields) Get(name string) string {
	for _, field := range f {
		if strings.EqualFold(field.Name, name) {
			return field.Value
		}
	}
	return ""
}

// A Request is the head of a request.
type Request struct {
	Method, Scheme, Authority, Path string
	Header                          Fields
}

// A Response is the head of a final response.
type Response struct {
	Status int
	Header Fields
}
