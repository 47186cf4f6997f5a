package plan

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

func TestTheOldNodesLongAnswersDoNotCountAgainstARelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 20)
	for i := range w.machines {
		w.machines[i].finishAt = w.now.Add(5 * time.Minute)
	}
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Done)
	w.wantAllOn(releaseB)
}
