// Package manifest defines the entries of the public log: the manifest, which
// is the last entry under every checkpoint, releases, and successors of the
// trust root. It is pure. Each value has one encoding.
package manifest

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	entryVersion = 1
	// MaxEntrySize is the most that a C2SP entry bundle can hold for one entry.
	MaxEntrySize = 1<<16 - 1
)

const (
	kindManifest = 1 + iota
	kindRelease
	kindSuccessor
	kindEnrolment
)

// An Entry is a *Manifest, a *Release, a *Successor or an *Enrolment.
type Entry interface {
	// Marshal returns the entry as it is logged.
	Marshal() ([]byte, error)

	read(*cryptobyte.String) bool
	validate() error
}

// ParseEntry parses a log entry. The result shares no memory with data.
func ParseEntry(data []byte) (Entry, error) {
	s, err := codec.Open("log entry", data, entryVersion, MaxEntrySize)
	if err != nil {
		return nil, err
	}
	s = bytes.Clone(s)
	var kind uint8
	if !s.ReadUint8(&kind) {
		return nil, errMalformed
	}
	var e Entry
	switch kind {
	case kindManifest:
		e = new(Manifest)
	case kindRelease:
		e = new(Release)
	case kindSuccessor:
		e = new(Successor)
	case kindEnrolment:
		e = new(Enrolment)
	default:
		return nil, problem.New(problem.UpdateApp, "log entry is of unknown kind %d", kind)
	}
	if !e.read(&s) || !s.Empty() {
		return nil, errMalformed
	}
	if err := e.validate(); err != nil {
		return nil, err
	}
	return e, nil
}

var errMalformed = errors.New("malformed log entry")

// Parse parses a log entry that must be a manifest.
func Parse(data []byte) (*Manifest, error) { return parseAs[*Manifest](data, "manifest") }

// ParseSuccessor parses a log entry that must be a successor.
func ParseSuccessor(data []byte) (*Successor, error) { return parseAs[*Successor](data, "trust root") }

func parseAs[T Entry](data []byte, name string) (T, error) {
	e, err := ParseEntry(data)
	typed, ok := e.(T)
	if err == nil && !ok {
		err = fmt.Errorf("log entry is not a %s", name)
	}
	return typed, err
}

func marshal(e Entry, kind byte, build func(*cryptobyte.Builder)) ([]byte, error) {
	if err := e.validate(); err != nil {
		return nil, err
	}
	b := cryptobyte.NewBuilder([]byte{entryVersion, kind})
	build(b)
	data, err := b.Bytes()
	if len(data) > MaxEntrySize {
		return nil, fmt.Errorf("log entry has %d bytes, over the limit of %d", len(data), MaxEntrySize)
	}
	return data, err
}
