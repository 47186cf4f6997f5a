// Package seatcount counts the seats of a whole manifest, for servers and monitors. A phone counts only those of its pool.
package seatcount

import (
	"larchmere.example/blindlot/internal/verify/manifest"
)

// In returns how many seats are in a state.
func In(m *manifest.Manifest, state manifest.State) int {
	n := 0
	for _, e := range m.Seats {
		if e.State == state {
			n++
		}
	}
	return n
}
