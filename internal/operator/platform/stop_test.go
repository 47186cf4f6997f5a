package platform

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/launch"
)

func TestAStoppingNodeLastsOnlyWhileItFinishesAnswers(t *testing.T) {
	for finishesFor, want := range map[time.Duration]time.Duration{
		0: stopPatience, 20 * time.Minute: 20*time.Minute + stopPatience, 100 * time.Hour: launch.LongestStop + stopPatience,
	} {
		var stay overstay
		var lasted time.Duration
		for !stay.round(lasted < finishesFor) {
			lasted += heartbeatEvery
		}
		if lasted != want {
			t.Errorf("a node with answers for %v lasted %v, want %v", finishesFor, lasted, want)
		}
	}
}
