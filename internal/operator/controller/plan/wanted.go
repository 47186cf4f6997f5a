package plan

import (
	"cmp"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

// wanted returns the release that a seat, awake or asleep, will run once the orders have had their effect.
func (f *Fleet) wanted(s Seat) ReleaseID {
	switch {
	case s.Move == waiting:
		return f.Rollout.Target
	case f.catchesUp(s):
		return s.Owed
	}
	return s.Release
}

// wantedApartFromRollout is wanted, as if a rollout that is under way had not been ordered.
func (f *Fleet) wantedApartFromRollout(i int) ReleaseID {
	s := f.Seats[i]
	switch {
	case !f.Rollout.active():
		return f.wanted(s)
	case f.Rollout.excepts(f.number(i)): // If it has moved, an earlier order did that.
	case s.Move == restarting || s.Move == moved:
		return cmp.Or(s.Owed, s.Was, s.Release)
	}
	return cmp.Or(s.Owed, s.Release)
}

// orders returns what Recover needs, besides a manifest's seats and releases.
func (f *Fleet) orders() (o memo.Orders) {
	var held []attest.Seat
	for i, s := range f.Seats {
		if s.Hold == api.Out {
			held = append(held, attest.Seat(i))
		}
	}
	o.Held = manifest.NewRoster(held...)
	for i, part := range f.Parts() {
		p := memo.PoolOrders{Release: memo.Release(part.Current), Exceptions: part.exceptions(), Rollout: part.Rollout.order()}
		p.Unsettled = p.Rollout.Target == 0 && (part.Restored || part.Rollout != nil)
		if i > 0 {
			p.Undrawn = f.Pools[i-1].Seats.Without(part.pool)
		}
		o.Pools = append(o.Pools, p)
	}
	return o
}

// exceptions leaves out revoked releases, whose seats get the pool's.
func (f *Fleet) exceptions() (list []memo.Exception) {
	seats := map[ReleaseID][]attest.Seat{}
	for i := range f.Seats {
		if id := f.wantedApartFromRollout(i); id != f.Current && id != 0 && !f.Releases[id-1].Revoked {
			seats[id] = append(seats[id], f.number(i))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(seats)) {
		list = append(list, memo.Exception{Release: memo.Release(id), Seats: manifest.NewRoster(seats[id]...)})
	}
	return list
}

// phases holds what each outcome in the log stands for.
var phases = []api.Phase{memo.UnderWay: api.Running, memo.Done: api.Done, memo.Halted: api.Halted}

func (r *Rollout) order() memo.RolloutOrder {
	// A rollout with no terms may have left seats out, and does not say which.
	if r == nil || r.Terms == nil {
		return memo.RolloutOrder{}
	}
	return memo.RolloutOrder{
		Target: memo.Release(r.Target), From: memo.Release(r.wayBack()), Outcome: memo.Outcome(max(slices.Index(phases, r.Phase), 0)),
		Back: r.Terms.Back, Force: r.Terms.Force, Start: r.Start.UnixNano(),
		Over: r.Over, Period: r.Period, Waves: uint64(r.Terms.Waves), Except: manifest.NewRoster(r.Terms.Except...).With(r.Joined),
	}
}
