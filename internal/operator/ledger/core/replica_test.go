package core

import (
	"crypto/rand"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// These cover bounds that the simulation's small schedules do not reach.

func voter() *Replica {
	r := New(Config{Rand: rand.Reader, Chunk: 1 << 16})
	r.HoldKeys(map[uint16]uint64{0: 0})
	r.Start(State{Facts: Facts{Life: 1, Open: []Terms{{}}}}, Position{Writer: 1})
	r.beginVoting(lives.Vector{r.own()})
	return r
}

// A spender with the same wrong key would send this shard tokens that another has accepted.
func TestAReplicaVotesUnderNoOtherDigestKeyThanTheLogs(t *testing.T) {
	for logged, want := range map[uint64]Verdict{0: Yes, 1: WrongTerms} {
		r := voter()
		r.FollowKey(0, logged)
		var b Ballot
		if r.Vote([]Spend{{Digest: 1}}, &b); b.Verdicts[0] != want {
			t.Errorf("if the log has the check value %d, it says %s", logged, b.Verdicts[0])
		}
		r.Close()
	}
}

func spread(i int) uint64 { return uint64(i) * 0x9e3779b97f4a7c15 }

func TestAStalledDiskStopsNoVoteAndIsWrittenAgain(t *testing.T) {
	r := voter()
	defer r.Close()
	const spends = maxBacklog + 10
	var b Ballot
	for i := range spends {
		if ticket := r.Vote([]Spend{{Digest: spread(i)}}, &b); b.Verdicts[0] != Yes || ticket != 0 || r.backlog > maxBacklog {
			t.Fatalf("spend %d gets %s with ticket %d, and %d wait for the disk", i, b.Verdicts[0], ticket, r.backlog)
		}
	}
	r.Stop()
	written, anew := 0, false
	for r.Pending() {
		c, _ := r.Take()
		r.Synced(Position{Writer: 2})
		for _, batch := range c.Batches {
			written += len(batch.Digests)
		}
		if anew = anew || c.Writer != 0; c.State != nil && (c.State.Seal != nil) != (written == spends) {
			t.Errorf("after %d digests, the seal is %v", written, c.State.Seal)
		}
	}
	if written != spends || !anew || r.Rewriting() {
		t.Errorf("%d were written; anew: %v", written, anew)
	}
}

func TestACopyCountsOnlyOnceAllOfItIsIn(t *testing.T) {
	r := voter()
	defer r.Close()
	req := r.Ask(1)
	batch, next := Batch{}, Position{1, 2, 3}
	for i := range 3*absorbAtOnce + 5 {
		batch.Digests = append(batch.Digests, spread(i))
	}
	reply := &Reply{ID: req.ID, Granted: true, Facts: Facts{Life: 1}, Batches: []Batch{batch}, Next: next}
	parts := 1
	for ; r.Receive(1, reply) == ReceiveAgain; parts++ {
		if c, _ := r.Take(); c.State != nil && c.State.Copied[1] == next {
			t.Fatal("the position was committed ahead of its digests")
		}
	}
	if parts != 4 || r.Held(Epoch{}) != len(batch.Digests) || r.State().Copied[1] != next {
		t.Errorf("%d parts, %d held, at %v", parts, r.Held(Epoch{}), r.State().Copied[1])
	}
}

// The set grows from one table to many during the copy.
func TestACopyFromMemoryHasAllThatWasHeldAtItsGrant(t *testing.T) {
	for _, held := range []int{0, 100, 200_000} {
		r, b := voter(), new(Ballot)
		for i := range held {
			r.Vote([]Spend{{Digest: spread(i)}}, b)
		}
		r.LoseJournal()
		req := Request{Life: 1, Run: 5, Number: 1}
		reply, _ := r.Serve(1, req)
		req.Step, req.Challenge = Announce, reply.Challenge
		reply, _ = r.Serve(1, req)
		req.Step, req.Until = Copy, reply.Head
		copied := map[uint64]bool{}
		for n := held; !reply.Done; req.From = reply.Next {
			reply, _ = r.Serve(1, req)
			r.Recite(1, req, reply)
			for _, batch := range reply.Batches {
				for _, digest := range batch.Digests {
					copied[digest] = true
				}
			}
			for end := n + 5000; n < end; n++ {
				r.Vote([]Spend{{Digest: spread(n)}}, b)
			}
		}
		for i := range held {
			if !copied[spread(i)] {
				t.Fatalf("digest %d of %d is missing", i, held)
			}
		}
		r.Close()
	}
}
