package plan

import (
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

const (
	// reserveShare is the inverse of the part of the seats above the floor that a rollout leaves
	// live, for other faults and for stragglers whose release is revoked.
	reserveShare = 3
	// A fleet that has already shrunk may still have the inverse of shrunkShare of its seats out.
	shrunkShare = 10
	// One question in 32, which is what a phone's budget earns, meets a full node when nodes have chanceMargin
	// times the root of their slots to spare. That is more than drainLoad leaves only well under manySlots.
	chanceMargin, manySlots, leastLoad = 1.2, 256, 0.1
)

// unshrunk returns how many seats stay live until a release is proven, of so many that could be.
// Monitors then see no dip, so a rollout that halts in its first seats leaves them nothing to report.
func (p *step) unshrunk(seats int) int {
	roster := len(p.Seats)
	if p.Approval != nil {
		roster = p.Approval.Roster.Len()
	}
	return min(amend.Unshrunk(roster), seats-seats/shrunkShare)
}

// usualReserve returns how many seats above the floor stay live, of so many that could be.
func (p *step) usualReserve(seats int) int {
	return (seats - p.Floor + reserveShare - 1) / reserveShare
}

// leastReserve is enough for monitors not to find the fleet at its floor.
func (p *step) leastReserve(seats int) int { return max(p.Floor/20, (seats-p.Floor)/20+1) }

// reserve returns the usual reserve, or less for a rollout that would otherwise miss the time that it was given.
func (p *step) reserve(seats, waiting int) int {
	spare := seats - p.Floor
	usual, least := p.usualReserve(seats), p.leastReserve(seats)
	r, cycle := p.Rollout, p.Drain+p.Fleet.Restart
	left := time.UnixMilli(r.Began).Add(r.Over - cycle - p.Prove).Sub(p.now)
	switch {
	case r.Over == 0 || usual <= least:
		return usual
	case left < cycle:
		return least
	}
	return min(max(spare-int(time.Duration(waiting)*cycle/left), least), usual)
}

// isBehind reports whether a rollout is under way that needs more than the usual reserve leaves it.
func (p *step) isBehind() bool {
	if !p.Rollout.active() {
		return false
	}
	seats := p.InService()
	left := p.inRoster(func(s Seat) bool { return s.Move == waiting })
	return p.reserve(seats, left) < p.usualReserve(seats)
}

// forLoad returns how many seats stay live for the load, of so many that could be.
//
// Phones draw blindly, so small nodes fill up by chance long before the fleet does, and a question that
// meets a full one pays to move. A fleet of them is kept emptier, but always lets a few seats out.
func (p *step) forLoad(seats int) int {
	var slots, nodes int
	for _, h := range p.picture.Seats {
		if h.Up() && h.Slots > 0 {
			slots, nodes = slots+min(h.Slots, manySlots), nodes+1
		}
	}
	keep := seatsFor(p.picture.Demand, drainLoad)
	if nodes == 0 {
		return keep
	}
	load := max(1-chanceMargin/math.Sqrt(float64(slots)/float64(nodes)), leastLoad)
	return max(keep, min(seatsFor(p.picture.Demand, load), seats-seats/shortfallShare))
}

// canSpare reports whether the floor and the load need no more seats than are serving.
func (p *step) canSpare() bool {
	return !slices.ContainsFunc(p.shifts(), func(shift *step) bool {
		return shift.serving() < max(shift.Floor, seatsFor(shift.picture.Demand, drainLoad))
	})
}

// awaitsProof reports whether a seat that is returning from a fault should get the release within a
// proof's time. If it stays out until then, it needs no drain.
func (p *step) awaitsProof(i int) bool {
	s := p.Seats[i]
	return s.Move == waiting && p.health(i).For < 2*p.Prove && !p.now.Before(p.Rollout.turnOf(s))
}

// onTrial counts the live seats that the release may yet bring down.
func (p *step) onTrial() int {
	return p.inRoster(func(s Seat) bool { return s.Proving && s.State == manifest.Live })
}

// felled counts the seats that the release has brought down, and that should soon serve again on it or on their old one.
func (p *step) felled() int {
	return p.inRoster(func(s Seat) bool {
		return (s.Move == failed || s.Proving) && s.State == manifest.Out && p.since(s) <= p.Limits.Restart
	})
}
