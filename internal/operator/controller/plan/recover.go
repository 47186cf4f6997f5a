package plan

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

// A History gathers from a log's entries, in their order, what a fleet can be rebuilt from.
// The last manifest holds the orders. Those before it only tell how far each seat has come.
type History struct {
	releases  []Release
	last      *manifest.Manifest
	lastIndex uint64
	manifests int
	seats     []seatHistory
}

type seatHistory struct {
	// ran is the release that the seat was last listed with, and left the one before that. Either may be zero.
	ran, left attest.Measurement
	// listedIn counts the manifests up to the last that listed it.
	listedIn int
}

// Release notes a logged release.
func (h *History) Release(r Release) { h.releases = append(h.releases, r) }

// Manifest notes the manifest at an index of the log.
func (h *History) Manifest(index uint64, m *manifest.Manifest) {
	h.last, h.lastIndex, h.manifests = m, index, h.manifests+1
	h.seats = append(h.seats, make([]seatHistory, max(0, len(m.Seats)-len(h.seats)))...)
	for i := range m.Seats {
		if state, release := m.Seat(attest.Seat(i)); state != manifest.Out {
			s := &h.seats[i]
			if s.listedIn = h.manifests; release != s.ran {
				s.left, s.ran = s.ran, release
			}
		}
	}
}

// Recover is the inverse of Describe for the last manifest. If an earlier release wrote that,
// it lacks most of the orders, and Recover reports that it has inferred them.
func (h *History) Recover() (f *Fleet, inferred bool) {
	m := h.last
	// Any time will do for the clock, which all pools share, since Resume keeps only ages.
	f = &Fleet{Releases: slices.Clone(h.releases), Seats: make([]Seat, len(m.Seats)), Approval: m.Approval, Clock: 1}
	for i, r := range f.Releases {
		f.Releases[i].Revoked = !slices.Contains(m.Releases, r.Measurement)
	}
	_ = f.Approve(m, 0) // The controller logs no pools that it cannot read, and refuses to lead from any.
	orders := memo.OrdersOf(m)
	if inferred = orders.At != h.lastIndex || !f.fits(orders); inferred {
		orders = h.infer(f)
	}
	retired := memo.Retired(m)
	for i := range f.Seats {
		state, release := m.Seat(attest.Seat(i))
		switch f.Seats[i] = (Seat{State: state, Release: f.Find(release)}); {
		case retired.Has(attest.Seat(i)) && state == manifest.Out:
			f.Seats[i].Hold = api.Retire
		case orders.Held.Has(attest.Seat(i)):
			f.Seats[i].Hold = api.Out
		}
	}
	for i := range f.Pools {
		f.Pools[i].Seats = f.Pools[i].Seats.With(orders.Pools[i+1].Undrawn)
	}
	for part := range f.Each() {
		h.recoverPool(part.Fleet, orders.Pools[0])
		orders.Pools = orders.Pools[1:]
	}
	return f, inferred
}

// fits reports whether orders speak of f's pools and releases. Only a thief of the log's key can have logged others.
func (f *Fleet) fits(orders memo.Orders) bool {
	var last memo.Release
	for _, p := range orders.Pools {
		last = max(last, p.Release, p.Rollout.Target, p.Rollout.From)
		for _, e := range p.Exceptions {
			last = max(last, e.Release)
		}
	}
	return len(orders.Pools) == 1+len(f.Pools) && last <= memo.Release(len(f.Releases))
}

// recoverPool is given a pool whose listed seats have their releases.
func (h *History) recoverPool(f *Fleet, orders memo.PoolOrders) {
	f.Current, f.Restored = ReleaseID(orders.Release), orders.Unsettled
	wanted := make([]ReleaseID, len(f.Seats))
	for i := range f.Seats {
		if s := &f.Seats[i]; s.Hold != api.Retire {
			wanted[i] = f.Current
			for _, e := range orders.Exceptions {
				if e.Seats.Has(f.number(i)) {
					wanted[i] = ReleaseID(e.Release)
				}
			}
			if s.Release = cmp.Or(s.Release, wanted[i]); orders.Rollout.Target == 0 && s.Release != wanted[i] {
				s.Owed = wanted[i]
			}
		}
	}
	order := orders.Rollout
	if order.Target == 0 {
		return
	}
	f.Rollout = &Rollout{
		Target: ReleaseID(order.Target), From: ReleaseID(order.From), Checked: true, Phase: phases[order.Outcome],
		Start: time.Unix(0, order.Start), Began: f.Clock, Period: order.Period, Over: order.Over,
		Terms: &Terms{Back: order.Back, Force: order.Force, Waves: int(order.Waves), Except: order.Except.Seats()},
	}
	switch order.Outcome {
	case memo.UnderWay: // It goes on as if it were ordered of a leader that has yet to hear from the fleet, at the pace that it had.
		f.newStep(time.UnixMilli(f.Clock), new(health.Picture), Limits{}).begin(f.Rollout, false)
	case memo.Halted:
		f.Rollout.Reason = "it had halted before the log was restored"
	case memo.Done:
	}
	for i, s := range f.Seats {
		if s.Hold != api.Retire {
			h.recoverMove(f, i, wanted[i], order.Except.Has(f.number(i)))
		}
	}
}

// recoverMove gives a seat its part in the latest rollout, and any release that it is owed.
// A seat that the rollout has moved still goes back if it fails.
func (h *History) recoverMove(f *Fleet, i int, wanted ReleaseID, excepted bool) {
	s, r, past := &f.Seats[i], f.Rollout, h.seats[f.number(i)]
	ran, done := f.Find(past.ran), r.Phase == api.Done
	s.Excused = s.Excused || done
	switch {
	case excepted:
	// One that is out may have failed and gone back, so it takes its turn again unless the pool has settled on the release.
	case r.active() && ran == r.Target && wanted != r.Target && (s.State != manifest.Out || f.Current == r.Target):
		*s = Seat{State: s.State, Hold: s.Hold, Release: r.Target, Move: moved, Was: wanted, Excused: s.State == manifest.Out}
	case r.active():
	case wanted == r.Target && ran == r.Target:
		s.Move, s.Was = moved, f.Find(past.left)
	case done && s.Release == r.Target && wanted == r.Target:
		s.Move, s.Was = restarting, cmp.Or(r.From, ran)
	case done && wanted == r.Target:
		s.Move, s.Was = waiting, s.Release
	case done && f.Current == r.Target:
		s.Move = failed
	}
	if s.Release != wanted && s.Move != moved {
		s.Owed = wanted
	}
}
