package plan

import (
	"iter"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Each pool is planned as a fleet of its own, with its own floor, rollout and way back. This file alone knows that there
// may be several: it cuts a Fleet for each out of the whole, and copies back what was decided.

// A Course is what is stored of a pool besides its seats' entries. The first pool's is in the Fleet's own fields of the same names.
type Course struct {
	Name string `json:"name"`
	// Seats run the pool's releases: those of its roster, and any that have left that or have yet to join it.
	// The first pool has all that no Course has.
	Seats    manifest.Roster `json:"seats"`
	Current  ReleaseID       `json:"current"`
	Rollout  *Rollout        `json:"rollout,omitempty"`
	Restart  time.Duration   `json:"restart,omitempty"`
	Restored bool            `json:"restored,omitempty"`

	batched time.Time
}

// A Part is one pool as a Fleet of its own.
type Part struct {
	*Fleet
	Pool pool.Pool
	// key is the pool's name in a health.Picture. The first pool has none, so that naming it changes nothing.
	key string
	// larger is a shift that phones would use now, if it met its floor.
	larger *pool.Pool
}

// Picture cuts the part's seats out of the whole fleet's picture.
func (p Part) Picture(whole *health.Picture) *health.Picture {
	if p.numbers == nil {
		return whole
	}
	return whole.Of(p.key, p.numbers)
}

// number returns the seat at a place in Seats.
func (f *Fleet) number(i int) attest.Seat {
	if f.numbers == nil {
		return attest.Seat(i)
	}
	return f.numbers[i]
}

// Approve gives f the approval of a manifest, and puts each seat of a roster in that pool.
func (f *Fleet) Approve(m *manifest.Manifest, leastLive int) error {
	pools, err := pool.All(m, leastLive)
	if err != nil {
		return err
	}
	f.Approval, f.approved = m.Approval, pools
	if len(pools) == 1 && f.Pools == nil {
		return nil
	}
	// The whole fleet goes by all that any pool allows.
	f.Approval = &manifest.Approval{Serial: m.Approval.Serial, Expiry: m.Approval.Expiry}
	for _, p := range pools {
		f.Approval.Roster, f.Approval.Releases = f.Approval.Roster.With(p.Roster), append(f.Approval.Releases, p.Releases...)
	}
	before := Fleet{Pools: f.Pools}
	f.Pools = nil
	for _, p := range pools[1:] {
		c := Course{Name: p.Name}
		if i := slices.IndexFunc(before.Pools, func(c Course) bool { return c.Name == p.Name }); i >= 0 {
			c = before.Pools[i]
		}
		c.Seats = c.Seats.Without(f.Approval.Roster).With(p.Roster)
		f.Pools = append(f.Pools, c)
	}
	f.followMoves(before.Pools)
	return nil
}

// followMoves puts each seat that has changed pools under the orders of its new one.
func (f *Fleet) followMoves(pools []Course) {
	before := Fleet{Pools: pools}
	for i, s := range f.Seats {
		if n := attest.Seat(i); before.courseOf(n).Name != f.courseOf(n).Name && s.Hold != api.Retire {
			f.Seats[i] = f.joined(n, s)
		}
	}
}

// Approved returns the pools that Approve was given. Callers must not change them.
func (f *Fleet) Approved() pool.List { return f.approved }

func (f *Fleet) course() Course {
	return Course{Current: f.Current, Rollout: f.Rollout, Restart: f.Restart, Restored: f.Restored, batched: f.batched}
}

func (f *Fleet) setCourse(c Course) {
	f.Current, f.Rollout, f.Restart, f.Restored, f.batched = c.Current, c.Rollout, c.Restart, c.Restored, c.batched
}

func (f *Fleet) courseOf(seat attest.Seat) Course {
	for i := range f.Pools {
		if f.Pools[i].Seats.Has(seat) {
			return f.Pools[i]
		}
	}
	return f.course()
}

// Members returns each pool's seats, for health.Table.JudgePools.
func (f *Fleet) Members() map[string][]attest.Seat {
	members := map[string][]attest.Seat{"": {}}
	for _, c := range f.Pools {
		members[c.Name] = []attest.Seat{}
	}
	for i := range f.Seats {
		name := f.courseOf(attest.Seat(i)).Name
		members[name] = append(members[name], attest.Seat(i))
	}
	return members
}

// Parts returns the pools in the approval's order, to be read only. With one pool and no shifts, its Fleet is f.
func (f *Fleet) Parts() []Part {
	parts := make([]Part, 1+len(f.Pools))
	for i, p := range f.approved {
		parts[i].Pool = p
	}
	if f.Pools == nil && parts[0].Pool.Shifts == nil {
		parts[0].Fleet = f
		return parts
	}
	members := f.Members()
	for i, c := range append([]Course{f.course()}, f.Pools...) {
		part := &Fleet{Releases: f.Releases, Clock: f.Clock, Date: f.Date, RequoteBy: f.RequoteBy, numbers: members[c.Name]}
		part.setCourse(c)
		if p := parts[i].Pool; f.Approval != nil {
			part.Approval = &manifest.Approval{Serial: f.Approval.Serial, Expiry: f.Approval.Expiry, Roster: p.Roster, Releases: p.Releases}
			part.pool, part.hasShifts = p.Roster, p.Shifts != nil
		}
		part.Seats = make([]Seat, len(part.numbers))
		for k, seat := range part.numbers {
			part.Seats[k] = f.Seats[seat]
		}
		parts[i].Fleet, parts[i].key = part, c.Name
		if parts[i].Pool.Shifts != nil && !f.Date.IsZero() {
			parts[i].onShift(f.Date)
		}
	}
	return parts
}

// Each yields the Parts, and keeps what the caller changes in them.
func (f *Fleet) Each() iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for i, part := range f.Parts() {
			more := yield(part)
			f.merge(i, part.Fleet)
			if !more {
				return
			}
		}
	}
}

func (f *Fleet) merge(i int, part *Fleet) {
	for k, seat := range part.numbers {
		f.Seats[seat] = part.Seats[k]
	}
	f.Clock = part.Clock
	c := part.course()
	if i == 0 {
		f.setCourse(c)
		return
	}
	c.Name, c.Seats = f.Pools[i-1].Name, f.Pools[i-1].Seats
	f.Pools[i-1] = c
}

// OnDuty returns f, to be read only, with only its steady seats in service.
func (f *Fleet) OnDuty() *Fleet {
	whole := *f
	for _, p := range f.approved {
		if p.Shifts != nil {
			steady, _ := onDuty(p, f.Date)
			whole.Approval = new(*whole.Approval)
			whole.Approval.Roster = whole.Approval.Roster.Without(p.Roster.Without(steady))
		}
	}
	return &whole
}

// GiveFirstReleases starts each pool that has never had a release of its own on the last that it may run.
func (f *Fleet) GiveFirstReleases() {
	if f.Pools == nil {
		return
	}
	for part := range f.Each() {
		current, isNew := part.Measurement(part.Current), part.Current == 0
		// Publish gives the fleet's very first release to every seat, whichever pool it is for.
		if isNew || part.Rollout == nil && !part.Pool.Lists(current) && drafting.AnyPoolLists(f.approved, current) {
			for _, release := range part.Pool.Releases {
				if id := f.Find(release); part.Usable(id) {
					part.Current = id
				}
			}
		}
		for i := range part.Seats {
			switch s := &part.Seats[i]; {
			case s.Hold == api.Retire:
			case s.Release == 0:
				s.Release = part.Current
			case isNew && part.Current != 0: // it has come from another pool
				*s = part.joined(part.number(i), *s)
			}
		}
	}
}

// OrderSeats is SetSeats for seats of any pools. Seats that are added, and are in no roster, join the order's pool.
func (f *Fleet) OrderSeats(order api.SeatOrder, picture *health.Picture) error {
	if order.Pool != "" && f.approved.Index(order.Pool) < 0 {
		return api.NoSuchPool(order.Pool, f.approved)
	}
	if first := f.Parts()[0]; first.Fleet == f {
		return f.SetSeats(order, picture, first.Pool.Floor())
	}
	before := f.Clone()
	if err := f.addSeats(order); err != nil {
		return err
	}
	seats := manifest.NewRoster(order.Seats...)
	for part := range f.Each() {
		order.Seats = nil
		for i, seat := range part.numbers {
			if seats.Has(seat) {
				order.Seats = append(order.Seats, attest.Seat(i))
			}
		}
		if err := part.SetSeats(order, part.Picture(picture), part.Pool.Floor()); err != nil {
			return api.InPool(part.Pool.Name, err)
		}
	}
	for place := 0; order.Action == api.Out && place < len(f.approved); place++ {
		if breaches := f.nextBreaches(before, place); breaches != nil {
			return problem.New(problem.Conflict, "%s", breaches[0].Breach())
		}
	}
	return nil
}

func (f *Fleet) addSeats(order api.SeatOrder) error {
	joining, known := manifest.NewRoster(order.Seats...).Without(f.Approval.Roster), manifest.FirstSeats(len(f.Seats))
	switch i := f.approved.Index(order.Pool); {
	case order.Action != api.Add || f.Pools == nil || i < 0 && joining.Without(known).Len() == 0:
	case i < 0:
		return api.NoSuchPool("", f.approved)
	default:
		before := slices.Clone(f.Pools)
		for k := range f.Pools {
			f.Pools[k].Seats = f.Pools[k].Seats.Without(joining)
		}
		if i > 0 {
			f.Pools[i-1].Seats = f.Pools[i-1].Seats.With(joining)
		}
		f.followMoves(before)
	}
	for _, n := range slices.Sorted(slices.Values(order.Seats)) {
		if order.Action == api.Add && int(n) == len(f.Seats) && len(f.Seats) < manifest.MaxSeats {
			f.Seats = append(f.Seats, f.joined(n, Seat{}))
		}
		if int(n) >= len(f.Seats) {
			return f.noSuchSeat(n)
		}
	}
	return nil
}

func (f *Fleet) noSuchSeat(n attest.Seat) error {
	return problem.New(problem.NotFound, "there is no seat %d: the next seat to add is %d", n, len(f.Seats))
}
