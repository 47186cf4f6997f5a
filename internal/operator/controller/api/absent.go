package api

import (
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
)

// Absent returns, in order, the seats that phones do not draw for one reason.
func (s Status) Absent(why Absence) []attest.Seat {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.NotLive)), func(seat attest.Seat) bool { return s.NotLive[seat] != why })
}
