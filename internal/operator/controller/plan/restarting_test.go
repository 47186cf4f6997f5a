package plan

import (
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// Phones wait for a marked seat, and pay to leave any other that is out.
func TestTheManifestMarksASeatForAllOfItsPlannedRestart(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 20)
	w.rollout(api.Rollout{Release: releaseB})
	marked := map[int]bool{}
	w.until("the rollout's end", func() bool {
		var m manifest.Manifest
		w.fleet.Describe(&m)
		for i, seat := range m.Seats {
			restarting := m.Restarting(attest.Seat(i))
			if restarting != (seat.State == manifest.Out) {
				t.Fatalf("seat %d is %v, and its mark is %v: %+v", i, seat.State, restarting, w.fleet.Seats[i])
			}
			marked[i] = marked[i] || restarting
		}
		return w.liveOn(releaseB) == 20
	})
	for i, was := range marked {
		if !was {
			t.Errorf("seat %d was never marked", i)
		}
	}
}
