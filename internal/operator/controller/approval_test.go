package controller

import (
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestALargerRosterWaitsForItsSeats(t *testing.T) {
	for name, c := range map[string]struct {
		roster int
		well   string // one zone's letter for each well seat
		logged bool
	}{
		"all are well":                           {12, "aaaabbbbcccc", true},
		"too few for the floor":                  {12, "aaabbcc", false},
		"enough until a zone is lost":            {12, "aaaabbbbccc", false},
		"one zone, which could never be lost":    {12, "aaaaaaaa", true},
		"too small a roster to bear a lost zone": {4, "aab", true},
	} {
		well := map[attest.Seat]string{}
		for seat, zone := range c.well {
			well[attest.Seat(seat)] = string(zone)
		}
		if err := checkGrowth(c.roster, manifest.FirstSeats(c.roster).Floor(), well, nil); (err == nil) != c.logged {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSeatsThatMoveFromAnotherPoolCountOnlyTowardTheLossOfAZone(t *testing.T) {
	well := map[attest.Seat]string{0: "a", 1: "a", 2: "b", 3: "b", 4: "c", 5: "c"}
	if err := checkGrowth(7, 5, well, map[attest.Seat]string{6: "c"}); err != nil {
		t.Error(err)
	}
	if checkGrowth(11, 7, well, map[attest.Seat]string{6: "a", 7: "b", 8: "c", 9: "a", 10: "b"}) == nil {
		t.Error("the pool would be under its floor until those seats have restarted")
	}
}
