// Package chunk implements the sealed chunks of draft-ietf-ohai-chunked-ohttp,
// which the outer and the inner layer share. Each chunk but the last has its
// length in front. The last has a zero there, runs to the end of the message and
// is sealed with the associated data "final". Nonces count chunks, so reordering,
// repetition and truncation all fail to open.
package chunk

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/varint"
)

const (
	// Size is the most plaintext that a sender puts in a chunk. Every receiver
	// must take this much.
	Size = 16 << 10
	// MaxSize is the most plaintext that we take in one chunk.
	MaxSize = 64 << 10
	// TagSize is what sealing adds.
	TagSize = 16
	// NonceSize is the size of a base nonce.
	NonceSize = 12
)

var (
	// ErrTruncated means that a message ended before its last chunk.
	ErrTruncated = problem.New(problem.Malformed, "the sealed message was cut short")
	// ErrForged means that a chunk did not open.
	ErrForged = problem.New(problem.Malformed, "the sealed message was altered, cut short or sealed to another key")

	errTooLarge = problem.New(problem.TooLarge, "a sealed chunk is over %d bytes", MaxSize)
	final       = []byte("final")
)

// A SealingCipher seals the messages of one sequence, in order, and appends the result to dst.
type SealingCipher interface {
	Seal(dst, plaintext, aad []byte) []byte
}

// An OpeningCipher opens them.
type OpeningCipher interface {
	Open(dst, ciphertext, aad []byte) ([]byte, error)
}

// NewGCM returns AES-GCM under a key of 16 or 32 bytes.
func NewGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// Counter is a cipher, for either direction, whose nonce is a base nonce XOR a count from zero. It grows
// dst itself, since an AEAD leaves no spare room and so would copy dst for each chunk.
type Counter struct {
	aead  cipher.AEAD
	nonce [NonceSize]byte
	base  uint64
	count uint64
}

// NewCounter returns a Counter. The nonce has NonceSize bytes.
func NewCounter(aead cipher.AEAD, nonce []byte) *Counter {
	return &Counter{aead: aead, nonce: [NonceSize]byte(nonce), base: binary.BigEndian.Uint64(nonce[4:])}
}

// Seek makes n the number of the next chunk. It is for opening only.
func (c *Counter) Seek(n uint32) { c.count = uint64(n) }

func (c *Counter) next() []byte {
	binary.BigEndian.PutUint64(c.nonce[4:], c.base^c.count)
	c.count++
	return c.nonce[:]
}

// Seal implements SealingCipher.
func (c *Counter) Seal(dst, plaintext, aad []byte) []byte {
	return c.aead.Seal(slices.Grow(dst, len(plaintext)+TagSize), c.next(), plaintext, aad)
}

// Open implements OpeningCipher.
func (c *Counter) Open(dst, ciphertext, aad []byte) ([]byte, error) {
	return c.aead.Open(slices.Grow(dst, len(ciphertext)), c.next(), ciphertext, aad)
}

// AppendLength appends the prefix of a chunk with n bytes of plaintext.
func AppendLength(dst []byte, n int, last bool) []byte {
	if last {
		return append(dst, 0)
	}
	return varint.Append(dst, n+TagSize)
}

// AAD returns a chunk's associated data.
func AAD(last bool) []byte {
	if last {
		return final
	}
	return nil
}

// Seal appends src as chunks of at most Size bytes. Only a last chunk may be empty,
// so an empty src appends nothing unless end is set.
func Seal(dst []byte, c SealingCipher, src []byte, end bool) []byte {
	for len(src) > 0 || end {
		n := min(len(src), Size)
		last := end && n == len(src)
		dst = c.Seal(AppendLength(dst, n, last), src[:n], AAD(last))
		if last {
			break
		}
		src = src[n:]
	}
	return dst
}

// An Opener is a stream.Codec from chunks to plaintext. It releases a chunk only
// once that has been authenticated, and copies input only when a chunk is split.
type Opener struct {
	Cipher OpeningCipher
	// Unpad, if set, is given each chunk's plaintext, moves the content to its
	// start and returns the content's length.
	Unpad func(plaintext []byte) (int, error)

	length varint.Scanner
	want   int // sealed size of the chunk being read; 0 between chunks
	last   bool
	held   []byte
}

// Append implements stream.Codec.
func (o *Opener) Append(dst, src []byte, end bool) ([]byte, error) {
	for !o.last && len(src) > 0 {
		if o.want == 0 {
			n, rest, done := o.length.Scan(src)
			if n > MaxSize+TagSize {
				return dst, errTooLarge
			}
			src, o.want, o.last = rest, int(n), done && n == 0
			continue
		}
		var sealed []byte
		if len(o.held) == 0 && len(src) >= o.want {
			sealed, src = src[:o.want], src[o.want:]
		} else {
			var full bool
			src, full = Gather(&o.held, src, o.want)
			if !full {
				break
			}
			sealed, o.held = o.held, o.held[:0]
		}
		o.want = 0
		var err error
		if dst, err = o.open(dst, sealed); err != nil {
			return dst, err
		}
	}
	switch {
	case !o.last && end:
		return dst, ErrTruncated
	case !o.last:
		return dst, nil
	case len(o.held)+len(src) > MaxSize+TagSize:
		return dst, errTooLarge
	case !end || len(o.held) > 0:
		o.held = append(o.held, src...)
		src = o.held
		if !end {
			return dst, nil
		}
	}
	return o.open(dst, src)
}

// Last reports whether the message's last chunk has begun.
func (o *Opener) Last() bool { return o.last }

func (o *Opener) open(dst, sealed []byte) ([]byte, error) {
	out, err := o.Cipher.Open(dst, sealed, AAD(o.last))
	if err != nil || (len(out) == len(dst) && !o.last) {
		return dst, ErrForged
	}
	if o.Unpad == nil {
		return out, nil
	}
	n, err := o.Unpad(out[len(dst):])
	return out[:len(dst)+n], err
}

// Incomplete is the result of a codec that needs more input: nil, unless the
// input has ended.
func Incomplete(end bool) error {
	if end {
		return ErrTruncated
	}
	return nil
}

// Gather moves bytes from src to *buf until that holds n. It serves codecs whose
// message starts with a header of known size.
func Gather(buf *[]byte, src []byte, n int) (rest []byte, full bool) {
	take := min(max(n-len(*buf), 0), len(src))
	*buf = append(*buf, src[:take]...)
	return src[take:], len(*buf) >= n
}
