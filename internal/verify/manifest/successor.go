package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

// Succeeding is the purpose of an OfflineKey.
type Succeeding struct{}

// Purpose implements sign.Kind.
func (Succeeding) Purpose() string { return "blindlot trust root v1\n" }

// An OfflineKey is one of the app team's keys, which sign successors of the trust root.
type OfflineKey = sign.Key[Succeeding]

// A Successor is the next version of the trust root. Package trustroot judges it.
type Successor struct {
	// Root is the new trust root as JSON, byte for byte as it was signed.
	Root []byte
	// Endorsements are sorted by key, one for each.
	Endorsements []Endorsement
}

// An Endorsement is one offline key's signature over a successor.
type Endorsement struct {
	Key       OfflineKey
	Signature sign.Signature
}

// Endorsed returns how many of keys have signed c for the fleet.
func (c *Successor) Endorsed(fleet string, keys []OfflineKey) int {
	n := 0
	for _, k := range keys {
		i := slices.IndexFunc(c.Endorsements, func(e Endorsement) bool { return e.Key == k })
		if i >= 0 && k.Verify(fleet, c.Root, c.Endorsements[i].Signature) {
			n++
		}
	}
	return n
}

// CompareEndorsements gives the order of a successor's endorsements.
func CompareEndorsements(a, b Endorsement) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// Validate reports why c cannot be logged or used, signatures aside.
func (c *Successor) Validate() error {
	for i := 1; i < len(c.Endorsements); i++ {
		if CompareEndorsements(c.Endorsements[i-1], c.Endorsements[i]) >= 0 {
			return errors.New("trust root's endorsements are repeated or out of order")
		}
	}
	return nil
}

func (c *Successor) read(s *cryptobyte.String) bool {
	return codec.ReadBytes(s, &c.Root) && codec.ReadList(s, &c.Endorsements, func(s *cryptobyte.String, e *Endorsement) bool {
		return s.CopyBytes(e.Key[:]) && s.CopyBytes(e.Signature[:])
	})
}

// ExtensionRootInForce holds a RootName. That has the version, since a log that does not know this extension copies it unchanged past the next successor.
const ExtensionRootInForce ExtensionType = 3

// NamesOtherRoot reports whether m shows that entry is not the successor in force.
func (m *Manifest) NamesOtherRoot(entry []byte) bool {
	named, name := m.Extension(ExtensionRootInForce), m.RootName(entry)
	return bytes.HasPrefix(named, name[:len(name)-tlog.HashSize]) && !bytes.Equal(named, name)
}

// RootName returns how m would name entry as the successor in force.
func (m *Manifest) RootName(entry []byte) []byte {
	hash := tlog.RecordHash(entry)
	return append(binary.BigEndian.AppendUint32(nil, m.RootVersion()), hash[:]...)
}
