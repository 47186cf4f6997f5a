package gateway

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/admit"
)

func TestPairsFollowAQueueAndTheLoadAtWhichItCame(t *testing.T) {
	var p pairShare
	for _, c := range []struct {
		what        string
		length      time.Duration
		queue, busy float64
		open        int64
		want        float64
	}{
		{"with room", time.Minute, 0, 0.5, 5000, 0},
		{"behind a queue", pairsRise, pairsQueue, 0, 1000, 1},
		{"with as many open, and no queue", 40 * time.Second, 0, 0, 1000, 1},
		{"with fewer", pairsFall / 2, 0, 0, 700, 0.5},
		{"with more again", pairsRise, 0, 0, 1100, 1},
		{"after minutes with no queue", 3 * time.Minute, 0, 0, 1100, 0},
		{"with busy processors", pairsRise, 0, pairsBusy, 0, 1},
	} {
		for range c.length / admit.Tick {
			p.step(c.queue, c.busy, c.open)
		}
		if p.value() != c.want {
			t.Errorf("%s, the share is %v, want %v", c.what, p.value(), c.want)
		}
	}
}
