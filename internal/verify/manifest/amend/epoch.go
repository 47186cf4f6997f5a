package amend

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// SameEpoch reports whether e and other agree in every field that both have.
func SameEpoch(e manifest.LedgerEpoch, other manifest.LedgerEpoch) bool {
	return e.Kind == other.Kind && e.Number == other.Number && e.DigestKey == other.DigestKey && !contradict(e.Members, other.Members) &&
		slices.Equal(e.Shards, other.Shards) && (other.KeyCheck == 0 || e.Admits(other.KeyCheck))
}

// contradict reports whether both list some shard, and differently.
func contradict(all manifest.ShardMembers, other manifest.ShardMembers) bool {
	for shard, members := range all {
		if theirs, listed := other[shard]; listed && !members.Equal(theirs) {
			return true
		}
	}
	return false
}
