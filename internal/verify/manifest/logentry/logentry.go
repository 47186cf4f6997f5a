// Package logentry writes and reads the public log's entries of every kind, for servers and monitors.
// Phones write none, and read only the two kinds of package manifest.
package logentry

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

// An Entry is a *manifest.Manifest, a *Release, a *manifest.Successor or an *Enrolment.
type Entry interface {
	// Validate reports why the entry cannot be logged.
	Validate() error
}

// Marshal returns an entry as it is logged.
func Marshal(e Entry) ([]byte, error) {
	if err := e.Validate(); err != nil {
		return nil, err
	}
	b := cryptobyte.NewBuilder([]byte{manifest.EntryVersion})
	switch e := e.(type) {
	case *manifest.Manifest:
		b.AddUint8(uint8(manifest.KindManifest))
		addManifest(b, e)
	case *Release:
		b.AddUint8(uint8(manifest.KindRelease))
		e.add(b)
	case *manifest.Successor:
		b.AddUint8(uint8(manifest.KindSuccessor))
		addSuccessor(b, e)
	case *Enrolment:
		b.AddUint8(uint8(manifest.KindEnrolment))
		e.add(b)
	default:
		return nil, fmt.Errorf("a %T is no log entry", e)
	}
	data, err := b.Bytes()
	if len(data) > manifest.MaxEntrySize {
		return nil, fmt.Errorf("log entry has %d bytes, over the limit of %d", len(data), manifest.MaxEntrySize)
	}
	return data, err
}

func addSuccessor(b *cryptobyte.Builder, c *manifest.Successor) {
	codec.AddBytes(b, c.Root)
	codec.AddList(b, c.Endorsements, func(b *cryptobyte.Builder, e manifest.Endorsement) {
		b.AddBytes(e.Key[:])
		b.AddBytes(e.Signature[:])
	})
}

// Parse parses a log entry. The result shares no memory with data.
func Parse(data []byte) (e Entry, _ error) {
	kind, s, err := manifest.OpenEntry(data)
	switch kind {
	case manifest.KindManifest:
		e, err = manifest.Parse(data)
	case manifest.KindRelease:
		e, err = readInto(new(Release), s)
	case manifest.KindSuccessor:
		e, err = manifest.ParseSuccessor(data)
	case manifest.KindEnrolment:
		e, err = readInto(new(Enrolment), s)
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

type readable interface {
	Entry
	read(*cryptobyte.String) bool
}

func readInto(e readable, s cryptobyte.String) (Entry, error) {
	if !e.read(&s) || !s.Empty() {
		return nil, manifest.ErrMalformed
	}
	return e, e.Validate()
}
