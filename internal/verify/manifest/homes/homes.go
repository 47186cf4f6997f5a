// Package homes says which region's ledger shards decide on each spend. Only servers and monitors link it.
//
// An epoch of a fleet with several regions has a shard map for each. A token's nonce and its epoch give its one home,
// so that no two regions can each accept it. An account's quota is counted in every home apart.
// docs/protocol/ledger.md has the rules.
package homes

import (
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/codec"
)

const extension manifest.ExtensionType = 28

// NoShard is the number of no shard. A token epoch that has several homes gives it in place of a shard map, so a gateway or
// a replica that knows no homes can accept nothing in that epoch. It would otherwise take every region's tokens for its own.
const NoShard = math.MaxUint16

// A Home is one region's shard map in an epoch.
type Home struct {
	Tag    pool.Tag
	Shards []uint16
}

// A List holds an epoch's homes. The first has the zero tag.
type List []Home

// Shards returns the shard map of a home, or nil if l lacks it.
func (l List) Shards(tag pool.Tag) []uint16 {
	if i := slices.IndexFunc(l, func(h Home) bool { return h.Tag == tag }); i >= 0 {
		return l[i].Shards
	}
	return nil
}

// With returns the shard map that has a shard, or nil.
func (l List) With(shard uint16) []uint16 {
	if i := slices.IndexFunc(l, func(h Home) bool { return slices.Contains(h.Shards, shard) }); i >= 0 {
		return l[i].Shards
	}
	return nil
}

// For returns the one home that may accept the token with a nonce.
func (l List) For(nonce [32]byte) pool.Tag {
	if tag := pool.TagIn(nonce); l.Shards(tag) != nil {
		return tag
	}
	return pool.Tag{}
}

// An Epoch is an open one with its homes, which take the place of its Shards.
type Epoch struct {
	manifest.LedgerEpoch
	Homes List
}

// Continues reports whether e may follow the same epoch of an earlier manifest. Only an epoch of quota may gain homes:
// no spend moves by that.
func (e Epoch) Continues(earlier Epoch) bool {
	kept := e.Homes
	if e.Kind == manifest.Quota {
		kept = kept[:min(len(kept), len(earlier.Homes))]
	}
	return amend.SameEpoch(earlier.LedgerEpoch, e.LedgerEpoch) &&
		slices.EqualFunc(kept, earlier.Homes, func(a, b Home) bool { return a.Tag == b.Tag && slices.Equal(a.Shards, b.Shards) })
}

// Epochs returns the open epochs of m, in its order.
func Epochs(m *manifest.Manifest) []Epoch {
	var listed []Epoch
	if s := cryptobyte.String(m.Extension(extension)); !codec.ReadList(&s, &listed, readEpoch) {
		listed = nil // A token epoch that had homes is then left with NoShard.
	}
	open := make([]Epoch, len(m.Ledger))
	for i, e := range m.Ledger {
		open[i] = Epoch{e, List{{Shards: e.Shards}}}
		if own, found := Find(listed, e.Kind, e.Number); found {
			open[i].Homes = own.Homes
		}
	}
	return open
}

// Find looks for an epoch among those that are open.
func Find(open []Epoch, kind manifest.LedgerKind, number uint32) (_ Epoch, found bool) {
	if i := slices.IndexFunc(open, func(e Epoch) bool { return e.Kind == kind && e.Number == number }); i >= 0 {
		return open[i], true
	}
	return Epoch{}, false
}

func readEpoch(s *cryptobyte.String, e *Epoch) bool {
	return s.ReadUint8((*uint8)(&e.Kind)) && s.ReadUint32(&e.Number) && codec.ReadList(s, (*[]Home)(&e.Homes), func(s *cryptobyte.String, h *Home) bool {
		return s.CopyBytes(h.Tag[:]) && codec.ReadList(s, &h.Shards, (*cryptobyte.String).ReadUint16) && len(h.Shards) > 0
	}) && len(e.Homes) > 1
}

// SetEpochs replaces the open epochs of m. One that has a single home is written as every release reads it.
func SetEpochs(m *manifest.Manifest, open []Epoch) {
	var listed []Epoch
	m.Ledger = nil
	for _, e := range open {
		if e.Shards = e.Homes[0].Shards; len(e.Homes) > 1 {
			listed = append(listed, e)
		}
		if len(e.Homes) > 1 && e.Kind == manifest.Tokens {
			// Phones go by the length, when they judge whether another token may lie on another shard.
			longest := slices.MaxFunc(e.Homes, func(a, b Home) int { return len(a.Shards) - len(b.Shards) })
			e.Shards = slices.Repeat([]uint16{NoShard}, min(len(longest.Shards), 2))
		}
		m.Ledger = append(m.Ledger, e.LedgerEpoch)
	}
	if listed == nil {
		m.SetExtension(extension, nil)
		return
	}
	var b cryptobyte.Builder
	codec.AddList(&b, listed, func(b *cryptobyte.Builder, e Epoch) {
		b.AddUint8(uint8(e.Kind))
		b.AddUint32(e.Number)
		codec.AddList(b, e.Homes, func(b *cryptobyte.Builder, h Home) {
			b.AddBytes(h.Tag[:])
			codec.AddList(b, h.Shards, (*cryptobyte.Builder).AddUint16)
		})
	})
	m.SetExtension(extension, b.BytesOrPanic())
}

// At returns m as the gateways and issuers of one home see it: each epoch has that home's shards, or none. It must not be changed or encoded.
func At(m *manifest.Manifest, tag pool.Tag) *manifest.Manifest {
	return narrow(m, func(l List) []uint16 { return l.Shards(tag) })
}

// AtShard is At for a ledger replica, whose home is wherever an epoch has its shard.
func AtShard(m *manifest.Manifest, shard uint16) *manifest.Manifest {
	return narrow(m, func(l List) []uint16 { return l.With(shard) })
}

func narrow(m *manifest.Manifest, own func(List) []uint16) *manifest.Manifest {
	if m == nil {
		return nil
	}
	local := *m
	local.Ledger = slices.Clone(m.Ledger)
	for i, e := range Epochs(m) {
		local.Ledger[i].Shards = own(e.Homes)
	}
	return &local
}

// Abroad returns the seats that m's approval puts in other regions than one.
func Abroad(m *manifest.Manifest, home pool.Tag) (seats manifest.Roster) {
	pools, _ := pool.All(m, 0) // With an error there is only the first.
	for _, p := range pools {
		if pool.TagOf(p.Region, pools[0].Region) != home && m.Approval != nil {
			seats = seats.With(p.Roster)
		}
	}
	return seats
}
