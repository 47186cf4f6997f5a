package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

// dialsInASecond returns how many turns 100 seats whose dials hung get in a second, if each dial now ends at once.
func (s *seats) dialsInASecond(prepare func(*seat)) (dials int) {
	s.dials = newDialQueues()
	for start := time.Now(); dials < 100; dials++ {
		to := new(seat)
		to.hung.Store(true)
		prepare(to)
		if s.turnToDial(to)(); time.Since(start) >= time.Second {
			break
		}
	}
	time.Sleep(time.Second)
	return dials
}

func TestANearlyFullGatewayRationsOnlyTheDialsThatNobodyWaitsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(seats)
		for name, c := range map[string]struct {
			nearlyFull bool
			prepare    func(*seat)
			want       int
		}{
			"with room":        {false, func(*seat) {}, 100},
			"nearly full":      {true, func(*seat) {}, 20},
			"listed seats":     {true, func(to *seat) { to.listed.Store(true) }, 100},
			"lost a while ago": {true, func(to *seat) { to.lost.Store(new(time.Now().Add(-time.Second))) }, 100},
		} {
			s.upkeep.step(c.nearlyFull, 20*requestsPerDial)
			if got := s.dialsInASecond(c.prepare); got != c.want {
				t.Errorf("%s: %d dials, want %d", name, got, c.want)
			}
		}
		if s.upkeep.step(true, 0); s.upkeep.rationed() {
			t.Error("a gateway that has no requests rations its dials")
		}
	})
}

func TestAGatewayCatchesUpForAsLongAsItGainsSeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c catchUp
		for i, step := range []struct {
			after   time.Duration
			reached int
			want    bool
		}{
			{0, 700, false}, {0, 300, true}, {time.Minute, 300, true}, {0, 600, true}, {longestHalt, 900, true}, {0, 990, false}, {0, 900, false},
			{0, 300, true}, {0, 660, true}, {2 * longestHalt, 660, false}, // A third of the seats are dead.
		} {
			time.Sleep(step.after)
			if got := c.goesOn(step.reached < 500, census{listed: 1000, reached: step.reached}); got != step.want {
				t.Errorf("step %d: got %v", i, got)
			}
		}
	})
}
