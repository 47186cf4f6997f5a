package amend

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// SameEpoch reports whether e and other agree in every field that both have.
func SameEpoch(e manifest.LedgerEpoch, other manifest.LedgerEpoch) bool {
	return e.Kind == other.Kind && e.Number == other.Number && e.DigestKey == other.DigestKey && !contradict(e.Members, other.Members) &&
		slices.Equal(e.Shards, other.Shards) && (other.KeyCheck == 0 || Admits(e, other.KeyCheck))
}

// contradict reports whether both list some shard, and differently.
func contradict(all manifest.ShardMembers, other manifest.ShardMembers) bool {
	for shard, members := range all {
		if theirs, listed := other[shard]; listed && !SameMembers(members, theirs) {
			return true
		}
	}
	return false
}

// SameMembers reports whether both name the same replicas, in the same order, on the same terms.
func SameMembers(m manifest.Members, other manifest.Members) bool {
	return m.Region == other.Region && m.Quorum == other.Quorum && slices.Equal(m.Names, other.Names)
}

// Admits reports whether the digest key with that check value may be the epoch's.
func Admits(e manifest.LedgerEpoch, check manifest.KeyCheck) bool {
	return e.KeyCheck == 0 || e.KeyCheck == check
}
