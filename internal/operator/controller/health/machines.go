package health

import (
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
)

// This file spares the seats that most gateways miss only because their machines are slow.

const (
	// A machine that stalls for half a second makes gateways give up on a few of its nodes. Those are back before phones could hear
	// of an eviction, and its platform would say so if one had stopped. So such a seat is only late, for up to
	// longestStall, while its platform vouches for it and most of that machine's seats are reached.
	longestStall = 2 * time.Second
	// A machine is congested for congestedFor after a gateway has reached one of its seats again that had just been missed.
	// A dead machine, or one that is cut off, never is.
	congestedFor = 5 * time.Second
	// A few congested machines are faulty, and the rest can do their work. Once they have lost over leastOverload seats,
	// and over one in overloadShare of a pool's, the fleet is overloaded. Evictions would add to that, so their seats stay.
	leastOverload, overloadShare = 8, 10
)

// A machineCount is the state of one pool's machines at one verdict. It counts only when it is first asked, which most verdicts never do.
type machineCount struct {
	table  *Table
	now    time.Time
	seats  []attest.Seat
	listed []bool

	machines   map[string]machine // by platform
	overloaded bool
}

type machine struct {
	lead      int // its ready seats that most gateways reach, less its other ready ones
	congested bool
}

// judge takes the jury's verdict on a seat, and returns the one that holds.
func (c *machineCount) judge(j jury, r *record, verdict Reach, vouched bool, elapsed time.Duration) Reach {
	if r.lostFor, r.late = r.lostFor+elapsed, false; verdict != Lost {
		r.lostFor = 0
	}
	if verdict != Lost || j.lost || !r.Ready || !c.table.heard(c.now, r) {
		return verdict
	}
	if c.machines == nil {
		c.count(j)
	}
	m := c.machines[r.platform]
	if m.congested && c.overloaded {
		return Unknown
	}
	if r.late = vouched && m.lead >= 0 && r.lostFor < longestStall; r.late {
		return Unknown
	}
	return Lost
}

func (c *machineCount) count(j jury) {
	reached := func(seat attest.Seat) bool { return 2*j.ofCounted.reaching(seat) > len(j.counted) }
	c.machines = map[string]machine{}
	for _, seat := range c.seats {
		if r := &c.table.seats[seat]; r.Ready {
			m := c.machines[r.platform]
			if m.lead--; reached(seat) {
				m.lead += 2
			}
			m.congested = m.congested || c.now.Sub(r.regainedAt) < congestedFor
			c.machines[r.platform] = m
		}
	}
	lost := 0
	for i, seat := range c.seats {
		if r := &c.table.seats[seat]; r.Ready && c.machines[r.platform].congested && (!c.listed[i] || !reached(seat)) {
			lost++
		}
	}
	c.overloaded = lost > max(leastOverload, len(c.seats)/overloadShare)
}
