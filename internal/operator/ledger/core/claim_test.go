package core

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

var someSlot = Spend{Epoch: Epoch{Quota, 1}, Digest: 77}

// A claimVoter is a replica with its journal, which holds only votes on someSlot.
type claimVoter struct {
	*Replica
	life    uint32
	journal []Batch
}

// start begins a process on the journal.
func (v *claimVoter) start(shape Shape, index int) {
	v.Replica = New(Config{Shape: shape, Index: index, Chunk: 100, Rand: cryptorand.Reader})
	v.HoldKeys(map[uint16]uint64{0: 0})
	v.Follow(lives.Life{Number: v.life}, Floors{}, []Terms{{Epoch: someSlot.Epoch}})
	for _, b := range v.journal {
		if b.Epoch.Kind == Claims {
			v.LoadClaims(b)
		} else {
			v.set(b.Epoch).AddAll(b.Digests)
		}
	}
	v.phase = voting
}

func claimVoters(shape Shape, life uint32) []*claimVoter {
	voters := make([]*claimVoter, shape.Replicas())
	for i := range voters {
		voters[i] = &claimVoter{life: life}
		voters[i].start(shape, i)
	}
	return voters
}

func (v *claimVoter) commit() {
	c, _ := v.Take()
	v.journal = append(v.journal, c.Batches...)
}

// mend writes the journal again from memory.
func (v *claimVoter) mend() {
	v.journal = nil
	v.LoseJournal()
	v.commit()
}

func (v *claimVoter) wins(owners ...Owner) bool {
	var b Ballot
	v.Vote(someSlot.ClaimedBy(owners), &b)
	v.commit()
	return b.Verdicts[len(owners)] == Yes
}

func (v *claimVoter) copy(from *claimVoter) {
	v.absorb(from.config.Index, &Reply{Batches: slices.Clone(from.journal)})
	v.commit()
}

// hasSlot reports whether a replica of release 3c689641 would find the slot in the journal.
func (v *claimVoter) hasSlot() bool {
	return slices.ContainsFunc(v.journal, func(b Batch) bool { return b.Epoch == someSlot.Epoch && slices.Contains(b.Digests, someSlot.Digest) })
}

func inEachLife(t *testing.T, test func(t *testing.T, life uint32)) {
	t.Run("life 0", func(t *testing.T) { test(t, 0) })
	t.Run("life 1", func(t *testing.T) { test(t, 1) })
}

// Only one disk is wrong at a time. Votes that are stored by the voter's place, as in life 0, give the slot to both.
func TestAnOldDiskBringsBackNoOwnerThatHasLost(t *testing.T) {
	voters := claimVoters(Three, 1)
	restart := func(i int, journal []Batch) {
		voters[i].journal = journal
		voters[i].start(Three, i)
		voters[i].copy(voters[(i+1)%3])
		voters[i].copy(voters[(i+2)%3])
	}
	voters[0].wins(5)
	snapshot := slices.Clone(voters[0].journal)
	restart(0, nil)
	if !voters[0].wins(6) || !voters[1].wins(6) {
		t.Fatal("the second owner did not win")
	}
	restart(1, nil)
	restart(0, snapshot)
	if voters[0].wins(5) && voters[2].wins(5) {
		t.Error("the slot went to two owners")
	}
}

func TestARunRepeatsItsYesThoughItHasCopiedARival(t *testing.T) {
	voters := claimVoters(Three, 1)
	voters[0].wins(5)
	voters[1].wins(6)
	if voters[0].copy(voters[1]); !voters[0].wins(5) || voters[0].wins(6) {
		t.Error("the run refused its owner, or took the rival")
	}
	voters[0].beginRun()
	if voters[0].phase = voting; voters[0].wins(5) || !voters[0].wins(5, 6) {
		t.Error("a later run took one owner alone, or refused both together")
	}
}

func TestACopiedClaimShutsOutAllButItsOwner(t *testing.T) {
	inEachLife(t, func(t *testing.T, life uint32) {
		voters := claimVoters(Three, life)
		voters[0].wins(5)
		voters[1].copy(voters[0])
		voters[2].copy(voters[1])
		for i, v := range voters {
			v.start(Three, i)
			if v.wins(6) || v.wins() || !v.wins(5) || !v.wins(6, 5) {
				t.Errorf("replica %d took another owner or a plain spend, or refused the owner", i)
			}
			if life == 0 && !v.hasSlot() {
				t.Errorf("release 3c689641 would not find the slot in the journal of replica %d", i)
			}
		}
	})
}

func TestAPlainSpendAndATokenGetNoSecondYes(t *testing.T) {
	inEachLife(t, func(t *testing.T, life uint32) {
		voters := claimVoters(Three, life)
		voters[0].wins(5)
		voters[1].wins()
		voters[1].copy(voters[0])
		voters[2].copy(voters[1])
		if voters[1].wins() || voters[1].wins(5) || voters[2].wins(5) {
			t.Error("a slot that was spent got another yes")
		}
		r, b := voter(), new(Ballot)
		if r.Vote(slices.Repeat(Spend{Digest: 1}.ClaimedBy([]Owner{5}), 2), b); b.Verdicts[1] != Yes || b.Verdicts[3] != Spent {
			t.Errorf("a token with an owner got %v", b.Verdicts)
		}
	})
}

func TestAVoteFromALostDiskLetsInNoSecondOwner(t *testing.T) {
	inEachLife(t, func(t *testing.T, life uint32) {
		voters := claimVoters(Five, life)
		voters[0].wins(5)
		voters[4].copy(voters[0])
		voters[0].journal = nil
		voters[0].start(Five, 0)
		voters[0].wins(6)
		if voters[0].copy(voters[4]); voters[0].wins(5) {
			t.Error("one run said yes to two owners")
		}
	})
}

// Owner 0 stands for a plain spend. Replicas restart and copy, and one may lose its disk.
func TestOnlyOneOwnerWinsAClaimAndAllTogetherAlwaysDo(t *testing.T) {
	inEachLife(t, func(t *testing.T, life uint32) {
		for seed := range uint64(5000) {
			random, shape := rand.New(rand.NewPCG(seed, 0)), Shape(seed%2)
			voters, winners := claimVoters(shape, life), map[Owner]bool{}
			plain, mayLoseDisk := seed%4 == 0, true
			claim := func(asked int, owners ...Owner) bool {
				yeses := 0
				for _, i := range random.Perm(len(voters))[:asked] {
					if voters[i].wins(slices.DeleteFunc(slices.Clone(owners), func(o Owner) bool { return o == 0 })...) {
						yeses++
					}
				}
				return yeses >= shape.Quorum()
			}
			for range 20 {
				switch order, owner := random.Perm(len(voters)), Owner(random.IntN(4)); random.IntN(4) {
				case 0:
					if from := voters[order[1]]; seed%25 < 2 { // It has mended its journal.
						from.mend()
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
	})
}

func TestAClaimIsNoPlainSpendInAMendedOrRefilledJournal(t *testing.T) {
	inEachLife(t, func(t *testing.T, life uint32) {
		for name, rewrite := range map[string]func(v, peer *claimVoter){
			"mended": func(v, _ *claimVoter) {
				v.mend()
			},
			"refilled": func(v, peer *claimVoter) {
				v.start(Three, 0)
				v.copy(peer)
				v.wins(5)
			},
		} {
			voters := claimVoters(Three, life)
			voters[0].wins(5)
			voters[1].copy(voters[0])
			voters[0].journal = nil
			rewrite(voters[0], voters[1])
			if voters[2].copy(voters[0]); voters[2].wins(6) || !voters[2].wins(5) || life == 0 && !voters[0].hasSlot() {
				t.Errorf("a copy of a %s journal takes a rival or refuses the owner, or that journal lacks the slot", name)
			}
		}
	})
}
