package controller

import (
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestTheFirstFormatOfEnrolledSeatsIsStillRead(t *testing.T) {
	// After its length, a roster is stored as runs or as a bitmap, whichever is shorter.
	for stored, want := range map[string]manifest.Roster{
		"\x00\x06" + "\x00\x03\x02\xa7\x02\x01": manifest.NewRoster(3, 4, 300),
		"\x00\x03" + "\x01\x0a\x02":             manifest.NewRoster(1, 3, 9),
	} {
		var m manifest.Manifest
		if m.SetExtension(32, []byte(stored)); enrolled(&m) != want {
			t.Errorf("%q is read as seats %s", stored, enrolled(&m))
		}
	}
}
