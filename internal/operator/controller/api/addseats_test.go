package api

import (
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestAddedSeatsServeWhenTheWholeRosterDoes(t *testing.T) {
	week := func(day int) []pool.Run {
		return []pool.Run{{Hours: 8, Seats: 3}, {Hours: 150, Seats: day}, {Hours: 10, Seats: 5}}
	}
	table := pool.Table{Pools: pool.List{{Name: "chat", Roster: manifest.FirstSeats(6), Shifts: &pool.Shifts{Runs: week(6)}}}}
	if err := AddSeats("chat", []attest.Seat{6, 7, 8})(&table, Status{}); err != nil {
		t.Fatal(err)
	}
	if got := table.Pools[0].Shifts.Runs; !slices.Equal(got, week(9)) {
		t.Errorf("the shifts are %v", got)
	}
}
