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
			p.step(c.queue, 0, c.busy, c.open)
		}
		if p.value() != c.want {
			t.Errorf("%s, the share is %v, want %v", c.what, p.value(), c.want)
		}
	}
}

// Pairs delay every answer's middle, and at a steady load they stay for minutes.
func TestOnlyALastingWaitForATurnBringsPairs(t *testing.T) {
	var p pairShare
	for range 60 {
		for _, turn := range []float64{0, 5, 1, 1} {
			if p.step(0, turn, 0.3, 1000); p.value() > 0 {
				t.Fatalf("after a short pause, the share is %v", p.value())
			}
		}
	}
	for range 2 * pairsRise / admit.Tick {
		p.step(0, pairsQueue, 0.3, 1000)
	}
	if p.value() != 1 {
		t.Errorf("after a lasting wait, the share is %v", p.value())
	}
}
