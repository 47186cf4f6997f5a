package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/hop"
)

const (
	// parts is how many equal parts a relay's requests fall into.
	parts = 256
	// In each spillTick, so many parts have their turn to move. The stride visits all, and every home evenly.
	spillTick     = 50 * time.Millisecond
	turns, stride = 26, 99
	// Away from its home, a part counts a gateway's round trip as longer by a share and a toll,
	// because chunks that are spread over more links share fewer packets. Another zone costs more.
	awayShare            = 0.5
	awayToll, abroadToll = 2 * time.Millisecond, 2 * time.Millisecond
	// A gain that is small beside inertia moves parts slowly.
	inertia = 25 * time.Millisecond
	// A gateway that is nearly full is quick until it gets a little more, and shows that only seconds later. So parts leave
	// for it with only wariness of their chance, or all the load would go from one such gateway to the next.
	wariness = 0.05
	// A gateway that stalls now and then keeps its place among the homes for absence, or parts that had left it would forget why.
	absence = 1500 * time.Millisecond
)

// A spill moves a relay's requests off gateways that are slow, for whatever reason, and back.
//
// Each part has a home in the relay's slice. At its turn it looks at a gateway drawn at random, and
// goes there with a chance that grows with what it would gain. Nobody looks for the best gateway, so
// however many relays are moving, none gets more than a small step of new load at a time.
// A queue outlasts its cause, so a part judges its own gateway kindly and the other harshly, or load would swing.
type spill struct {
	away [parts]atomic.Pointer[gateway] // nil at home
	next int
}

// balance moves parts between gateways until ctx ends.
func (gs *gateways) balance(ctx context.Context) {
	r := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	ticker := periodic.NewTicker(ctx, spillTick)
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		gs.rebalance(r, time.Now())
	}
}

func (gs *gateways) rebalance(r *rand.Rand, now time.Time) {
	fit, _, _ := gs.survey(nil, nil, need{lane: 1, maxBacklog: maxTextBacklog})
	for _, c := range fit {
		c.gateway.fitAt = now
	}
	var lately, local []*gateway
	for _, g := range gs.all {
		g.trip.due.Store(true)
		gone := now.Sub(g.fitAt)
		if gone > absence {
			continue
		}
		if l := g.lanes[1].Load(); gone > 0 && l != nil && l.Suspect() {
			g.trip.observe(gone, now) // its ping will take at least about that long
		}
		lately = append(lately, g)
		if g.local {
			local = append(local, g)
		}
	}
	if gs.enoughLocal(len(local)) {
		gs.spill.step(r, gs.place, lately, local)
	} else if len(lately) > 0 {
		gs.spill.step(r, gs.place, lately, lately)
	}
}

// step is one tick. Parts may use the fit gateways, and place divides homes among relays.
func (s *spill) step(r *rand.Rand, place Place, fit, homes []*gateway) {
	var near, far []*gateway
	for _, g := range fit {
		if g.local {
			near = append(near, g)
		} else {
			far = append(far, g)
		}
	}
	for range turns {
		s.next = (s.next + stride) % parts
		home, was := homes[place.home(s.next, len(homes))], s.away[s.next].Load()
		at := was
		if !slices.Contains(fit, at) {
			at = home
		}
		to := cheapest(home, home, drawOr(r, near, home), drawOr(r, far, home))
		stay, move := cost(at.trip.atBest(), at, home), cost(to.trip.atWorst(), to, home)
		gain := float64(stay - move)
		if l := to.lanes[1].Load(); to != home && l != nil && l.has(hop.NearlyFull) {
			gain *= wariness
		}
		if r.Float64()*float64(stay+inertia) < gain {
			at = to
		}
		if at == home {
			at = nil
		}
		s.away[s.next].Store(at)
	}
}

// share returns the share of parts that are away.
func (s *spill) share() (share float64) {
	for part := range s.away {
		if s.away[part].Load() != nil {
			share += 1.0 / parts
		}
	}
	return share
}

func drawOr(r *rand.Rand, among []*gateway, none *gateway) *gateway {
	if len(among) == 0 {
		return none
	}
	return among[r.IntN(len(among))]
}

func cheapest(home, best *gateway, others ...*gateway) *gateway {
	for _, g := range others {
		if cost(g.trip.atWorst(), g, home) < cost(best.trip.atWorst(), best, home) {
			best = g
		}
	}
	return best
}

// cost is what a trip to g is taken to cost a part with the given home.
func cost(trip time.Duration, g, home *gateway) time.Duration {
	switch {
	case g == home:
		return trip
	case home.local && !g.local:
		trip += abroadToll
	}
	return trip + time.Duration(awayShare*float64(trip)) + awayToll
}
