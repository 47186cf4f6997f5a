package framed

import (
	"strings"

	"larchmere.example/blindlot/internal/wire/varint"
)

// Indeterminate is the length of content whose size is not known in advance.
const Indeterminate = -1

func appendString(dst []byte, s string) []byte {
	return append(varint.Append(dst, len(s)), s...)
}

func appendFraming(dst []byte, flags byte, length int) []byte {
	if length == Indeterminate {
		flags |= flagIndeterminate
	}
	return append(dst, flags)
}

// appendHead appends the header section and, if known, the content's length.
func (f Fields) appendHead(dst []byte, length int) []byte {
	if length != Indeterminate {
		size := 0
		for _, field := range f {
			size += varint.Size(len(field.Name)) + len(field.Name) + varint.Size(len(field.Value)) + len(field.Value)
		}
		dst = varint.Append(dst, size)
	}
	for _, field := range f {
		dst = appendString(appendString(dst, strings.ToLower(field.Name)), field.Value)
	}
	return varint.Append(dst, max(length, 0))
}

// AppendHead appends all that precedes content of the given length.
func (r *Request) AppendHead(dst []byte, length int) []byte {
	dst = appendFraming(dst, 0, length)
	for _, s := range [...]string{r.Method, r.Scheme, r.Authority, r.Path} {
		dst = appendString(dst, s)
	}
	return r.Header.appendHead(dst, length)
}

// AppendHead appends all that precedes content of the given length.
func (r *Response) AppendHead(dst []byte, length int) []byte {
	dst = varint.Append(appendFraming(dst, flagResponse, length), r.Status)
	return r.Header.appendHead(dst, length)
}

// Append appends a whole known-length request.
func (r *Request) Append(dst, content []byte) []byte {
	return append(append(r.AppendHead(dst, len(content)), content...), 0)
}

// Append appends a whole known-length response.
func (r *Response) Append(dst, content []byte) []byte {
	return append(append(r.AppendHead(dst, len(content)), content...), 0)
}
