// Package varint implements the variable-length integers of RFC 9000,
// section 16, which frame binary HTTP, chunked OHTTP and token batches.
package varint

import "encoding/binary"

// MaxSize is the length of the longest encoding.
const MaxSize = 8

// Append appends the shortest encoding of n, which must not be negative.
func Append(dst []byte, n int) []byte {
	switch v := uint64(n); {
	case v < 1<<6:
		return append(dst, byte(v))
	case v < 1<<14:
		return binary.BigEndian.AppendUint16(dst, uint16(v)|1<<14)
	case v < 1<<30:
		return binary.BigEndian.AppendUint32(dst, uint32(v)|2<<30)
	default:
		return binary.BigEndian.AppendUint64(dst, v|3<<62)
	}
}

// Size returns the length of the shortest encoding of n.
func Size(n int) int {
	var b [MaxSize]byte
	return len(Append(b[:0], n))
}

// Read decodes the integer at the start of b. The size is 0 if b is too short.
func Read(b []byte) (v uint64, size int) {
	if v, rest, done := new(Scanner).Scan(b); done {
		return v, len(b) - len(rest)
	}
	return 0, 0
}

// A Scanner decodes integers that may be split across pieces of input.
type Scanner struct {
	value uint64
	left  int
}

// Scan consumes the start of b, and reports whether that completed an integer.
func (s *Scanner) Scan(b []byte) (v uint64, rest []byte, done bool) {
	for i, c := range b {
		if s.left == 0 {
			s.value, s.left = uint64(c&0x3f), 1<<(c>>6)
		} else {
			s.value = s.value<<8 | uint64(c)
		}
		if s.left--; s.left == 0 {
			return s.value, b[i+1:], true
		}
	}
	return 0, nil, false
}

// Partial reports whether an integer has begun and not ended.
func (s *Scanner) Partial() bool { return s.left != 0 }
