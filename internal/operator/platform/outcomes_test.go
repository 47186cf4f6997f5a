package platform

import (
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestOnlyAFewSeatsOfEachReleaseSendTheirCounts(t *testing.T) {
	const seats = 10_000
	m := &manifest.Manifest{Releases: []attest.Measurement{{1}, {2}}, Seats: make([]manifest.SeatEntry, seats)}
	m.Approval = &manifest.Approval{Roster: manifest.FirstSeats(seats), Releases: m.Releases}
	for i := 5; i < seats; i++ {
		m.Seats[i].State = manifest.Live
	}
	m.Seats[7000].Release, m.Seats[9999].Release = 1, 1
	var sampled []attest.Seat
	for seat := range attest.Seat(seats) {
		var p placing
		if p.place(m, seat); p.sampled {
			sampled = append(sampled, seat)
		}
	}
	if got := manifest.NewRoster(sampled...).String(); got != "5-20,7000,9999" {
		t.Errorf("seats %s send their counts", got)
	}
}
