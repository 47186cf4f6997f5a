package core

import "slices"

// A claim is a spend of quota that names its owner, and may be repeated: a replica says yes as long as every vote
// that it knows of for that digest went to one of the owners named. So an issuer whose reply was lost can ask again.
// If a quorum says yes to a claim, no owner that it leaves out has had a quorum or will get one.
//
// Votes are stored as further digests of the epoch, so journals and copies hold nothing new.

// An Owner is a random number that an issuer keeps to itself.
type Owner uint64

// MaxOwners is the most owners that one claim may name.
const MaxOwners = 64

// ownerEpoch closed in 1970. A replica that knows no claims answers Closed for it, and takes the claim for a plain spend.
var ownerEpoch = Epoch{Kind: Quota}

// ClaimedBy returns the entries that stand for a claim in a list of spends.
func (s Spend) ClaimedBy(owners []Owner) []Spend {
	entries := make([]Spend, 0, len(owners)+1)
	for _, owner := range owners {
		entries = append(entries, Spend{Epoch: ownerEpoch, Digest: uint64(owner)})
	}
	return append(entries, s)
}

// NamesOwner reports whether s is no spend, but an owner of the next one in its list.
func (s Spend) NamesOwner() bool { return s.Epoch == ownerEpoch && s.Seal == 0 }

// derive returns a digest that stands for a fact about another digest. It uses the finalizer of SplitMix64, which is a permutation.
func derive(digest, fact uint64) uint64 {
	mix := func(x uint64) uint64 {
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		return x ^ x>>31
	}
	return mix(mix(digest+0x9e3779b97f4a7c15) ^ fact)
}

// voted stands for "this voter said yes to a claim of digest", and votedFor adds to whose. A voter is a replica's index or a run.
func voted(digest, voter uint64) uint64 { return derive(digest, voter) }

func votedFor(digest, voter uint64, owner Owner) uint64 {
	return derive(voted(digest, voter), uint64(owner))
}

// spendQuota reports whether the replica says yes to a claim, or with no owners to a plain spend, and stores that vote.
func (r *Replica) spendQuota(s Spend, owners []Owner) bool {
	set, self, run := r.set(s.Epoch), uint64(r.config.Index), uint64(r.Run())
	opposes := func(voter uint64) bool {
		return set.Has(voted(s.Digest, voter)) &&
			!slices.ContainsFunc(owners, func(o Owner) bool { return set.Has(votedFor(s.Digest, voter, o)) })
	}
	for i := range r.config.Shape.Replicas() {
		if opposes(uint64(i)) {
			return false
		}
	}
	switch {
	case opposes(run):
		return false
	case len(owners) == 0:
		return r.spendOnce(s.Epoch, s.Digest)
	case set.Has(s.Digest) && !set.Has(voted(s.Digest, self)):
		return false // some replica said yes to a plain spend
	}
	if !set.Has(voted(s.Digest, self)) {
		r.spendOnce(s.Epoch, votedFor(s.Digest, self, owners[0]))
	}
	// The digest itself is stored for replicas that know no claims.
	if set.Add(voted(s.Digest, self)); set.Add(s.Digest) {
		r.recordHeld(s.Epoch, s.Digest)
	}
	// A peer that this run has not copied may yet bring a vote from a lost disk, under the same index. So the run also keeps
	// its votes apart, in memory. The next run needs none of that, since it copies another voter of every accepted claim.
	if set.Add(voted(s.Digest, run)) {
		set.Add(votedFor(s.Digest, run, owners[0]))
	}
	return true
}

// recordHeld puts digests that the replica holds into the next commit. One that it holds for a claim is
// followed by the replica's vote, by which withoutClaimed tells it from a plain spend.
func (r *Replica) recordHeld(e Epoch, digests ...uint64) {
	if e.Kind != Quota {
		r.record(e, digests...)
		return
	}
	for _, digest := range digests {
		r.record(e, digest)
		if vote := voted(digest, uint64(r.config.Index)); r.sets[e].Has(vote) {
			r.record(e, vote)
		}
	}
}

// withoutClaimed returns the first n digests of a peer's batch, less those that the peer stored for a claim.
// Its votes stand in for them, and would otherwise read as plain spends, which shut out the owner too.
func withoutClaimed(b *Batch, n, peer int) []uint64 {
	if b.Epoch.Kind != Quota {
		return b.Digests[:n]
	}
	kept := make([]uint64, 0, n)
	for i, digest := range b.Digests[:n] {
		if i+1 == len(b.Digests) || b.Digests[i+1] != voted(digest, uint64(peer)) {
			kept = append(kept, digest)
		}
	}
	return kept
}
