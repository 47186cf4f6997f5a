// Package ledgerterms reads and writes what a manifest says of its ledger epochs beside their shards: the check values of
// their digest keys, and the members of those shards. Only servers need these, so a phone keeps them as bytes.
package ledgerterms

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A KeyCheck tells two digest keys of one ID apart, and tells nothing else of the key.
type KeyCheck uint64

// MarshalText gives the value in hex, since many JSON tools would round a number of this size.
func (c KeyCheck) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(c)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *KeyCheck) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("%q is not 16 hexadecimal digits", text)
	}
	*c = KeyCheck(n)
	return nil
}

// DigestChecks holds the check value of each digest key, by ID, that an open epoch names or that the log is set to use next.
// One never changes while an open epoch names that ID.
type DigestChecks map[uint16]KeyCheck

// Marshal returns the value of manifest.ExtensionDigestChecks, which is nil for no checks.
func (checks DigestChecks) Marshal() []byte {
	if len(checks) == 0 {
		return nil
	}
	var b cryptobyte.Builder
	codec.AddList(&b, slices.Sorted(maps.Keys(checks)), func(b *cryptobyte.Builder, id uint16) {
		b.AddUint16(id)
		b.AddUint64(uint64(checks[id]))
	})
	return b.BytesOrPanic()
}

// eachCheck visits the entries of a list of checks, or none if the list is cut short. It allocates nothing, since each spend calls it.
func eachCheck(raw string, visit func(id uint16, check KeyCheck)) {
	const entrySize = 2 + 8
	if raw == "" || len(raw) < 1+int(raw[0])*entrySize {
		return
	}
	for i := range int(raw[0]) {
		entry := []byte(raw[1+i*entrySize:][:entrySize])
		visit(binary.BigEndian.Uint16(entry), KeyCheck(binary.BigEndian.Uint64(entry[2:])))
	}
}

// ChecksIn returns the check values that a manifest has. Those of earlier releases have none.
func ChecksIn(m *manifest.Manifest) DigestChecks {
	checks := DigestChecks{}
	eachCheck(string(m.Extension(manifest.ExtensionDigestChecks)), func(id uint16, check KeyCheck) { checks[id] = check })
	return checks
}

// KeyCheckOf returns the check value of an epoch's digest key, or zero if its manifest has none.
func KeyCheckOf(e manifest.LedgerEpoch) (found KeyCheck) {
	eachCheck(e.RawChecks, func(id uint16, check KeyCheck) {
		if id == e.DigestKey {
			found = check
		}
	})
	return found
}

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

// Marshal returns the value of manifest.ExtensionMembers, which is nil for no shards.
func (all ShardMembers) Marshal() []byte {
	if len(all) == 0 {
		return nil
	}
	var b cryptobyte.Builder
	codec.AddList(&b, slices.Sorted(maps.Keys(all)), func(b *cryptobyte.Builder, shard uint16) {
		b.AddUint16(shard)
		b.AddBytes([]byte{all[shard].Region, all[shard].Quorum})
		codec.AddList(b, all[shard].Names, codec.AddText)
	})
	return b.BytesOrPanic()
}

// MembersIn returns the members that a manifest lists, or nil.
func MembersIn(m *manifest.Manifest) ShardMembers {
	return parseMembers(m.Extension(manifest.ExtensionMembers))
}

// MembersOf is MembersIn for the manifest that lists an epoch.
func MembersOf(e manifest.LedgerEpoch) ShardMembers { return parseMembers([]byte(e.RawMembers)) }

func parseMembers(s cryptobyte.String) ShardMembers {
	all := ShardMembers{}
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
