package plan

import (
	"cmp"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// keepDebts notes the seats that a finished rollout has yet to move, and forgets those that need not move any more.
func (p *step) keepDebts() {
	r := cmp.Or(p.Rollout, &Rollout{})
	for i := range p.Seats {
		switch s := &p.Seats[i]; {
		case s.Move == waiting && r.Phase == api.Done:
			s.Owed = r.Target
		case s.Owed == 0:
		case s.Move == restarting && r.Phase == api.Done: // a later release takes the place of the one that it was owed
			s.Owed = r.Target
		case s.Move == moved && s.Release != s.Owed:
			s.Owed = 0
		case s.Owed == r.Target && (r.Phase == api.Halted || s.Move == failed):
			s.Owed = 0
		case !p.Usable(s.Owed) && p.Usable(p.Current) && (!r.terms().Back || r.Target == p.Current):
			s.Owed = p.Current // where the release's other seats have gone, unless a rollback is leaving it
		case !p.Usable(s.Owed), s.triesOwed() && s.State != manifest.Out && p.well(i) && p.health(i).For >= p.Prove:
			s.Owed = 0
		}
		p.expect(i)
	}
}

// cancelDebts frees the seats that are owed a release which the fleet is being rolled back from.
func (f *Fleet) cancelDebts(release ReleaseID) {
	for i := range f.Seats {
		if s := &f.Seats[i]; s.Owed == release {
			s.Owed = 0
		}
	}
}

// triesOwed reports whether a seat has been given the release that it is owed, and no rollout watches how it fares.
func (s Seat) triesOwed() bool { return s.Owed != 0 && s.Owed == s.Release && !s.behind() }

// expect keeps a seat Expected until it is back, has fallen silent, or has had the time of a restart.
func (p *step) expect(i int) {
	switch s, h := &p.Seats[i], p.health(i); {
	case !s.Expected:
	case !s.triesOwed() || s.State != manifest.Out || h.Silent:
		s.Expected = false
	case p.since(*s) > p.Limits.Restart && !p.picture.Partial && (!h.Heard || !h.Finishing && h.Steady > p.Limits.Restart):
		s.Expected = false
	}
}

// catchesUp reports whether a seat should now get a release that it is owed, since no later rollout has moved it or will.
func (f *Fleet) catchesUp(s Seat) bool {
	return s.Owed != 0 && s.Owed != s.Release && (s.Move == staying || s.Move == failed) && !f.Rollout.active()
}

// catchUp moves those seats. They are few and the release is proven, so they drain one at a time, and halt nothing.
func (p *step) catchUp() {
	for i := range p.Seats {
		switch s, h := &p.Seats[i], p.health(i); {
		case s.triesOwed() && h.Heard && !h.Ready && h.Running == p.Measurement(s.Owed) &&
			(h.Crashes >= hopelessCrashes || h.Steady > p.Limits.Restart):
			s.Owed, s.Expected = 0, false
			if s.Move == moved {
				s.Move = failed
			}
			p.sendBack(s, s.Move)
		case !p.catchesUp(*s):
		case s.State == manifest.Out, p.drained(*s) && !p.fetching(i):
			s.Expected = s.State != manifest.Out
			p.set(s, manifest.Out)
			s.Release, s.Was, s.Slow, s.Since = s.Owed, s.Release, false, p.Clock
		case s.State == manifest.Live && p.well(i) && !p.unable(i) && p.Count(manifest.Draining) == 0 && p.room((*step).mayCatchUp).spares(i):
			p.set(s, manifest.Draining)
		}
	}
}

// mayCatchUp returns how many seats a shift can spare for that. As in a rollout, the load never holds back the first.
func (p *step) mayCatchUp() int {
	if p.inRoster(func(s Seat) bool { return s.Expected }) == 0 {
		return p.servingOverFloor()
	}
	return p.serving() - max(p.Floor, seatsFor(p.picture.Demand, callBackLoad))
}
