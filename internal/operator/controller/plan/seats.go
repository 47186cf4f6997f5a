package plan

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// SetSeats applies an operator's order. After an error, discard f.
func (f *Fleet) SetSeats(order api.SeatOrder, picture *health.Picture, floor int) error {
	action := order.Action
	if !slices.Contains([]api.SeatAction{api.Add, api.Out, api.In, api.Retire}, action) {
		return problem.New(problem.Malformed, "no such action on seats: %q", action)
	}
	var held, listed []int
	shifts := f.newStep(f.Date, picture, Limits{Floor: floor}).room((*step).liveOverFloor)
	for _, n := range slices.Sorted(slices.Values(order.Seats)) {
		if action == api.Add && int(n) == len(f.Seats) && len(f.Seats) < manifest.MaxSeats {
			f.Seats = append(f.Seats, f.joined(n, Seat{}))
		}
		if int(n) >= len(f.Seats) {
			return f.noSuchSeat(n)
		}
		s := &f.Seats[n]
		switch {
		case action == api.Retire:
			*s = Seat{Hold: api.Retire}
		case s.Hold == api.Retire:
			return problem.New(problem.Conflict, "seat %d is retired, and numbers are never reused", f.number(int(n)))
		case action == api.Out:
			if s.Hold == "" {
				if held = append(held, int(n)); s.State != manifest.Out {
					listed = append(listed, int(n))
				}
			}
			s.Hold = api.Out
			if order.Now && s.State == manifest.Live && shifts.spares(int(n)) {
				s.State = manifest.Out
				shifts.take(int(n))
			} else if order.Now && s.State == manifest.Draining {
				s.State = manifest.Out
			}
		case action == api.In:
			s.Hold = ""
		}
	}
	for _, shift := range shifts {
		if left := shift.InService(); left < shift.Floor && slices.ContainsFunc(held, shift.InRoster) {
			return problem.New(problem.Conflict, "that leaves %d seats in service, under the floor of %d", left, shift.Floor)
		}
		if left := shift.available(picture); left < shift.Floor && slices.ContainsFunc(listed, shift.InRoster) {
			return problem.New(problem.Conflict, "that leaves %d well seats, under the floor of %d", left, shift.Floor)
		}
	}
	return nil
}

// joined returns a seat as it joins its pool, and any rollout that is under way there. A trial notes that it leaves the seat out.
func (f *Fleet) joined(n attest.Seat, s Seat) Seat {
	c := f.courseOf(n)
	s = Seat{State: s.State, Release: s.Release, Hold: s.Hold, Since: s.Since, Strikes: s.Strikes}
	if s.State == manifest.Out {
		s.Release = cmp.Or(c.Current, s.Release)
	}
	r := c.Rollout
	if r.active() && r.Trial {
		r.Joined = r.Joined.With(manifest.NewRoster(n))
	}
	switch {
	case r.active() && !r.excepts(n):
		s.Move, s.Was, s.Excused = waiting, s.Release, true
		if r.Target == s.Release { // it has the release, and has yet to serve it
			s.Move, s.Broken = restarting, true
		}
	case s.Release != c.Current:
		s.Owed = c.Current
	}
	return s
}

// Retired returns the seats that are out for good.
func (f *Fleet) Retired() (seats []attest.Seat) {
	for i, s := range f.Seats {
		if s.Hold == api.Retire {
			seats = append(seats, attest.Seat(i))
		}
	}
	return seats
}

// Missing returns the seats in service whose platforms the leader has not heard for long, and those that gateways have long missed.
func (f *Fleet) Missing(picture *health.Picture) (gone, unreached []attest.Seat) {
	for i := range f.Seats {
		switch h := picture.Seat(i); {
		case !f.inService(i):
		case h.Gone:
			gone = append(gone, attest.Seat(i))
		case h.Unreached:
			unreached = append(unreached, attest.Seat(i))
		}
	}
	return gone, unreached
}

// Unheard reports whether the leader cannot hear the fleet: over half of the seats in service are gone or unreached.
// It is given the last verdict, which stands until half are back, so a new leader changes nothing before it knows.
// A machine that keeps falling silent is back only after a minute, since each change of the verdict costs a manifest.
// A fleet that lists no seat misleads nobody, and is never unheard.
func (f *Fleet) Unheard(picture *health.Picture, was bool) bool {
	missing := 0
	for i := range f.Seats {
		h := picture.Seat(i)
		flaps := h.Returns >= hopelessCrashes && h.For < time.Minute
		back := h.Heard && (h.Up() || !h.Ready) && !flaps
		if f.inService(i) && (h.Gone || h.Unreached || was && !back) {
			missing++
		}
	}
	return 2*missing > f.InService() && f.Count(manifest.Out) < len(f.Seats)
}

// Answering counts the seats in service that phones could draw at once, and get an answer from.
func (f *Fleet) Answering(picture *health.Picture) (n int) {
	for i, s := range f.Seats {
		h := picture.Seat(i)
		// The floor may keep a seat from being evicted, so its exits count too.
		flaps := s.Strikes >= hopelessCrashes && h.For < s.Backoff() ||
			h.Crashes >= hopelessCrashes && h.Steady < Seat{Strikes: hopelessCrashes}.Backoff()
		if f.inService(i) && !flaps && (f.Well(s, h) || s.State != manifest.Out && !f.Sick(s, h)) {
			n++
		}
	}
	return n
}

// available adds to those the seats that a rollout took out while they answered, and will bring back.
func (f *Fleet) available(picture *health.Picture) int {
	n := f.Answering(picture)
	for i, s := range f.Seats {
		if h := picture.Seat(i); f.inService(i) && s.Move == restarting && !s.Excused && h.Heard && !f.Well(s, h) {
			n++
		}
	}
	return n
}
