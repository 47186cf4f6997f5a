package core

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/digestset"
)

// A claim is a spend of quota that names its owners, and may be repeated, so an issuer whose reply was lost can ask again.
// If a quorum says yes to a claim, no claim that names none of its owners has had a quorum or will get one.

// An Owner is a random number that an issuer keeps to itself.
type Owner uint64

// MaxOwners is the most owners that one claim may name.
const MaxOwners = 64

// ownerEpoch closed in 1970. In a list of spends it marks an entry that names an owner.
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

func claimsOf(quota Epoch) Epoch { return Epoch{Claims, quota.Number} }

// spendQuota reports whether the replica says yes to a claim, or with no owners to a plain spend, and stores that vote.
func (r *Replica) spendQuota(s Spend, owners []Owner) bool {
	if r.refusedInLifeZero(s, owners) {
		return false
	}
	e := claimsOf(s.Epoch)
	switch claims := r.claimSet(e); {
	case len(owners) == 0:
		return !claims.has(s.Digest) && r.spendOnce(s.Epoch, s.Digest)
	case r.state.Life == 0:
		r.claimInLifeZero(s, owners[0])
		return true
	default:
		if claims.addFirst(s.Digest, owners[0]) {
			r.record(e, s.Digest, uint64(owners[0]))
		}
		return claims.vote(s.Digest, owners, r.runCount)
	}
}

func (r *Replica) claimSet(e Epoch) *claimSet {
	if r.claims[e] == nil {
		r.claims[e] = new(claimSet)
	}
	return r.claims[e]
}

// claimBits is how many top bits of a slot's digest choose its map. A map is listed in one step, which no vote should wait long for.
const claimBits = 8

// A claimSet has, for each slot of one quota epoch, every owner that this replica or a copied one has said yes to.
type claimSet struct {
	slots [1 << claimBits]map[uint64]slot
	// rivals has the owners after the first, in the order in which they came.
	rivals map[uint64][]Owner
	len    int
}

type slot struct {
	first Owner
	// run is the last of this process's runs that has said yes, and rivals is how many the slot had at that run's first yes.
	run, rivals uint32
}

func (c *claimSet) mapOf(digest uint64) *map[uint64]slot { return &c.slots[digest>>(64-claimBits)] }

func (c *claimSet) has(digest uint64) bool {
	_, has := (*c.mapOf(digest))[digest]
	return has
}

// addFirst gives the slot an owner, if it has none.
func (c *claimSet) addFirst(digest uint64, owner Owner) (added bool) {
	if c.has(digest) {
		return false
	}
	slots := c.mapOf(digest)
	if *slots == nil {
		*slots = map[uint64]slot{}
	}
	(*slots)[digest] = slot{first: owner}
	c.len++
	return true
}

// addAll takes slots and owners in turn, and returns the pairs that were new.
func (c *claimSet) addAll(pairs []uint64) (added []uint64) {
	for pair := range slices.Chunk(pairs, 2) {
		digest, owner := pair[0], Owner(pair[1])
		if !c.addFirst(digest, owner) {
			if (*c.mapOf(digest))[digest].first == owner || slices.Contains(c.rivals[digest], owner) {
				continue
			}
			if c.rivals == nil {
				c.rivals = map[uint64][]Owner{}
			}
			c.rivals[digest] = append(c.rivals[digest], owner)
		}
		added = append(added, pair...)
	}
	return added
}

// vote says yes if the claim names every owner that the slot has. A run that has said yes before ignores the rivals that it has
// copied since. None of those can win without naming the owners that this run had, and the winner's issuer can still ask again.
func (c *claimSet) vote(digest uint64, owners []Owner, run uint32) bool {
	slots, rivals := *c.mapOf(digest), c.rivals[digest]
	s := slots[digest]
	if s.run == run {
		rivals = rivals[:s.rivals]
	}
	if !slices.Contains(owners, s.first) || slices.ContainsFunc(rivals, func(o Owner) bool { return !slices.Contains(owners, o) }) {
		return false
	}
	slots[digest] = slot{s.first, run, uint32(len(rivals))}
	return true
}

// part is digestset.Set.Part for pairs.
func (c *claimSet) part(i int) (pairs []uint64, next int) {
	const step = digestset.Parts >> claimBits
	for digest, s := range c.slots[i/step] {
		pairs = append(pairs, digest, uint64(s.first))
		for _, rival := range c.rivals[digest] {
			pairs = append(pairs, digest, uint64(rival))
		}
	}
	return pairs, (i/step + 1) * step
}
