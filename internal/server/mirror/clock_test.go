package mirror_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/view"
)

func TestAServerNeedsOnlyAQuorumOfTheWitnessesClocks(t *testing.T) {
	at := time.Unix(1_800_000_000, 0)
	fleet := viewtest.NewFleet(4, at)
	for _, off := range []time.Duration{3 * time.Minute, -30 * time.Second} {
		v := fleet.Log.View(0, fleet.Root.Version, at)
		for i, want := range []bool{true, true, false} {
			v.Checkpoint.Cosignatures[i] = fleet.Log.Witnesses[i].Cosign(v.Checkpoint.Text(fleet.Log.Origin), at.Add(off))
			s, err := view.Follow(fleet.Root, checkpoint.Cosigned{}, v)
			if err != nil || mirror.QuorumWithin(s, 25*time.Second, at) != want {
				t.Errorf("with %d clocks of 7 off by %v, fresh should be %v: %v", i+1, off, want, err)
			}
		}
	}
}
