package plan

import (
	"fmt"
	"testing"
	"time"
)

func TestARolloutLeavesSmallNodesMoreRoom(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ seats, slots, least int }{{24, 4, 23}, {200, 4, 194}, {200, 16, 158}, {200, 64, 147}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newSlowWorld(t, c.seats)
			w.demand, w.slots = 0.55, c.slots
			w.run(30 * time.Second)
			if w.moveTo(releaseB); w.leastLive < c.least || w.leastLive > c.least+2 {
				t.Errorf("as few as %d seats were live", w.leastLive)
			}
			w.wantAllOn(releaseB)
		})
	}
}

// A question that draws a full node pays to move, so any rise in these nodes' load costs redraws.
func TestKnownIssueARolloutAddsToTheLoadOfSmallNodesThatAreTooFull(t *testing.T) {
	t.Parallel()
	const seats = 24
	w := newSlowWorld(t, seats)
	w.demand, w.slots = 0.55, 4
	w.run(30 * time.Second)
	if w.moveTo(releaseB); w.leastLive == seats {
		t.Fatal("the known issue did not show")
	}
	t.Skipf("expected to fail: the rollout took the load from %.1f%% to %.1f%%", 100*w.demand, 100*w.demand*seats/float64(w.leastLive))
}
