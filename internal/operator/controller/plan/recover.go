package plan

import (
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

// A History gathers from a log's entries, in their order, what a fleet can be rebuilt from.
type History struct {
	releases []Release
	last     *manifest.Manifest
	// orders are those of the last manifest, if its own controller wrote them.
	orders memo.Orders
	// ran holds the release that each seat was last listed with, or zero.
	ran []attest.Measurement
	// left holds the release that each seat was listed with before that one, or zero. A trial may have moved it long ago.
	left []attest.Measurement
	// rollouts holds each pool's that is under way, by the pool's place in the approval.
	rollouts map[int]loggedRollout
}

type loggedRollout struct {
	order  memo.RolloutOrder
	target attest.Measurement
	// was holds the release that each seat left for target.
	was map[attest.Seat]attest.Measurement
}

// Release notes a logged release.
func (h *History) Release(r Release) { h.releases = append(h.releases, r) }

// Manifest notes the manifest at an index of the log.
func (h *History) Manifest(index uint64, m *manifest.Manifest) {
	h.last, h.orders = m, memo.OrdersOf(m)
	orders, before := memo.PoolRollouts(m), h.rollouts
	if orders[0] = h.orders.Rollout; h.orders.At != index {
		h.orders, orders = memo.Orders{}, nil
	}
	h.rollouts = map[int]loggedRollout{}
	for pool, order := range orders {
		if order.Target == 0 {
			continue
		}
		r := loggedRollout{order, m.Releases[order.Target-1], map[attest.Seat]attest.Measurement{}}
		if before[pool].target == r.target {
			r.was = before[pool].was
		}
		h.rollouts[pool] = r
	}
	h.ran = append(h.ran, make([]attest.Measurement, max(0, len(m.Seats)-len(h.ran)))...)
	h.left = append(h.left, make([]attest.Measurement, len(h.ran)-len(h.left))...)
	for i := range m.Seats {
		if state, release := m.Seat(attest.Seat(i)); state != manifest.Out {
			for _, r := range h.rollouts {
				if release == r.target && h.ran[i] != r.target {
					r.was[attest.Seat(i)] = h.ran[i]
				}
			}
			if release != h.ran[i] {
				h.left[i], h.ran[i] = h.ran[i], release
			}
		}
	}
}

// Recover is the inverse of Describe for the last manifest. That does not say why a seat is out,
// unless it is retired, so each other such seat is held out.
func (h *History) Recover() *Fleet {
	m := h.last
	f := &Fleet{Releases: slices.Clone(h.releases), Seats: make([]Seat, len(m.Seats)), Approval: m.Approval, Restored: true}
	for i, r := range f.Releases {
		f.Releases[i].Revoked = !slices.Contains(m.Releases, r.Measurement)
	}
	_ = f.Approve(m, 0) // The controller logs no pools that it cannot read, and refuses to lead from any.
	place := 0
	for part := range f.Each() {
		h.recover(part.Fleet, h.rollouts[place], part.Pool.Shifts != nil)
		place++
	}
	return f
}

// recover fills in one pool.
func (h *History) recover(f *Fleet, rollout loggedRollout, hasShifts bool) {
	m, retired := h.last, memo.Retired(h.last)
	f.Restored = true
	ran, listed := make([]int, len(f.Releases)+1), make([]int, len(f.Releases)+1) // by ReleaseID
	lead := 0                                                                     // of the seats that are listed over those that are out
	for i := range f.Seats {
		if id := f.Find(h.ran[f.number(i)]); id != 0 && f.InRoster(i) && !retired.Has(f.number(i)) {
			ran[id]++
			if state, _ := m.Seat(f.number(i)); state == manifest.Out {
				lead--
			} else {
				listed[id]++
				lead++
			}
		}
	}
	// A seat may have been out since many releases ago. Those count only if a revocation has taken out most of the fleet.
	if lead > 0 {
		ran = listed
	}
	if len(f.Releases) > 0 && (f.numbers == nil || slices.Max(ran) > 0) {
		f.Current = ReleaseID(1 + slices.Index(ran[1:], slices.Max(ran)))
	}
	id := func(place uint8) ReleaseID {
		if place == 0 {
			return 0
		}
		return f.Find(m.Releases[place-1])
	}
	order := rollout.order
	// A rollout makes its release the fleet's only once it is done, however many seats it has moved.
	if from := id(order.From); from != 0 && from != id(order.Target) && slices.Contains(slices.Collect(maps.Values(rollout.was)), f.Measurement(from)) {
		f.Current = from
	}
	for i := range f.Seats {
		switch state, release := m.Seat(f.number(i)); {
		case state != manifest.Out && h.orders.Leaving.Has(f.number(i)):
			f.Seats[i] = Seat{State: state, Release: f.Find(release), Hold: api.Out}
		case state != manifest.Out:
			f.Seats[i] = Seat{State: state, Release: f.Find(release)}
		case retired.Has(f.number(i)):
			f.Seats[i] = Seat{Hold: api.Retire}
		case hasShifts && !h.orders.Leaving.Has(f.number(i)): // It may be asleep, and must be there in the morning.
			f.Seats[i] = Seat{Release: f.Current}
		default:
			f.Seats[i] = Seat{Release: f.Current, Hold: api.Out}
		}
	}
	if target := id(order.Target); target != 0 {
		// It goes on as if it were ordered of a leader that has yet to hear from the fleet, at the pace that it had.
		start := time.Unix(0, order.Start)
		f.Clock = start.UnixMilli()
		f.newStep(start, new(health.Picture), Limits{}).begin(&Rollout{
			Target: target, From: id(order.From), Start: start, Began: f.Clock, Period: order.Period, Over: order.Over, Phase: api.Running,
			Terms: &Terms{Back: order.Back, Waves: int(order.Waves), Except: order.Except.Seats()},
		}, false)
		// The seats that it has moved still count against the release if they fail, and then go back.
		for i := range f.Seats {
			if was, left := rollout.was[f.number(i)]; left && f.Seats[i].State != manifest.Out && f.Seats[i].Release == target {
				f.Seats[i] = Seat{State: f.Seats[i].State, Hold: f.Seats[i].Hold, Release: target, Move: moved, Was: f.Find(was)}
			}
		}
		// The manifest does not say which release of the controller wrote it.
		f.checkWayBack(func(i int) ReleaseID { return f.Find(h.left[f.number(i)]) })
	}
}

// describeOrders writes into a manifest what Recover cannot tell from its seats. It leaves At as it is.
func (f *Fleet) describeOrders(m *manifest.Manifest) {
	var leaving []attest.Seat
	for i, s := range f.Seats {
		heldOffShifts := s.Hold == api.Out && f.approved != nil && f.approved[f.approved.Of(attest.Seat(i))].Shifts != nil
		if s.Hold != "" && s.State != manifest.Out || heldOffShifts {
			leaving = append(leaving, attest.Seat(i))
		}
	}
	others := map[int]memo.RolloutOrder{}
	for i, c := range f.Pools {
		if order := f.rolloutOrder(c.Rollout, m); order.Target != 0 {
			others[i+1] = order
		}
	}
	memo.SetPoolRollouts(m, others)
	memo.SetOrders(m, memo.Orders{At: memo.OrdersOf(m).At, Leaving: manifest.NewRoster(leaving...), Rollout: f.rolloutOrder(f.Rollout, m)})
}

func (f *Fleet) rolloutOrder(r *Rollout, m *manifest.Manifest) memo.RolloutOrder {
	// A rollout with no terms may have left seats out, and does not say which.
	if !r.active() || r.Terms == nil {
		return memo.RolloutOrder{}
	}
	place := func(id ReleaseID) uint8 { return uint8(1 + slices.Index(m.Releases, f.Measurement(id))) }
	return memo.RolloutOrder{
		Target: place(r.Target), From: place(r.wayBack()), Back: r.Terms.Back, Start: r.Start.UnixNano(),
		Over: r.Over, Period: r.Period, Waves: uint64(r.Terms.Waves), Except: manifest.NewRoster(r.Terms.Except...),
	}
}
