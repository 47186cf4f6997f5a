package main

import (
	"os"
	"testing"

	"larchmere.example/blindlot/drill/workload"
)

func TestMain(m *testing.M) {
	serveIfChild()
	os.Exit(m.Run())
}

func TestTheDrillFailsEveryPolicyThatBreaksTheFairShare(t *testing.T) {
	for _, p := range policies {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			r := play(must(must(workload.Load("one-slot.json")).At("small")), p, t.TempDir())
			draws, questions := r.Rows[0], r.Rows[1]
			// Each draw is fair under every policy. It is the number of them that gives a victim away.
			if !draws.OK || questions.OK != p.keepsP4 || !r.Rows[2].OK || r.Results["wrong"] > 0 {
				t.Errorf("draws: %+v\nquestions: %+v\nresults: %v", draws.Slices, questions.Slices, r.Results)
			}
			read := questions.Slices[0].Count
			if opened := r.Answered - r.AddedFirstMs["all"].Samples; read == 0 || read != opened {
				t.Errorf("the drill counts %d questions as exposed, and the attacker opened %d", read, opened)
			}
		})
	}
}
