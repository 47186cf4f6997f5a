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
		cfg := Config{ID: 1, Replicas: MostReplicas, Run: 1, Rand: rand.New(rand.NewPCG(1, 1)), Logger: quiet{}, Witnessed: neverWitnessed}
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
