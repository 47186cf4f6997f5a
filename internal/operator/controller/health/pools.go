package health

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// JudgePools is Judge for a fleet whose seats are divided among named pools. Each pool is judged as a fleet of its own,
// so that the loss of a large one stops no eviction or rollout in a small one.
func (t *Table) JudgePools(now time.Time, listed []bool, pools map[string][]attest.Seat) *Picture {
	if len(t.seats) < len(listed) {
		t.all = manifest.FirstSeats(len(listed))
	}
	for len(t.seats) < len(listed) {
		t.seats = append(t.seats, record{SeatHealth: unknown.SeatHealth, awakeAt: t.awake, since: now})
	}
	// A leader that was itself paused has heard nothing meanwhile.
	elapsed := min(now.Sub(t.judged), max(api.LeastInterval, 2*t.restGap()))
	t.judged, t.awake, t.suspects = now, t.awake+elapsed, nil
	clear(t.doubts)

	whole := &Picture{pools: map[string]Picture{}}
	for name, seats := range pools {
		if t.trends[name] == nil {
			t.trends[name] = &trend{startedAt: t.began, startsUntil: t.began.Add(firstLook)}
		}
		if len(pools) == 1 {
			return t.judge(now, elapsed, t.trends[name], t.Atlas.Pools[name], seats, listed)
		}
		own := make([]bool, len(seats))
		for i, seat := range seats {
			own[i] = listed[seat]
		}
		whole.add(name, seats, t.judge(now, elapsed, t.trends[name], t.Atlas.Pools[name], seats, own), len(listed))
	}
	return whole
}

func (p *Picture) add(name string, seats []attest.Seat, pool *Picture, size int) {
	if p.Seats == nil {
		p.Seats = slices.Repeat([]Seat{unknown}, size)
	}
	for i, seat := range seats {
		p.Seats[seat] = pool.Seats[i]
	}
	p.Gateways, p.Demand = max(p.Gateways, pool.Gateways), p.Demand+pool.Demand
	pool.Seats = nil
	p.pools[name] = *pool
}

// Of returns the verdict on one pool, as on a fleet of only the given seats. An order may have changed them since p was made.
func (p *Picture) Of(name string, seats []attest.Seat) *Picture {
	pool, judged := p.pools[name]
	if p.pools == nil && name == "" {
		pool = *p
	} else if !judged {
		pool = Picture{Starting: true, Partial: true}
	}
	pool.Seats = make([]Seat, len(seats))
	for i, seat := range seats {
		pool.Seats[i] = p.Seat(int(seat))
	}
	return &pool
}
