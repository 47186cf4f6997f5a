package plan

import (
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/timing"
)

// Phones change shift by the witnesses' time, with no word from the controller. So around a change the manifest lists the seats
// of both shifts, one of which lies within the other. The larger is planned as the whole pool, and a seat leaves only if both can
// spare it: see room. While the larger cannot meet its floor, no phone draws from it, and the smaller is planned alone.

const (
	// ShiftLead is how long before phones draw a seat its machine must be started.
	ShiftLead = 15 * time.Minute
	// shiftLag is how long after its shift a seat stays listed, for turns that are sealed under an earlier view.
	shiftLag = timing.GuardedAge + time.Minute
)

// onDuty returns the seats that phones may use throughout the time around now, and those that they may use in only a part of it.
func onDuty(p pool.Pool, now time.Time) (steady, changing manifest.Roster) {
	was, next := p.At(now.Add(-p.Shifts.Drain-shiftLag)).Roster, p.At(now.Add(ShiftLead)).Roster
	if was.Len() > next.Len() {
		return next, was.Without(next)
	}
	return was, next.Without(was)
}

// A shift is a pool with only the seats of one shift in its roster.
type shift struct {
	pool.Pool
	// drawn says that new chats go to this one, so that it bears the load.
	drawn bool
}

// onShift narrows a part to the seats that are planned at a time.
func (p *Part) onShift(now time.Time) {
	whole := p.Pool
	steady, changing := onDuty(whole, now)
	smaller, larger := shift{whole, whole.At(now).Roster == steady}, whole
	smaller.Roster, larger.Roster = steady, steady.With(changing)
	p.Pool, p.Approval.Roster = larger, larger.Roster
	switch {
	case changing.Len() == 0:
	case smaller.drawn && whole.At(now.Add(-shiftLag)).Roster == steady && whole.At(now.Add(ShiftLead)).Roster == steady:
		p.Pool, p.smaller = smaller.Pool, &smaller // The others only finish their chats, and need no floor.
	case p.inRoster(func(s Seat) bool { return s.State != manifest.Out }) >= larger.Floor():
		p.smaller = &smaller
	default:
		p.Pool, p.Approval.Roster, p.larger = smaller.Pool, steady, &larger
	}
}

// Smaller returns f, to be read only, with only the seats in service that are in every shift which phones may use now.
func (f *Fleet) Smaller() *Fleet {
	if f.smaller == nil {
		return f
	}
	smaller := *f
	smaller.Approval, smaller.smaller = new(*f.Approval), nil
	smaller.Approval.Roster = f.smaller.Roster
	return &smaller
}

// nextHour returns the first time after now at which phones may begin to draw from another shift.
func nextHour(p pool.Pool, now time.Time) time.Time {
	return now.Add(p.Shifts.Drain).Truncate(time.Hour).Add(time.Hour - p.Shifts.Drain).UTC()
}

// Shift says which machines a pool of the approval needs at a time, or is nil if it always needs all.
func Shift(p pool.Pool, now time.Time) *api.Shift {
	if p.Shifts == nil {
		return nil
	}
	steady, changing := onDuty(p, now)
	run := steady.With(changing)
	s := &api.Shift{Drawn: p.At(now).Roster, Run: run.Seats(), MayStop: append([]attest.Seat{}, p.Roster.Without(run).Seats()...)}
	at := now
	for range pool.WeekHours {
		if at = nextHour(p, at); p.At(at).Roster != s.Drawn {
			s.Next, s.NextAt = p.At(at).Roster, at
			break
		}
	}
	return s
}

// Step is Fleet.Step. It also lists the seats that a larger shift adds, once enough are well for its floor.
func (p Part) Step(now time.Time, picture *health.Picture, limits Limits) (evicted []attest.Seat) {
	evicted = p.Fleet.Step(now, picture, limits)
	if p.larger == nil {
		return evicted
	}
	step := p.newStep(now, picture, limits)
	var ready []*Seat
	for i := range p.Seats {
		if s := &p.Seats[i]; !p.InRoster(i) && p.larger.Roster.Has(p.number(i)) && s.Hold == "" && step.well(i) {
			ready = append(ready, s)
		}
	}
	if step.live+len(ready) >= p.larger.Floor() {
		for _, s := range ready {
			step.set(s, manifest.Live)
		}
	}
	return evicted
}

// fillFloor lists, as far as a shift's floor needs them, dead seats that a larger shift could do without.
// Phones refuse a shift that is under its floor, but can redraw around a dead seat.
func (p *step) fillFloor() {
	if !p.hasShifts {
		return
	}
	shifts := p.shifts()
	smallest := shifts[len(shifts)-1]
	for i, lacking := 0, -smallest.liveOverFloor(); i < len(p.Seats) && lacking > 0; i++ {
		s := &p.Seats[i]
		if s.State == manifest.Out && smallest.inService(i) && p.Usable(s.Release) && !p.well(i) &&
			(s.Strikes > 0 || p.smaller != nil && (s.Move != restarting || s.Excused)) {
			p.set(s, manifest.Live)
			lacking--
		}
	}
}
