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
		if err := checkGrowth(c.roster, manifest.FirstSeats(c.roster).Floor(), well); (err == nil) != c.logged {
			t.Errorf("%s: %v", name, err)
		}
	}
}
