// Package manifest defines the entries of the public log that phones read: the manifest, which
// is the last entry under every checkpoint, and successors of the trust root. It is pure.
// Each value has one encoding. Package logentry writes entries, and has the other kinds.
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
	// EntryVersion is the first byte of an entry.
	EntryVersion = 1
	// MaxEntrySize is the most that a C2SP entry bundle can hold for one entry.
	MaxEntrySize = 1<<16 - 1
)

// An EntryKind is the second byte of an entry.
type EntryKind uint8

// The kinds of entry.
const (
	KindManifest EntryKind = 1 + iota
	KindRelease
	KindSuccessor
	KindEnrolment
	firstUnknownKind
)

// ErrMalformed refuses an entry that does not have the form of its kind.
var ErrMalformed = errors.New("malformed log entry")

// OpenEntry returns an entry's kind, and a copy of what follows that.
func OpenEntry(data []byte) (kind EntryKind, rest cryptobyte.String, _ error) {
	s, err := codec.Open("log entry", data, EntryVersion, MaxEntrySize)
	switch {
	case err != nil:
		return 0, nil, err
	case !s.ReadUint8((*uint8)(&kind)):
		return 0, nil, ErrMalformed
	case kind == 0 || kind >= firstUnknownKind:
		return 0, nil, problem.New(problem.UpdateApp, "log entry is of unknown kind %d", kind)
	}
	return kind, bytes.Clone(s), nil
}

// Parse parses a log entry that must be a manifest. The result shares no memory with data.
func Parse(data []byte) (*Manifest, error) { return parseAs[Manifest](data, KindManifest, "manifest") }

// ParseSuccessor parses a log entry that must be a successor.
func ParseSuccessor(data []byte) (*Successor, error) {
	return parseAs[Successor](data, KindSuccessor, "trust root")
}

type entry[T any] interface {
	*T
	read(*cryptobyte.String) bool
	Validate() error
}

func parseAs[T any, E entry[T]](data []byte, want EntryKind, name string) (*T, error) {
	e := E(new(T))
	switch kind, s, err := OpenEntry(data); {
	case err != nil:
		return nil, err
	case kind != want:
		return nil, fmt.Errorf("log entry is not a %s", name)
	case !e.read(&s) || !s.Empty():
		return nil, ErrMalformed
	}
	if err := e.Validate(); err != nil {
		return nil, err
	}
	return e, nil
}
