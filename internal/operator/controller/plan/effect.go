package plan

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// An order is held to the shifts until the approval expires, up to longestOutlook.
const longestOutlook = 366 * 24 * time.Hour

// Effects returns what the change from before to f does to a pool, in each shift that phones may use now.
// Both fleets have the same approval.
func (f *Fleet) Effects(before *Fleet, place int) (effects []api.Effect) {
	was, is := before.Parts()[place], f.Parts()[place]
	for _, shift := range was.newStep(f.Date, new(health.Picture), Limits{Floor: was.Pool.Floor()}).shifts() {
		after := *is.Fleet
		after.Approval = shift.Approval
		e := api.Effect{Pool: is.Pool.Name, LiveBefore: shift.inRoster(Seat.live), Floor: shift.Floor, Restart: config.Duration(was.Restart)}
		// Seats that are held out stay live for as long as the floor needs them.
		e.LiveAfter = max(after.inRoster(func(s Seat) bool { return s.live() && s.Hold == "" }), min(after.inRoster(Seat.live), e.Floor))
		for i, s := range after.Seats {
			if n := int(after.number(i)); n < len(before.Seats) && s.Release != 0 && s.Release != before.Seats[n].Release && after.InRoster(i) {
				e.Restarting++
			}
		}
		effects = append(effects, e)
	}
	return effects
}

// LaterBreaches returns the effect on the first coming shift of a pool whose floor the change from before to f breaks, if there is one.
func (f *Fleet) LaterBreaches(before *Fleet, place int) []api.Effect {
	if f.Approval == nil {
		return nil
	}
	return f.breachesWithin(min(f.Approval.Expiry.Sub(f.Date), longestOutlook), before, place)
}

// nextBreaches is LaterBreaches for the present shift and the next.
func (f *Fleet) nextBreaches(before *Fleet, place int) []api.Effect {
	if s := Shift(f.approved[place], f.Date); s != nil {
		return f.breachesWithin(s.NextAt.Add(time.Minute).Sub(f.Date), before, place)
	}
	return nil
}

func (f *Fleet) breachesWithin(outlook time.Duration, before *Fleet, place int) []api.Effect {
	is, was := f.approved[place], before.approved.Index(f.approved[place].Name)
	if is.Shifts == nil || place > 0 && was < 0 {
		return nil
	}
	var last manifest.Roster
	for at := f.Date; at.Sub(f.Date) < outlook; at = nextHour(is, at) {
		shift, old := is.At(at), before.approved[max(was, 0)].At(at)
		if shift.Roster == last {
			continue
		}
		last = shift.Roster
		e := api.Effect{Pool: is.Name, Shift: at, LiveBefore: before.eligible(old), FloorBefore: old.Floor(), LiveAfter: f.eligible(shift), Floor: shift.Floor()}
		if e.BreaksFloor() {
			return []api.Effect{e}
		}
	}
	return nil
}

// eligible counts the seats of a shift that the orders allow to be live then.
func (f *Fleet) eligible(shift pool.Pool) (n int) {
	mayRun := func(id ReleaseID) bool { return f.Usable(id) && shift.Lists(f.Measurement(id)) }
	for _, seat := range shift.Roster.Seats() {
		if int(seat) >= len(f.Seats) || f.Seats[seat].Hold != "" {
			continue
		}
		c, s := f.courseOf(seat), f.Seats[seat]
		if slices.ContainsFunc([]ReleaseID{s.Release, c.Current}, mayRun) || s.Move == waiting && mayRun(c.Rollout.Target) {
			n++
		}
	}
	return n
}
