package gateway

import (
	"math/rand/v2"
	"testing"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

func TestTheTallyIsAlwaysWhatAWalkOverAllSeatsWouldFind(t *testing.T) {
	s, all, draws := new(seats), make([]*seat, 20), rand.New(rand.NewPCG(1, 2))
	for i := range all {
		all[i] = &seat{number: attest.Seat(i)}
		s.recount(all[i])
	}
	for range 2000 {
		i := draws.IntN(len(all))
		switch changed := all[i]; draws.IntN(4) {
		case 0:
			changed.listed.Store(!changed.listed.Load())
		case 1:
			changed.node.Store(nil)
		case 2:
			state := nodestate.State{Serving: draws.IntN(3) > 0, Load: nodestate.Load(draws.IntN(2)) * nodestate.Busy}
			changed.node.Store(&node{State: state, link: &nodeLink{Link: new(link.Link)}})
		case 3: // The seat moves, and its old link ends afterwards.
			s.counted.drop(changed)
			s.recount(changed)
			all[i] = &seat{number: changed.number}
		}
		s.recount(all[i])

		var want census
		var serving []attest.Seat
		for _, each := range all {
			if want.add(each.censusOf(each.serving()), 1); each.serving() != nil {
				serving = append(serving, each.number)
			}
		}
		if s.total() != want || s.reached() != manifest.NewRoster(serving...) {
			t.Fatalf("it has %+v and reaches %v, where a walk finds %+v and %v", s.total(), s.reached(), want, serving)
		}
	}
}
