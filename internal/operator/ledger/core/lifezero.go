package core

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// Life 0 is the time in which replicas and spenders of release 3c689641 may run beside these. It has that release's formats,
// and trusts disks as that release does: a ballot waits for its commit, and replicas that start together copy each other.
// So it bears one wrong disk at a time, and no clones. Everything in this file serves life 0, or quota that was claimed in it.

// A Mark is how release 3c689641 tells that a disk is old. A replica only carries marks, so that the release finds none gone back.
type Mark uint64

// Confirm says that this process has heard from the log itself. Before that it takes no part in life 0, which a manifest
// on an old disk would otherwise bring back after it has ended.
func (r *Replica) Confirm() { r.confirmed = true }

// judgeDiskInLifeZero trusts no disk that has never voted, or that is another machine's.
func (r *Replica) judgeDiskInLifeZero() {
	s, self := &r.state, r.config.Index
	if s.Life == 0 && (s.Marks[self] == 0 || s.Machines[self] != r.config.Machine) {
		s.Damaged = true
	}
}

// lifeZeroGoesOn reports whether the log, as far as the replica knows, still lets it be part of life 0.
func (r *Replica) lifeZeroGoesOn() bool {
	if r.state.Life > 0 || r.logged == nil {
		return r.state.Life == 0
	}
	// Replicas that have sealed to end life 0 must not put each other back into it.
	return r.logged.Origin == lives.Trusting || r.logged.Origin == lives.Ending && r.state.Seal == nil
}

func (r *Replica) mayJoinLifeZero() bool { return r.confirmed && r.logged != nil && r.lifeZeroGoesOn() }

func (r *Replica) grantsInLifeZero() bool {
	return r.phase == starting && !r.state.Damaged && r.lifeZeroGoesOn()
}

// waitsInLifeZero reports whether a starting replica should wait for its peers however long they take, since that loses no token.
func (r *Replica) waitsInLifeZero() bool {
	if r.state.Life > 0 {
		return false
	}
	return r.logged == nil || r.logged.Origin == lives.Trusting && (!r.state.Damaged || !r.confirmed)
}

// ticket names the commit that a message must wait for.
func (r *Replica) ticket() Ticket {
	switch {
	case r.state.Life > 0:
		return 0
	case r.Pending():
		return r.taken + 1
	}
	return r.taken
}

func (r *Replica) carryMarks(marks [MaxReplicas]Mark) {
	for i, mark := range marks {
		if mark > r.state.Marks[i] {
			r.state.Marks[i], r.dirty = mark, true
		}
	}
}

// markStart gives a run that begins to vote a mark that is not zero, and that tells a spender of 3c689641 its machine's generation.
func (r *Replica) markStart() {
	if r.state.Life == 0 {
		own := &r.state.Marks[r.config.Index]
		*own = max(*own, Mark(r.config.Machine.Generation)<<48|1)
	}
}

// In life 0 a vote on a claim is stored as further digests of the epoch, by the voter's place.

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

// refusedInLifeZero reports whether a plain spend, or a vote from life 0 for an owner that is not named, stands against s.
func (r *Replica) refusedInLifeZero(s Spend, owners []Owner) bool {
	set := r.set(s.Epoch)
	opposes := func(voter uint64) bool {
		return set.Has(voted(s.Digest, voter)) &&
			!slices.ContainsFunc(owners, func(o Owner) bool { return set.Has(votedFor(s.Digest, voter, o)) })
	}
	for i := range r.config.Shape.Replicas() {
		if opposes(uint64(i)) {
			return true
		}
	}
	return opposes(uint64(r.Run())) || set.Has(s.Digest) && !set.Has(voted(s.Digest, uint64(r.config.Index)))
}

func (r *Replica) claimInLifeZero(s Spend, owner Owner) {
	set, self, run := r.set(s.Epoch), uint64(r.config.Index), uint64(r.Run())
	if !set.Has(voted(s.Digest, self)) {
		r.spendOnce(s.Epoch, votedFor(s.Digest, self, owner))
	}
	if set.Add(voted(s.Digest, self)); set.Add(s.Digest) {
		r.record(s.Epoch, r.withVotes(s.Epoch, []uint64{s.Digest})...)
	}
	// A peer that this run has not copied may yet bring a vote from a lost disk, under the same index. So the run also keeps
	// its votes apart, in memory. The next run needs none of that, since it copies another voter of every accepted claim.
	if set.Add(voted(s.Digest, run)) {
		set.Add(votedFor(s.Digest, run, owner))
	}
}

// withVotes returns digests as they are written. One that the replica holds for a claim is
// followed by its vote, by which withoutClaimed tells it from a plain spend.
func (r *Replica) withVotes(e Epoch, digests []uint64) (written []uint64) {
	if e.Kind != Quota {
		return digests
	}
	for _, digest := range digests {
		written = append(written, digest)
		if vote := voted(digest, uint64(r.config.Index)); r.sets[e].Has(vote) {
			written = append(written, vote)
		}
	}
	return written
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
