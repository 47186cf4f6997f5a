package manifest_test

import (
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

func TestTheFirstFormatOfSwitchingSeatsIsStillRead(t *testing.T) {
	// A roster is stored as runs or as a bitmap, whichever is shorter.
	for stored, seats := range map[string][]attest.Seat{"\x00\x03\x02\xa7\x02\x01": {3, 4, 300}, "\x01\x0a\x02": {1, 3, 9}} {
		var read, written manifest.Manifest
		read.SetExtension(33, []byte(stored))
		for seat := range attest.Seat(400) {
			if got := read.Switching(seat); got != slices.Contains(seats, seat) {
				t.Errorf("%q: seat %d is switching: %v", stored, seat, got)
			}
		}
		if amend.SetSwitching(&written, seats...); string(written.Extension(33)) != stored {
			t.Errorf("seats %v are stored as %q", seats, written.Extension(33))
		}
	}
}
