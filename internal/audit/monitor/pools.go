package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A poolAudit judges the seats of one pool, as if they were the whole fleet. Phones draw within a pool,
// so a small one that is held at its floor must not pass for a slight dip.
type poolAudit struct {
	*audit
	pool pool.Pool
	// Fleet is the pool's own.
	Fleet *fleet
	// others are the seats of other pools. The first pool has those that are in no roster. offShift are its own of other shifts.
	others, offShift manifest.Roster
	// last is the audit's last manifest, with both kinds out.
	last *manifest.Manifest
}

// pools returns those of a manifest, or only the first if the rest cannot be read. approvalConditions reports that.
func (a *audit) pools(m *manifest.Manifest) pool.List {
	pools, _ := pool.All(m, a.root.MinLiveSeats)
	return pools
}

// eachPool returns an audit for each of m's pools, in the shift that was due when m was in force.
func (a *audit) eachPool(m *manifest.Manifest, when Span) (audits []*poolAudit) {
	for i, p := range a.pools(m) {
		own := &poolAudit{audit: a, pool: likeliestShift(p, m, when), Fleet: &a.Fleet}
		if i > 0 {
			if a.Pools == nil {
				a.Pools = map[string]*fleet{}
			}
			a.Pools[p.Name] = cmp.Or(a.Pools[p.Name], new(fleet))
			own.Fleet, own.others = a.Pools[p.Name], manifest.FirstSeats(len(m.Seats)).Without(p.Roster)
			audits[0].others = audits[0].others.With(p.Roster)
		}
		own.offShift = p.Roster.Without(own.pool.Roster)
		audits = append(audits, own)
	}
	for _, own := range audits {
		own.last = own.only(a.last)
	}
	return audits
}

// likeliestShift returns, of the shifts in a span, the one that has the greatest share of its seats live, and of equals the largest.
// Entries carry no time, so a monitor that reads one late gives the operator the benefit of the doubt.
func likeliestShift(p pool.Pool, m *manifest.Manifest, when Span) pool.Pool {
	best := p.At(when.By)
	// Keys rotate daily, and date the entries that follow them.
	from := slices.MaxFunc([]time.Time{when.After, m.Gateway.NotBefore, m.Token.NotBefore}, time.Time.Compare)
	for t := from; p.Shifts != nil && t.Before(when.By) && t.Sub(from) <= firstRunLookback; t = t.Add(time.Hour) {
		shift := p.At(t)
		if cmp.Or(shift.Live(m)*best.Size()-best.Live(m)*shift.Size(), shift.Size()-best.Size()) > 0 {
			best = shift
		}
	}
	return best
}

// present is the span in which the last manifest is judged as it stands.
func (a *audit) present() Span { return Span{a.Cosigned, a.Cosigned} }

// only returns m with the seats of other pools and shifts out.
func (a *poolAudit) only(m *manifest.Manifest) *manifest.Manifest {
	if a.others.Len()+a.offShift.Len() == 0 {
		return m
	}
	own := *m
	own.Seats = slices.Clone(m.Seats)
	for i := range own.Seats {
		if a.others.Has(attest.Seat(i)) || a.offShift.Has(attest.Seat(i)) {
			own.Seats[i] = manifest.SeatEntry{}
		}
	}
	return &own
}

func (a *poolAudit) report(alert bool, kind Kind, format string, args ...any) {
	a.audit.report(alert, kind, "%s", a.words(format, args...))
}

func (a *poolAudit) words(format string, args ...any) string {
	if a.pool.Name == "" {
		return fmt.Sprintf(format, args...)
	}
	return fmt.Sprintf("pool %s: %s", a.pool.Name, fmt.Sprintf(format, args...))
}

// A PoolReport is a pool as the app team approved it, and its place in the newest manifest.
type PoolReport struct {
	pool.Pool
	Seats   int      `json:"seats"`
	Live    int      `json:"live"`
	Floor   int      `json:"floor"`
	Rollout *Rollout `json:"rollout,omitempty"`
}

// Share returns how much of the pool's questions any one live machine gets.
func (p PoolReport) Share() string {
	if p.Live < p.Floor {
		return "none: phones refuse"
	}
	return fmt.Sprintf("%.3g%%", 100/float64(p.Live))
}

// addPools fills in a report's counts, which are sums over the pools, and the rollout that moved last.
func (r *Report) addPools(a *audit) {
	var moved time.Time
	for _, own := range a.eachPool(a.last, a.present()) {
		c, rollout := own.census(a.last), own.rollout(r.Time)
		r.Seats, r.Live, r.Floor = r.Seats+c.seats, r.Live+c.live, r.Floor+c.floor
		if rollout != nil && !own.Fleet.Moved.Before(moved) {
			r.Rollout, moved = rollout, own.Fleet.Moved
		}
		if own.pool.Name != "" {
			r.Pools = append(r.Pools, PoolReport{own.pool, c.seats, c.live, c.floor, rollout})
		}
		if r.live == nil {
			r.live, r.floors = make([]int, len(own.Fleet.Live)), make([]int, len(own.Fleet.Live))
		}
		floors := append(slices.Repeat([]int{c.floor}, historyLength), own.Fleet.Floors...)
		for back := 1; back <= min(len(r.live), len(own.Fleet.Live)); back++ {
			r.live[len(r.live)-back] += own.Fleet.Live[len(own.Fleet.Live)-back]
			r.floors[len(r.floors)-back] += floors[len(floors)-back]
		}
	}
}
