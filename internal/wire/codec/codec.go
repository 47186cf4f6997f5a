// Package codec holds the few field encodings that stored and wire formats
// share, on top of cryptobyte.
package codec

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	maxTime  = 1 << 40
	maxProof = 63
)

// Open checks the size and the leading version byte of a value called name,
// and returns the rest. Another version is a problem.UpdateApp.
func Open(name string, data []byte, version byte, maxSize int) (cryptobyte.String, error) {
	switch {
	case len(data) == 0:
		return nil, fmt.Errorf("empty %s", name)
	case data[0] != version:
		return nil, problem.New(problem.UpdateApp, "%s has version %d, and this program reads version %d", name, data[0], version)
	case len(data) > maxSize:
		return nil, fmt.Errorf("%s has %d bytes, over the limit of %d", name, len(data), maxSize)
	}
	return data[1:], nil
}

// AddBytes writes v after a 16-bit length.
func AddBytes(b *cryptobyte.Builder, v []byte) {
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(v) })
}

// ReadBytes reads what AddBytes wrote. The result aliases s.
func ReadBytes(s *cryptobyte.String, v *[]byte) bool {
	var field cryptobyte.String
	if !s.ReadUint16LengthPrefixed(&field) {
		return false
	}
	if *v = field[:len(field):len(field)]; len(field) == 0 {
		*v = nil
	}
	return true
}

// AddText writes text after an 8-bit length.
func AddText(b *cryptobyte.Builder, text string) {
	b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(text)) })
}

// ReadText reads what AddText wrote.
func ReadText(s *cryptobyte.String, text *string) bool {
	var field cryptobyte.String
	ok := s.ReadUint8LengthPrefixed(&field)
	*text = string(field)
	return ok
}

// AddTime writes t as Unix seconds. The zero time is written as 0.
func AddTime(b *cryptobyte.Builder, t time.Time) { b.AddUint64(uint64(min(max(t.Unix(), 0), maxTime))) }

// ReadTime reads what AddTime wrote, in UTC.
func ReadTime(s *cryptobyte.String, t *time.Time) bool {
	var unix uint64
	if !s.ReadUint64(&unix) || unix > maxTime {
		return false
	}
	if *t = (time.Time{}); unix != 0 {
		*t = time.Unix(int64(unix), 0).UTC()
	}
	return true
}

// AddList writes an 8-bit count and then each item.
func AddList[T any](b *cryptobyte.Builder, items []T, add func(*cryptobyte.Builder, T)) {
	if len(items) > 255 {
		b.SetError(fmt.Errorf("a list has %d items, over the limit of 255", len(items)))
		return
	}
	b.AddUint8(uint8(len(items)))
	for _, item := range items {
		add(b, item)
	}
}

// ReadList reads what AddList wrote.
func ReadList[T any](s *cryptobyte.String, items *[]T, read func(*cryptobyte.String, *T) bool) bool {
	var n uint8
	if !s.ReadUint8(&n) {
		return false
	}
	if *items = nil; n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		if !read(s, &(*items)[i]) {
			return false
		}
	}
	return true
}

// AddProof writes a Merkle proof.
func AddProof(b *cryptobyte.Builder, proof []tlog.Hash) {
	AddList(b, proof, func(b *cryptobyte.Builder, h tlog.Hash) { b.AddBytes(h[:]) })
}

// ReadProof reads what AddProof wrote.
func ReadProof(s *cryptobyte.String, proof *[]tlog.Hash) bool {
	return ReadList(s, proof, func(s *cryptobyte.String, h *tlog.Hash) bool { return s.CopyBytes(h[:]) }) &&
		len(*proof) <= maxProof
}

// AddBlob adds v after its length in four bytes.
func AddBlob(b *cryptobyte.Builder, v []byte) {
	b.AddUint32LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(v) })
}

// ReadBlob reads what AddBlob added. The result shares s's memory.
func ReadBlob(s *cryptobyte.String, v *[]byte) bool {
	var n uint32
	return s.ReadUint32(&n) && s.ReadBytes(v, int(n))
}

// ParseHex fills dst from text, which must spell exactly that many bytes. Otherwise its error is the complaint.
func ParseHex(dst, text []byte, complaint string) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(dst) {
		return errors.New(complaint)
	}
	copy(dst, raw)
	return nil
}
