package relay

import (
	"time"

	"larchmere.example/blindlot/internal/server/hop"
)

const cutOffPoll = 20 * time.Millisecond

// cutOff reports whether there are gateways in other zones, and all have gone silent.
func (gs *gateways) cutOff() bool {
	for _, g := range gs.all {
		if l := g.lanes[1].Load(); !g.local && l != nil && !l.Silent() {
			return false
		}
	}
	return gs.local < len(gs.all)
}

// noteFitness takes a gateway's notice.
//
// A stalled gateway cannot tell slow disks from a lost network, and holds its questions for a second. A relay that hears
// no other zone can. It ends those questions' waits, so that their phones go to a relay that can serve them.
func (gs *gateways) noteFitness(l *lane, fitness hop.Fitness) {
	l.fitness.Store(uint32(fitness))
	if fitness != hop.Stalled || l.watched.Swap(true) {
		return
	}
	go func() {
		defer l.watched.Store(false)
		for ; hop.Fitness(l.fitness.Load()) == hop.Stalled && !l.Silent(); time.Sleep(cutOffPoll) {
			if gs.cutOff() {
				l.Abandon()
			}
		}
	}()
}
