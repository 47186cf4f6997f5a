package gateway

import (
	"testing"
	"time"
)

func TestOnlyAFleetThatIsComingBackCountsAsStarting(t *testing.T) {
	type stage struct {
		serving, seconds  int
		underWay, lasting bool // at its end
	}
	for name, stages := range map[string][]stage{
		"a slow start":            {{0, 5, true, false}, {0, 100, true, true}, {30, 20, true, true}, {90, 20, true, true}, {95, 1, false, false}},
		"a zone is lost":          {{100, 1, false, false}, {66, 60, false, false}},
		"a gateway starts then":   {{0, 1, true, false}, {66, 1, false, false}},
		"some seats never return": {{0, 20, true, true}, {30, 5, true, true}, {80, 31, false, false}},
		"most are lost for good":  {{100, 1, false, false}, {20, 31, false, false}, {20, 20, false, false}, {21, 1, true, false}},
		"one node keeps crashing": {{0, 20, true, true}, {30, 5, true, true}, {80, 19, true, true}, {79, 1, true, true}, {80, 11, false, false}, {79, 1, false, false}, {80, 1, false, false}},
		"the same at a quarter":   {{0, 20, true, true}, {25, 31, false, false}, {24, 1, false, false}, {25, 1, false, false}, {24, 1, false, false}},
		"a second loss":           {{0, 20, true, true}, {30, 5, true, true}, {80, 32, false, false}, {10, 1, true, false}, {30, 25, true, true}, {50, 25, true, true}},
	} {
		var s coldStart
		now := time.Unix(0, 0)
		for i, stage := range stages {
			lasting := false
			for range stage.seconds {
				now = now.Add(time.Second)
				lasting = s.observe(census{known: 100, listed: 100, serving: stage.serving}, now)
			}
			if s.underWay.Load() != stage.underWay || lasting != stage.lasting {
				t.Errorf("%s, stage %d: under way %v, lasting %v", name, i, s.underWay.Load(), lasting)
			}
		}
	}
}
