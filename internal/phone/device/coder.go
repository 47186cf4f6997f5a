package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	errDamaged = errors.New("the device's state is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A coder either writes a record or reads one, so each format lists its fields once for both.
// It reads into zero values and changes none that it writes. A failure shows only at the record's end.
type coder struct {
	version         byte
	in              cryptobyte.String
	out             []byte
	reading, failed bool
}

// frame writes a record into an empty buffer: a version byte, the fields, and a CRC-32C of all that.
// Every later version keeps the first byte and the checksum where they are.
func frame(buf []byte, fields func(*coder)) []byte {
	c := &coder{version: version, out: append(buf, version)}
	fields(c)
	return binary.BigEndian.AppendUint32(c.out, crc32.Checksum(c.out, castagnoli))
}

// unframe checks a record, and has fields read all that lies between its version and its checksum.
func unframe(data []byte, fields func(*coder)) error {
	n := len(data) - crc32.Size
	if n < 1 || crc32.Checksum(data[:n], castagnoli) != binary.BigEndian.Uint32(data[n:]) {
		return errDamaged
	}
	if data[0] == 0 || data[0] > version {
		return fmt.Errorf("the device's state has version %d, from a newer app: %w", data[0], problem.UpdateApp)
	}
	c := &coder{version: data[0], in: data[1:n], reading: true}
	if fields(c); c.failed || !c.in.Empty() {
		return errDamaged
	}
	return nil
}

// need fails the record that is being read, unless ok is true.
func (c *coder) need(ok bool) { c.failed = c.failed || !ok }

// fixed codes bytes of a known size.
func (c *coder) fixed(p []byte) {
	if c.reading {
		c.need(c.in.CopyBytes(p))
	} else {
		c.out = append(c.out, p...)
	}
}

// set gives a field the value that was read.
func set[T any](c *coder, field *T, value T) {
	if c.reading {
		*field = value
	}
}

// number codes an integer in so many bytes, the highest first.
func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int16 | ~int32 | ~int64](c *coder, size int, v *T) {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], uint64(*v))
	c.fixed(word[8-size:])
	set(c, v, T(binary.BigEndian.Uint64(word[:])))
}

// blob codes bytes or text, after a length of so many bytes. Bytes that it reads share the record's memory.
func blob[T string | []byte](c *coder, lengthSize int, v *T) {
	var read []byte
	length := len(*v)
	if number(c, lengthSize, &length); !c.reading {
		c.out = append(c.out, *v...)
		return
	}
	c.need(c.in.ReadBytes(&read, length))
	*v = T(read)
}

func (c *coder) time(t *time.Time) {
	ms := t.UnixMilli()
	number(c, 8, &ms)
	if set(c, t, time.UnixMilli(ms)); t.IsZero() {
		set(c, t, time.Time{})
	}
}

func (c *coder) times(times ...*time.Time) {
	for _, t := range times {
		c.time(t)
	}
}

// flags codes up to eight flags in one byte, the first in its lowest bit.
func (c *coder) flags(flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	number(c, 1, &bits)
	c.need(bits>>len(flags) == 0)
	for i, flag := range flags {
		set(c, flag, bits>>i&1 == 1)
	}
}

// list codes a count, and then each item.
func list[T any](c *coder, items *[]T, item func(*T)) {
	const leastItemSize = 8
	count := uint32(len(*items))
	if number(c, 4, &count); c.reading && count > 0 {
		if c.need(uint64(count) <= uint64(len(c.in)/leastItemSize)); !c.failed {
			*items = make([]T, count)
		}
	}
	for i := range *items {
		item(&(*items)[i])
	}
}
