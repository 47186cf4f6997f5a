package manifest

import (
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// ExtensionMembers holds the ShardMembers.
const ExtensionMembers ExtensionType = 19

// Members says who decides on the spends of one ledger shard.
type Members struct {
	// Region is always 0. Package homes gives each shard's region.
	Region uint8 `json:"region,omitempty"`
	// Quorum is how many yeses accept a spend.
	Quorum uint8    `json:"quorum"`
	Names  []string `json:"names"`
}

// ShardMembers holds the members of shards, by number. Those of a shard never change while an open epoch names it.
// A shard that a manifest leaves out has three replicas, and a quorum of two.
type ShardMembers map[uint16]Members

// ShardMembers returns the members that the manifest lists, or nil.
func (m *Manifest) ShardMembers() ShardMembers {
	s, all := cryptobyte.String(m.Extension(ExtensionMembers)), ShardMembers{}
	if !codec.ReadList(&s, new([]Members), func(s *cryptobyte.String, e *Members) bool {
		var shard uint16
		ok := s.ReadUint16(&shard) && s.ReadUint8(&e.Region) && s.ReadUint8(&e.Quorum) && codec.ReadList(s, &e.Names, codec.ReadText)
		all[shard] = *e
		return ok
	}) {
		return nil
	}
	return all
}
