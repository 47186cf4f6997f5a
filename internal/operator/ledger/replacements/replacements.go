// Package replacements is the manifest's list of the machines that have replaced ledger replicas. Only servers link it.
//
// Replaced machines may still run, and be a quorum for a spender that lacks its new folder. But no spender takes a token
// before it has a manifest that issues under the token's epoch. So a shard voids only by a manifest that lists its
// new machines, and spenders count no ballot of a machine whose successor is listed.
package replacements

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

const extension manifest.ExtensionType = 40

// An Entry says which machine holds a replica's place.
type Entry struct {
	Shard   uint16       `json:"shard"`
	Name    string       `json:"name"`
	Machine core.Machine `json:"machine"`
}

// A List has at most one entry for each name.
type List []Entry

// In returns the list of m, which may be nil.
func In(m *manifest.Manifest) (l List) {
	if m == nil {
		return nil
	}
	s := cryptobyte.String(m.Extension(extension))
	var e Entry
	for s.ReadUint16(&e.Shard) && codec.ReadText(&s, &e.Name) && s.ReadUint16(&e.Machine.Generation) && s.ReadUint32(&e.Machine.Replacement) {
		l = append(l, e)
	}
	return l
}

// Set replaces the list of m. The names are those of certificates, and so have at most 63 bytes.
func Set(m *manifest.Manifest, l List) {
	var b cryptobyte.Builder
	for _, e := range l {
		b.AddUint16(e.Shard)
		codec.AddText(&b, e.Name)
		b.AddUint16(e.Machine.Generation)
		b.AddUint32(e.Machine.Replacement)
	}
	m.SetExtension(extension, b.BytesOrPanic())
}

// Machine returns the machine in a replica's place. A replica that is not listed has its first.
func (l List) Machine(shard uint16, name string) core.Machine {
	for _, e := range l {
		if e.Shard == shard && e.Name == name {
			return e.Machine
		}
	}
	return core.Machine{}
}

// Lacks reports whether e is a later machine than the listed one. A twin is not, so of two twins the first stays listed.
func (l List) Lacks(e Entry) bool {
	listed := l.Machine(e.Shard, e.Name)
	return listed != e.Machine && listed.Latest(e.Machine) == e.Machine
}

// With returns the list with e in its place, if it lacks e.
func (l List) With(e Entry) List {
	if !l.Lacks(e) {
		return l
	}
	return append(slices.DeleteFunc(slices.Clone(l), func(old Entry) bool { return old.Name == e.Name }), e)
}
