package consensus

import (
	"math/rand/v2"
	"testing"
)

func TestAnUnmarkedDiskIsDiscardedBesideAnEmptyPeer(t *testing.T) {
	own, marked := Position{Term: 4, Index: 1100}, Position{Term: firstEra.firstTerm() + 1, Index: 20}
	for _, c := range []struct {
		reports []Position
		want    Position
	}{
		{[]Position{marked, marked, marked}, Position{}},
		{[]Position{marked, marked, {}}, Position{}},
		{[]Position{{}, {}, {}}, own}, // it may be the last copy
		{[]Position{marked, own, own}, own},
	} {
		cfg := Config{ID: 1, Replicas: MostReplicas, Run: 1, Rand: rand.New(rand.NewPCG(1, 1)), Logger: quiet{}, Witnessed: neverWitnessed, Cosigned: cosignedOn}
		core, err := New(cfg, Disk{Promise: Promise{Term: own.Term}, Snapshot: NewSnapshot(own, nil)})
		must(err)
		for i, last := range c.reports {
			must(core.Step(Message{From: ID(i + 2), To: 1, FromRun: 1, ToRun: 1, Hello: &Hello{Term: last.Term, Last: last}}))
		}
		if got := core.last(); got != c.want {
			t.Errorf("beside %v its log ends at %v, want %v", c.reports, got, c.want)
		}
	}
}

// Release 04e153e knows no eras. It takes a peer's term only from a Hello that names its run.
func TestAnEmptyReplicaThatKnowsNoErasIsToldTheTerm(t *testing.T) {
	const era, itsRun = Era(1_800_000_000), 77
	old := Position{Term: 3, Index: 9}
	for h, wantTold := range map[Hello]bool{{}: true, {Term: 1, Last: genesis}: false, {Term: 3, Last: old}: false, {Term: era.firstTerm(), Last: old}: false} {
		core, err := New(Config{ID: 1, Replicas: FewestReplicas, Run: 1, Rand: rand.New(rand.NewPCG(1, 1)), Logger: quiet{}, Witnessed: neverWitnessed, Cosigned: cosignedOn}, Restored(era, 5, nil))
		must(err)
		var challenge uint64
		told := false
		for range 3 {
			must(core.Step(Message{From: 2, To: 1, FromRun: itsRun, Hello: &Hello{Challenge: 5, Answer: challenge, Ask: true, Term: h.Term, Last: h.Last}}))
			out, _ := core.Next()
			for _, m := range out.Messages {
				if m.To == 2 {
					challenge, told = m.Hello.Challenge, m.ToRun == itsRun && EraOf(m.Hello.Term) == era
				}
			}
		}
		if told != wantTold {
			t.Errorf("a replica that says %+v is told: %v", h, told)
		}
	}
}
