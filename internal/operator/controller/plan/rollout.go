package plan

import (
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// outage reports whether the fleet has lost so many seats since the rollout began, for reasons
// that neither the old release nor the new explains, that no more should leave and none should be judged.
func (p *step) outage() bool { return p.lostBut(p.failing) }

// relapses reports whether there is an outage whenever the platforms that keep falling silent do so again.
func (p *step) relapses() bool {
	return p.lostBut(func(i int) bool { return p.failing(i) && p.health(i).Returns < hopelessCrashes })
}

// lostBut reports whether over a fifth of the fleet has been lost, apart from seats whose loss is explained.
func (p *step) lostBut(explained func(int) bool) bool {
	lost := 0
	for i, s := range p.Seats {
		if (!s.Excused || s.Move == moved) && !s.Proving && s.Move != restarting && s.Move != failed && p.inService(i) && p.Usable(s.Release) &&
			p.sick(i) && !p.exited(i) && !explained(i) {
			lost++
		}
	}
	return lost > 1 && 5*lost > p.InService()
}

// A census counts the seats by what they mean for the rollout.
type census struct {
	// good seats serve the release, and bad ones count against it. Doubtful ones are the bad that may yet recover or go back.
	good, bad, doubtful int
	// vanished seats were given the release, and their machines have gone before anything was learnt of it.
	vanished int
	// left seats have yet to take their turn, and those inFlight are taking it.
	left, inFlight int
	// slow seats have been passed over, because their platforms are still downloading. Of those, wanted are in service.
	slow, wanted int
}

func (c census) busy() bool { return c.left+c.inFlight+c.doubtful > 0 }

func (p *step) census() (c census) {
	for i, s := range p.Seats {
		switch h := p.health(i); {
		case p.against(i):
			c.bad++
			if h.Heard && (s.Move == restarting || s.Proving) {
				c.doubtful++
			}
		case p.vanished(i):
			c.vanished++
		case s.behind() && s.Slow && h.Heard && p.fetching(i):
			c.slow++
			if p.inService(i) {
				c.wanted++
			}
		case s.Move == waiting && s.State != manifest.Draining && !p.unable(i):
			c.left++
		case s.Move == waiting && s.State == manifest.Draining, s.Proving && p.inService(i), s.Move == restarting && p.awaited(i):
			c.inFlight++
		case s.Release == p.Rollout.Target && (p.well(i) || p.sound(i)):
			c.good++
		}
	}
	return c
}

// behind reports whether the latest rollout has yet to see the seat come up on its release.
func (s Seat) behind() bool { return s.Move == waiting || s.Move == restarting }

// judgeRollout follows the seats that were given the release, and pauses, resumes, halts or ends the rollout.
// One that is done runs again when a seat that it ended without can take its turn.
func (p *step) judgeRollout() {
	r := p.Rollout
	switch {
	case r == nil, r.Phase == api.Done && p.count(func(s Seat) bool { return s.behind() || s.Proving }) == 0:
		return
	case p.lapsed():
		if r.active() {
			r.Phase, r.Reason = api.Paused, "the approval has expired, and platforms launch nothing until it is renewed"
		}
		return
	case r.active() && p.outage():
		p.pause()
		return
	}
	cause := ""
	for i := range p.Seats {
		s, h := &p.Seats[i], p.health(i)
		// The platform forgets why the node ended once the seat is back on its old release.
		if cause == "" && h.Cause != "" && p.exited(i) {
			cause = fmt.Sprintf("; on seat %d it ended with %q", p.number(i), h.Cause)
		}
		if r.Phase == api.Paused {
			s.Able = 0 // the outage does not count toward its patience
		}
		p.follow(i)
	}
	switch c := p.census(); {
	case r.Phase == api.Halted:
		p.adoptIfOrphaned()
	case r.Phase == api.Done && (!c.busy() || p.picture.Partial || p.picture.Starting):
	case !r.terms().Force && c.damning(p.serving() <= p.Floor):
		p.halt(fmt.Sprintf("the release failed on %d of the %d seats that tried it%s", c.bad, c.bad+c.good, cause))
	case !r.terms().Force && c.vanished > 0 && tooMany(c.bad+c.vanished, c.good):
		p.halt(fmt.Sprintf("%d of the %d seats that were given the release have been lost%s", c.bad+c.vanished, c.bad+c.vanished+c.good, cause))
	case c.busy() || c.slow > 0 && c.wanted >= c.good || p.picture.Partial:
		r.Phase, r.Reason = api.Running, ""
	case c.good == 0 && !p.trialSleeps():
		p.halt("no seat came up on the release")
	default:
		p.finish()
	}
}

// trialSleeps reports whether each seat of a trial is off shift and stopped, so that none has had a chance to come up.
func (p *step) trialSleeps() bool {
	for i, s := range p.Seats {
		if s.Move != staying && (!s.behind() || !p.asleep(i) || p.health(i).Heard) {
			return false
		}
	}
	return p.Rollout.Trial && p.count(Seat.behind) > 0
}

// lapsed reports whether the approval has expired. Platforms then launch nothing, which is no fault of a seat or a release.
func (f *Fleet) lapsed() bool {
	return f.Approval != nil && !f.Approval.Expiry.IsZero() && !f.Date.Before(f.Approval.Expiry)
}

// damning reports whether the release has failed too often to go on. One failure is enough only if no other seat can try.
func (c census) damning(atFloor bool) bool {
	return tooMany(c.bad, c.good) || c.bad > 0 && c.good+c.inFlight == 0 && (c.left == 0 || atFloor)
}

// tooMany reports whether two or more seats are lost, and over a quarter of those that tried.
func tooMany(lost, good int) bool { return lost > 1 && 3*lost > good }

func (p *step) pause() {
	p.Rollout.Phase, p.Rollout.Reason = api.Paused, "over a fifth of the fleet has been lost"
	for i := range p.Seats {
		if s := &p.Seats[i]; s.Move == moved && p.sick(i) && !p.exited(i) || s.Move == restarting && p.health(i).Silent {
			s.Excused, s.Proving, s.Unheard = true, false, false
		}
	}
}

// finish ends the rollout. Seats that are down come back on the new release, and those
// that still serve the old one keep their turn.
func (p *step) finish() {
	r := p.Rollout
	r.Phase, r.Reason = api.Done, ""
	for i := range p.Seats {
		s := &p.Seats[i]
		if s.Move == waiting && !p.health(i).Heard && !p.sound(i) {
			p.restart(i, true)
		}
		s.Proving, s.Excused, s.Unheard, s.Place = false, true, false, 0
	}
	p.adoptIfAhead()
}

// adoptIfAhead makes the rollout's release the fleet's, if it leads.
func (f *Fleet) adoptIfAhead() {
	if f.leads(f.Rollout.Target) {
		f.Current = f.Rollout.Target
	}
}

// leads reports whether more seats, awake or asleep, are to run a release than any other.
func (f *Fleet) leads(id ReleaseID) bool {
	seats := make([]int, len(f.Releases)+1) // by ReleaseID
	for i, s := range f.Seats {
		if f.inService(i) || f.asleep(i) {
			seats[f.wanted(s)]++
		}
	}
	own := seats[id]
	seats[id] = 0
	return own > slices.Max(seats)
}

// adoptIfOrphaned makes a halted rollout's release the fleet's, if the fleet's own is withdrawn and most seats serve this one.
func (p *step) adoptIfOrphaned() {
	if p.Usable(p.Current) {
		return
	}
	serving := 0
	for i, s := range p.Seats {
		if s.Release == p.Rollout.Target && s.State == manifest.Live && p.well(i) && p.health(i).For >= p.Prove {
			serving++
		}
	}
	if 2*serving > p.InService() {
		p.Current = p.Rollout.Target
	}
}

// halt stops the rollout. Seats that serve the new release stay on it until the operator rolls
// back or they fail, and the others go back.
func (p *step) halt(reason string) {
	p.Rollout.Phase, p.Rollout.Reason = api.Halted, reason
	p.dismiss()
}

// dismiss frees the seats that the rollout has not finished with.
func (p *step) dismiss() {
	for i := range p.Seats {
		switch s := &p.Seats[i]; {
		case s.Move == waiting:
			s.Move, s.Slow = staying, false
		case s.Move == failed && s.Release != p.Rollout.Target: // it has gone back already
		case p.against(i) && !p.well(i):
			p.sendBack(s, failed)
		case s.Move == restarting && s.State == manifest.Live && p.well(i):
			p.arrive(s)
		case s.Move == restarting:
			p.sendBack(s, staying)
		}
	}
}
