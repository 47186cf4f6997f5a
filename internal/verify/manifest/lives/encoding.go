package lives

import (
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

const extension manifest.ExtensionType = 42

// In returns the record of m. If that cannot be read, every shard is Unborn, so that nobody votes by it.
func In(m *manifest.Manifest) Record {
	r, err := Read(m)
	if err != nil {
		return Record{Required: true}
	}
	return r
}

// Read is In for those who write or audit the record, and must not take a damaged one for an empty one.
func Read(m *manifest.Manifest) (r Record, _ error) {
	s := cryptobyte.String(m.Extension(extension))
	if s == nil {
		return r, nil
	}
	var required uint8
	var listed cryptobyte.String
	// Bytes after the lists are room to grow.
	ok := s.ReadUint8(&required) && required <= 1 && s.ReadUint32(&r.Floor) && s.ReadUint16LengthPrefixed(&listed) &&
		codec.ReadList(&s, &r.Breaks, func(s *cryptobyte.String, b *Breaks) bool { return s.ReadUint32(&b.Day) && s.ReadUint8(&b.Count) })
	for ok && !listed.Empty() {
		var life Life
		ok = readLife(&listed, &life) && (r.Lives == nil || r.Lives[len(r.Lives)-1].Shard < life.Shard)
		r.Lives = append(r.Lives, life)
	}
	if r.Required = required == 1; !ok || !s.Empty() && !r.readAbsentees(&s) {
		return Record{}, errors.New("the manifest's record of the ledger's lives is malformed")
	}
	return r, nil
}

// Set replaces the record of m.
func Set(m *manifest.Manifest, r Record) {
	if !r.Required && r.Floor == 0 && len(r.Lives)+len(r.Breaks) == 0 {
		m.SetExtension(extension, nil)
		return
	}
	var b cryptobyte.Builder
	var required uint8
	if r.Required {
		required = 1
	}
	b.AddUint8(required)
	b.AddUint32(r.Floor)
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
		for _, life := range r.Lives {
			addLife(b, life)
		}
	})
	codec.AddList(&b, r.Breaks, func(b *cryptobyte.Builder, e Breaks) {
		b.AddUint32(e.Day)
		b.AddUint8(e.Count)
	})
	r.addAbsentees(&b)
	m.SetExtension(extension, b.BytesOrPanic())
}

// addAbsentees writes the list only if it has entries. A controller of v0.7 drops it, after which no earlier seal counts.
func (r Record) addAbsentees(b *cryptobyte.Builder) {
	var list cryptobyte.Builder
	for _, life := range r.Lives {
		for place, a := range life.Absentees {
			if !a.Listed() {
				continue
			}
			var awaited uint8
			if a.Awaited {
				awaited = 1
			}
			list.AddUint16(life.Shard)
			list.AddUint8(uint8(place)) //nolint:gosec // It is below MaxPlaces.
			list.AddUint8(awaited)
			list.AddUint32(a.Life)
			list.AddUint16(a.Run.Generation)
			list.AddUint32(a.Run.Number)
			list.AddUint64(a.Run.ID)
		}
	}
	if entries := list.BytesOrPanic(); len(entries) > 0 {
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(entries) })
	}
}

func (r Record) readAbsentees(s *cryptobyte.String) bool {
	var list cryptobyte.String
	if !s.ReadUint16LengthPrefixed(&list) {
		return false
	}
	for !list.Empty() {
		var shard uint16
		var place, awaited uint8
		var a Absentee
		ok := list.ReadUint16(&shard) && list.ReadUint8(&place) && place < MaxPlaces && list.ReadUint8(&awaited) && awaited <= 1 &&
			list.ReadUint32(&a.Life) && list.ReadUint16(&a.Run.Generation) && list.ReadUint32(&a.Run.Number) && list.ReadUint64(&a.Run.ID)
		i, listed := r.find(shard)
		if !ok || !listed || !a.Listed() {
			return false
		}
		a.Awaited = awaited == 1
		r.Lives[i].Absentees[place] = a
	}
	return true
}

func addLife(b *cryptobyte.Builder, l Life) {
	b.AddUint16(l.Shard)
	b.AddUint32(l.Number)
	b.AddUint8(uint8(l.Origin))
	b.AddUint32(l.First)
	b.AddUint32(l.Last)
	founders := l.Founders[:]
	for len(founders) > 0 && founders[len(founders)-1] == (Run{}) {
		founders = founders[:len(founders)-1]
	}
	codec.AddList(b, founders, func(b *cryptobyte.Builder, r Run) {
		b.AddUint16(r.Generation)
		b.AddUint64(r.ID)
	})
}

func readLife(s *cryptobyte.String, l *Life) bool {
	var founders []Run
	return s.ReadUint16(&l.Shard) && s.ReadUint32(&l.Number) && s.ReadUint8((*uint8)(&l.Origin)) && l.Origin < origins &&
		s.ReadUint32(&l.First) && s.ReadUint32(&l.Last) &&
		codec.ReadList(s, &founders, func(s *cryptobyte.String, r *Run) bool { return s.ReadUint16(&r.Generation) && s.ReadUint64(&r.ID) }) &&
		copy(l.Founders[:], founders) == len(founders)
}
