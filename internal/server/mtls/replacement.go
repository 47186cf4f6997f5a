package mtls

import (
	"maps"
	"slices"
)

// A ReplacementID is drawn at random for each machine that replaces another. Two replacements that were made
// from the same old topology have the same generation, and only this tells them apart. Zero is none.
type ReplacementID uint32

// Replacements gives the ID of the one machine that is accepted in a name's lowest accepted generation.
// It follows Removed in an authority's file.
type Replacements map[Peer]ReplacementID

const replacementsBlock = "BLINDLOT REPLACEMENTS"

// PEM encodes r, or returns nothing if r is empty.
func (r Replacements) PEM() []byte { return encodeList(replacementsBlock, r) }

// Replacement returns the ID in the identity's own certificate.
func (id *Identity) Replacement() ReplacementID { return HolderOf(id.pair.Current().Leaf).Replacement }

// Replacements returns those that the identity's files now list.
func (id *Identity) Replacements() Replacements {
	all := Replacements{}
	for authorities := range maps.Values(id.currentTrust().authorities) {
		for _, a := range authorities {
			for peer, replacement := range a.replacements {
				if slices.Contains(a.roles, peer.Role) {
					all[peer] = replacement
				}
			}
		}
	}
	return all
}
