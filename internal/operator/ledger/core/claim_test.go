package core

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"testing"
)

var slot = Spend{Epoch: Epoch{Quota, 1}, Digest: 77}

// A claimVoter is a replica with its journal, which holds only votes on slot.
type claimVoter struct {
	*Replica
	journal []uint64
}

// start begins a run on the journal.
func (v *claimVoter) start(shape Shape, index int) {
	v.Replica = New(Config{Shape: shape, Index: index, Rand: cryptorand.Reader})
	v.HoldKeys(map[uint16]uint64{0: 0})
	v.Follow(Floors{}, []Terms{{Epoch: slot.Epoch}})
	v.set(slot.Epoch).AddAll(v.journal)
	v.voting = true
}

func claimVoters(shape Shape) []*claimVoter {
	voters := make([]*claimVoter, shape.Replicas())
	for i := range voters {
		voters[i] = new(claimVoter)
		voters[i].start(shape, i)
	}
	return voters
}

func (v *claimVoter) commit() {
	c, _ := v.Take()
	for _, b := range c.Batches {
		v.journal = append(v.journal, b.Digests...)
	}
}

func (v *claimVoter) grants(owners ...Owner) bool {
	var b Ballot
	v.Vote(slot.ClaimedBy(owners), &b)
	v.commit()
	return b.Verdicts[len(owners)] == Yes
}

func (v *claimVoter) copy(from *claimVoter) {
	v.absorb(from.config.Index, &Reply{Extract: Extract{Batches: []Batch{{slot.Epoch, slices.Clone(from.journal)}}}})
	v.commit()
}

func TestACopiedClaimShutsOutAllButItsOwner(t *testing.T) {
	voters := claimVoters(Three)
	voters[0].grants(5)
	voters[1].copy(voters[0])
	voters[2].copy(voters[1])
	for i, v := range voters {
		v.start(Three, i)
		if v.grants(6) || v.grants() || !v.grants(5) || !v.grants(6, 5) {
			t.Errorf("replica %d took another owner or a plain spend, or refused the owner", i)
		}
		if !slices.Contains(v.journal, slot.Digest) {
			t.Errorf("the last release would not find the slot in the journal of replica %d", i)
		}
	}
}

func TestAPlainSpendAndATokenGetNoSecondYes(t *testing.T) {
	voters := claimVoters(Three)
	voters[0].grants(5)
	voters[1].grants()
	voters[1].copy(voters[0])
	voters[2].copy(voters[1])
	if voters[1].grants() || voters[1].grants(5) || voters[2].grants(5) {
		t.Error("a slot that was spent got another yes")
	}
	r, b := voter(), new(Ballot)
	if r.Vote(slices.Repeat(Spend{Digest: 1}.ClaimedBy([]Owner{5}), 2), b); b.Verdicts[1] != Yes || b.Verdicts[3] != Spent {
		t.Errorf("a token with an owner got %v", b.Verdicts)
	}
}

func TestAVoteFromALostDiskLetsInNoSecondOwner(t *testing.T) {
	voters := claimVoters(Five)
	voters[0].grants(5)
	voters[4].copy(voters[0])
	voters[0].journal = nil
	voters[0].start(Five, 0)
	voters[0].grants(6)
	if voters[0].copy(voters[4]); voters[0].grants(5) {
		t.Error("one run said yes to two owners")
	}
}

// Owner 0 stands for an issuer of the last release. Replicas restart and copy, and one may lose its disk.
func TestOnlyOneOwnerWinsAClaimAndAllTogetherAlwaysDo(t *testing.T) {
	for seed := range uint64(5000) {
		random, shape := rand.New(rand.NewPCG(seed, 0)), Shape(seed%2)
		voters, winners := claimVoters(shape), map[Owner]bool{}
		plain, mayLoseDisk := seed%4 == 0, true
		claim := func(asked int, owners ...Owner) bool {
			yeses := 0
			for _, i := range random.Perm(len(voters))[:asked] {
				if voters[i].grants(slices.DeleteFunc(slices.Clone(owners), func(o Owner) bool { return o == 0 })...) {
					yeses++
				}
			}
			return yeses >= shape.Quorum()
		}
		for range 20 {
			switch order, owner := random.Perm(len(voters)), Owner(random.IntN(4)); random.IntN(4) {
			case 0:
				voters[order[0]].copy(voters[order[1]])
			case 1:
				v := voters[order[0]]
				if mayLoseDisk && random.IntN(2) == 0 {
					v.journal, mayLoseDisk = nil, false
				}
				v.start(shape, order[0])
				for _, i := range order[1 : 1+shape.Quorum()] {
					v.copy(voters[i])
				}
			default:
				if (owner != 0 || plain) && claim(1+random.IntN(len(voters)), owner) {
					winners[owner] = true
				}
			}
		}
		if len(winners) > 1 || !plain && !claim(len(voters), 1, 2, 3) {
			t.Fatalf("seed %d: the winners are %v", seed, winners)
		}
	}
}
