package relay

import "larchmere.example/blindlot/internal/server/hop"

// full returns the share of the nodes, or of the ledger, that is full, by the word of the most hopeful gateway that is in use.
func (gs *gateways) full() float64 {
	least, heard := float64(hop.LongFull), false
	for _, g := range gs.all {
		if l := g.lanes[1].Load(); g.standing(l) != unusable {
			least, heard = min(least, hop.Fullness(l.fullness.Load()).Share()), true
		}
	}
	if !heard {
		return 0
	}
	return least
}
