package health

import (
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
)

// This file spares the seats that most gateways miss only because their machines are slow. A slow machine differs from
// a dead one in two ways: some of its seats are still reached, and gateways regain seats that they have just missed.

const (
	// A machine that stalls for half a second makes gateways give up on its nodes. Those are back before phones could hear
	// of an eviction, and its platform would say so if one had stopped. So in a zone that stands, a seat is only late
	// for longestStall, if most of its machine's seats are reached or the machine is congested.
	longestStall = 2 * time.Second
	// A seat is regained if a gateway reaches it again within regainTime. Its machine is then congested for congestedFor.
	regainTime, congestedFor = 5 * time.Second, 10 * time.Second
	// A few congested machines are faulty, and the rest can do their work. Once they have lost over leastOverload seats, and over one
	// in overloadShare of a pool's, the fleet is overloaded. Evictions would add to that, so their seats stay while others are regained.
	leastOverload, overloadShare = 8, 10
)

// noteRegained takes a seat that a gateway's report has, after one that left it out. A node that has restarted was not late.
func (r *record) noteRegained(now time.Time) {
	if now.Sub(r.droppedAt) < regainTime && now.Sub(r.changedAt) > regainTime && r.Ready {
		r.regainedAt = now
	}
}

// A machineCount is the state of one pool's machines at one verdict. It counts only when it is first asked, which most verdicts never do.
type machineCount struct {
	table  *Table
	now    time.Time
	seats  []attest.Seat
	listed []bool

	machines   map[string]machine // by platform
	zones      map[string]int     // each one's lead, as a machine has
	overloaded bool
}

type machine struct {
	lead       int // its ready seats that most gateways reach, less its other ready ones
	regainedAt time.Time
}

// judge takes the jury's verdict on a seat, and returns the one that holds.
func (c *machineCount) judge(j jury, r *record, verdict Reach, vouched bool) Reach {
	if r.late = false; verdict != Lost {
		r.lostAt = time.Time{}
		return verdict
	}
	if r.lostAt.IsZero() {
		r.lostAt = c.now
	}
	if j.lost || !r.Ready || !c.table.heard(c.now, r) {
		return Lost
	}
	if c.machines == nil {
		c.count(j)
	}
	m := c.machines[r.platform]
	late := c.now.Sub(r.lostAt) < longestStall && c.zones[r.zone] >= 0 && (vouched && m.lead >= 0 || c.congested(m))
	r.late = late && !c.congested(m) // Pings would only add to a congested machine's queue.
	if late || c.overloaded && m.regainedAt.After(r.lostAt) && c.now.Sub(m.regainedAt) < regainTime {
		return Unknown
	}
	return Lost
}

func (c *machineCount) congested(m machine) bool { return c.now.Sub(m.regainedAt) < congestedFor }

func (c *machineCount) count(j jury) {
	reached := func(seat attest.Seat) bool { return 2*j.ofCounted.reaching(seat) > len(j.counted) }
	c.machines, c.zones = map[string]machine{}, map[string]int{}
	for _, seat := range c.seats {
		if r := &c.table.seats[seat]; r.Ready {
			vote, m := -1, c.machines[r.platform]
			if reached(seat) {
				vote = 1
			}
			c.machines[r.platform] = machine{m.lead + vote, later(m.regainedAt, r.regainedAt)}
			c.zones[r.zone] += vote
		}
	}
	lost := 0
	for i, seat := range c.seats {
		if r := &c.table.seats[seat]; r.Ready && c.congested(c.machines[r.platform]) && (!c.listed[i] || !reached(seat)) {
			lost++
		}
	}
	c.overloaded = lost > max(leastOverload, len(c.seats)/overloadShare)
}
