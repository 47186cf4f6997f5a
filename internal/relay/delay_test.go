package relay

import (
	"testing"
	"time"
)

func TestOnlyABackloggedGatewaysTripCountsAsWaiting(t *testing.T) {
	const ms = time.Millisecond
	var r route
	for _, stage := range []struct {
		what       string
		trip, wait time.Duration
		backlogged bool
	}{
		{"a short route", 10 * ms, 0, false},
		{"a queue", 180 * ms, 170 * ms, true},
		{"a longer route", 180 * ms, 0, false},
		{"a queue at its end", 300 * ms, 120 * ms, true},
		{"a trip that no route explains", 900 * ms, 300 * ms, false},
		{"the short route again", 10 * ms, 0, true},
	} {
		for range 200 {
			r.observe(stage.trip, stage.backlogged)
		}
		if got := r.beyond(stage.trip, stage.backlogged).Round(ms); got != stage.wait {
			t.Errorf("%s: the wait is %v, want %v", stage.what, got, stage.wait)
		}
	}
}
