package amend

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// SameEpoch reports whether e and other agree in every field that both have.
func SameEpoch(e manifest.LedgerEpoch, other manifest.LedgerEpoch) bool {
	return e.Kind == other.Kind && e.Number == other.Number && e.DigestKey == other.DigestKey && !contradict(ledgerterms.MembersOf(e), ledgerterms.MembersOf(other)) &&
		slices.Equal(e.Shards, other.Shards) && (ledgerterms.KeyCheckOf(other) == 0 || Admits(e, ledgerterms.KeyCheckOf(other)))
}

// contradict reports whether both list some shard, and differently.
func contradict(all ledgerterms.ShardMembers, other ledgerterms.ShardMembers) bool {
	for shard, members := range all {
		if theirs, listed := other[shard]; listed && !SameMembers(members, theirs) {
			return true
		}
	}
	return false
}

// SameMembers reports whether both name the same replicas, in the same order, on the same terms.
func SameMembers(m ledgerterms.Members, other ledgerterms.Members) bool {
	return m.Region == other.Region && m.Quorum == other.Quorum && slices.Equal(m.Names, other.Names)
}

// Admits reports whether the digest key with that check value may be the epoch's.
func Admits(e manifest.LedgerEpoch, check ledgerterms.KeyCheck) bool {
	logged := ledgerterms.KeyCheckOf(e)
	return logged == 0 || logged == check
}
