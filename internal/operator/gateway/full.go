package gateway

import "larchmere.example/blindlot/internal/wire/nodestate"

// full returns the share of the nodes in service that refuse new questions.
func (s *seats) full() float64 {
	var full, serving float64
	for _, seat := range *s.table.Load() {
		if n := seat.serving(); n != nil && seat.listed.Load() {
			serving++
			if n.Load >= nodestate.Busy {
				full++
			}
		}
	}
	return full / max(serving, 1)
}
