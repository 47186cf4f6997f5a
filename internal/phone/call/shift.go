package call

import (
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A schedule is the shifts of one pool. It implements draw.Schedule.
type schedule struct{ pool pool.Pool }

func (s schedule) Has(seat uint32, at time.Time) bool {
	return s.pool.At(at).Roster.Has(attested.Seat(seat))
}

func (s schedule) Differs(a, b time.Time) bool { return s.pool.At(a).Roster != s.pool.At(b).Roster }

// scheduleOf returns that of a seat's pool, as the device last verified it, and false if that gives the seat no shifts.
func (d *Device) scheduleOf(s *Snapshot, seat uint32) (schedule, bool) {
	var pools pool.List
	if s.drawable != nil {
		pools = s.drawable.Pools()
	} else if pools = s.memory.Rosters(d.shipped); pools == nil {
		return schedule{}, false
	}
	p := pools[pools.Of(attested.Seat(seat))]
	return schedule{p}, p.Shifts != nil && p.Roster.Has(attested.Seat(seat))
}

// offShift reports whether a draw is held at a seat that the app team's schedule has out of service at a time.
func (d *Device) offShift(s *Snapshot, h *draw.Held, at time.Time) bool {
	if h == nil {
		return false
	}
	shifts, has := d.scheduleOf(s, h.Seat)
	return has && !shifts.Has(h.Seat, at)
}

// shiftChanged reports whether a sender's tie, which may be nil, has yet to follow the shift of a time.
func (d *Device) shiftChanged(s *Snapshot, tie *draw.Tie, at time.Time) bool {
	if tie == nil {
		return false
	}
	shifts, has := d.scheduleOf(s, tie.Seat)
	return has && (shifts.Differs(tie.Rostered, at) || !shifts.Has(tie.Seat, at))
}

// followShift brings the seat of a question's sender up to date with a lot's shift, and reports whether that has moved it.
// While the seats of a growing shift have not started, the lot is still the shift before, and the tie waits for them.
func (c *Call) followShift(now Time, draws *draw.State, l lot) bool {
	tie, witnessed := draws.SendersTie(c.question.Content.In(l.Pool())), l.drawable.Time()
	if tie == nil || l.from != l.drawable.Of(attested.Seat(tie.Seat)) {
		return false
	}
	shifts, has := c.device.scheduleOf(l.Snapshot, tie.Seat)
	due := shifts.pool.At(witnessed).Roster == l.from.Pool().Roster
	return has && (due || !shifts.Has(tie.Seat, witnessed)) && draws.FollowShift(tie, l, shifts, now.Wall, witnessed)
}
