package manifest

import (
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// An ExtensionType names one record in a manifest's Extensions.
//
// Extensions is a run of records in rising order of type. Each is its type, a
// 16-bit length and a body that is not empty. Readers skip types that they do not
// know, and writers keep them.
type ExtensionType uint8

// Extension returns the body of a record, which the caller must not change. It
// returns nil if there is none, or if Extensions is not a run of records.
func (m *Manifest) Extension(t ExtensionType) []byte { return m.extensions()[t] }

// SetExtension adds or replaces a record. An empty body removes it. Clones of m
// are not affected. The body must be shorter than MaxEntrySize.
func (m *Manifest) SetExtension(t ExtensionType, body []byte) {
	records := m.extensions()
	records[t] = body
	b := cryptobyte.NewBuilder(nil)
	for _, t := range slices.Sorted(maps.Keys(records)) {
		if len(records[t]) > 0 {
			b.AddUint8(uint8(t))
			codec.AddBytes(b, records[t])
		}
	}
	m.Extensions = b.BytesOrPanic()
}

func (m *Manifest) extensions() map[ExtensionType][]byte {
	records, last := map[ExtensionType][]byte{}, -1
	for s := cryptobyte.String(m.Extensions); !s.Empty(); {
		var t uint8
		var body []byte
		if !s.ReadUint8(&t) || int(t) <= last || !codec.ReadBytes(&s, &body) || len(body) == 0 {
			return map[ExtensionType][]byte{}
		}
		records[ExtensionType(t)], last = body, int(t)
	}
	return records
}
