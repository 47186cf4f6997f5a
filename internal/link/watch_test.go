package link

import (
	"testing"
	"time"
)

func TestPatienceStretchesForPeersThatHaveBeenSlow(t *testing.T) {
	const ms = time.Millisecond
	quiet := Patience{Suspect: 20 * ms, Abandon: 50 * ms, Unanswered: 250 * ms, Dead: 1500 * ms}
	for slowest, factor := range map[time.Duration]time.Duration{0: 1, 10 * ms: 1, 25 * ms: 2, 100 * ms: 8, time.Second: 10} {
		want := Patience{Suspect: factor * 20 * ms, Abandon: factor * 50 * ms, Unanswered: factor * 250 * ms, Dead: quiet.Dead}
		if got := quiet.stretched(slowest); got != want {
			t.Errorf("after an answer that took %v: got %+v, want %+v", slowest, got, want)
		}
	}
}
