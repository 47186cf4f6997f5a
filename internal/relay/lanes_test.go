package relay

import "testing"

func TestLanesFollowRequestsAndChunks(t *testing.T) {
	for what, c := range map[string]struct{ requests, chunks, want uint32 }{
		"idle":                       {0, 0, 1},
		"1,000 short answers":        {400, 400, 1},
		"3,000 short answers":        {1200, 1200, 3},
		"500 streamed answers":       {200, 1800, 2},
		"more than the lanes can do": {20_000, 200_000, textLanes},
	} {
		if got := lanesFor(c.requests, c.chunks); got != c.want {
			t.Errorf("%s a second: %d lanes, want %d", what, got, c.want)
		}
	}
}
