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
				if from := voters[order[1]]; seed%25 < 2 { // It has mended its journal.
					from.journal = nil
					from.Rewrite(new(Rewrite))
					from.commit()
				}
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

// Spenders would show a mark that is on no disk, and a restart would take that disk for an old one.
func TestABallotsMarkIsThatOfItsCommit(t *testing.T) {
	v := claimVoters(Three)[0]
	var stored Mark
	for range 3 {
		var b Ballot
		if v.Vote(slot.ClaimedBy([]Owner{5}), &b); v.Pending() {
			c, _ := v.Take()
			stored = c.Mark
		}
		if b.Verdicts[1] != Yes || b.Mark == 0 || b.Mark != stored {
			t.Fatalf("the ballot is %+v, and the disk has mark %d", b, stored)
		}
	}
}

func TestAClaimIsNoPlainSpendInAMendedOrRefilledJournal(t *testing.T) {
	for name, rewrite := range map[string]func(v, peer *claimVoter){
		"mended": func(v, _ *claimVoter) {
			v.Rewrite(new(Rewrite))
			v.commit()
		},
		"refilled": func(v, peer *claimVoter) {
			v.start(Three, 0)
			v.copy(peer)
			v.grants(5)
		},
	} {
		voters := claimVoters(Three)
		voters[0].grants(5)
		voters[1].copy(voters[0])
		voters[0].journal = nil
		rewrite(voters[0], voters[1])
		if voters[2].copy(voters[0]); voters[2].grants(6) || !voters[2].grants(5) || !slices.Contains(voters[0].journal, slot.Digest) {
			t.Errorf("a copy of a %s journal takes a rival or refuses the owner, or that journal lacks the slot", name)
		}
	}
}
