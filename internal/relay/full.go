package relay

import "larchmere.example/blindlot/internal/server/hop"

// fullness goes by the word of the most hopeful gateway that is in use. It returns the share that is full of the pool
// with most room, or of the ledger, and whether any pool is short of nodes.
func (gs *gateways) fullness() (share float64, short bool) {
	share, short, heard := hop.LongFull, true, false
	for _, g := range gs.all {
		if l := g.lanes[1].Load(); g.standing(l) != unusable {
			share, short, heard = min(share, hop.Fullness(l.fullness.Load()).Share()), short && l.has(hop.ShortPool), true
		}
	}
	if !heard {
		return 0, false
	}
	return share, short
}

func (r *relay) full() float64 {
	share, _ := r.gateways.Load().fullness()
	return share
}

func (r *relay) short() bool {
	_, short := r.gateways.Load().fullness()
	return short
}

// load returns the least load among the gateways that stand best. Requests spill from the others to that one.
func (gs *gateways) load() (least float64) {
	best := unusable
	for _, g := range gs.all {
		l := g.lanes[1].Load()
		if standing := g.standing(l); standing > unusable && standing >= best {
			if load := hop.Load(l.load.Load()).Value(); standing > best || load < least {
				best, least = standing, load
			}
		}
	}
	return least
}
