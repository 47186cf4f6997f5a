package plan

import (
	"cmp"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A move is how far one seat has come in a rollout.
type move uint8

const (
	staying move = iota
	waiting      // for its turn, or draining
	restarting
	moved
	failed // and sent back, if any release was left to go back to
)

const (
	// A node that has exited this often in a row, or been evicted this often before its proof, will not come up.
	hopelessCrashes = 3
	// A node that still serves its old release this long after its platform could have launched the next is stuck.
	ignoredFor = 30 * time.Second
	// A platform that is silent for less than this may only have been cut off.
	shortCut = 9 * time.Second
)

// restart gives a seat the new release. The seat is out, or sick and held in the manifest by the floor.
func (p *step) restart(i int, excused bool) {
	s := &p.Seats[i]
	s.Broken = p.runsNothing(i)
	s.Release, s.Move, s.Excused, s.Strikes, s.Since, s.Able = p.Rollout.Target, restarting, excused, 0, p.Clock, 0
}

// runsNothing reports whether a seat's node keeps exiting or never becomes ready, so that no release could do worse there.
func (p *step) runsNothing(i int) bool {
	h := p.health(i)
	return h.Heard && (h.Crashes > 1 && (!h.Ready || h.Steady < p.Prove) || !h.Ready && h.For >= p.Limits.Restart)
}

// launched reports whether the seat's platform has started the new release, by its last word.
func (p *step) launched(i int) bool { return p.health(i).Running == p.Measurement(p.Rollout.Target) }

// fetching reports whether the seat's platform is known not to have the new release yet.
func (p *step) fetching(i int) bool { return p.health(i).Fetching && !p.launched(i) }

// timeDownload starts an absent seat's wait for the binary when its platform returns, so that its absence is not taken for a slow download.
func (p *step) timeDownload(i int) {
	switch s := &p.Seats[i]; {
	case !s.Excused || s.State == manifest.Draining:
	case !p.health(i).Heard:
		s.Since = 0
	case s.Since == 0:
		s.Since = p.Clock
	}
}

// timeLaunch runs a restarting seat's clock only while nothing but the release keeps the seat from serving.
// It is first called in the step after the order, by when the order is logged and platforms can know of it.
func (p *step) timeLaunch(i int) {
	switch s, h := &p.Seats[i], p.health(i); {
	case p.lapsed(), h.Heard && (p.fetching(i) || h.Finishing), !h.Heard && h.For >= p.Prove && (s.Excused || p.picture.Deaf):
		s.Able = 0
	case p.well(i) && p.live < p.Floor: // it waits for enough others to fill the floor
		s.Able = 0
	case s.Able == 0 && (h.Heard || !s.Excused):
		s.Able = p.Clock
	}
}

// launching returns the time on that clock.
func (p *step) launching(s Seat) time.Duration {
	if s.Able == 0 {
		return 0
	}
	return p.now.Sub(time.UnixMilli(s.Able))
}

// arrive notes that a seat has come up on the new release.
func (p *step) arrive(s *Seat) {
	took := p.since(*s)
	if s.Able != 0 { // a rare long answer or download says little of the next restarts
		took = min(took, p.launching(*s)+p.Drain)
	}
	if !s.Excused {
		p.Fleet.Restart = (3*cmp.Or(p.Fleet.Restart, took) + took) / 4
	}
	// An excused seat's proof says nothing of the release, but decides whether the seat goes back.
	s.Proving = !s.Excused || !s.Broken && s.Was != s.Release && s.Hold == ""
	s.Move, s.Since, s.Able, s.Slow, s.Broken = moved, p.Clock, 0, false, false
}

// hasProved reports whether a live seat has served the new release for long enough. A new leader has
// not watched it all that time, and goes by the word of the last unless the node has exited.
func (p *step) hasProved(i int) bool {
	return p.well(i) && p.since(p.Seats[i]) >= p.Prove && !p.exited(i)
}

// exited reports whether the node of a seat has ended on the new release, and has not been ready for long since.
func (p *step) exited(i int) bool {
	h := p.health(i)
	return h.Crashes > 0 && p.launched(i) && (!h.Ready || h.Steady < p.Prove)
}

// against reports whether a seat counts against the release: since it was given it, it has exited
// or gone silent, and has not been well for long after that.
func (p *step) against(i int) bool {
	s, h := p.Seats[i], p.health(i)
	switch {
	case s.Excused || s.Move == staying || s.Move == waiting:
		return false
	case s.Move == failed:
		return true
	case p.well(i) && h.For >= p.Prove:
		return false
	case s.Move == moved && !s.Proving && s.Hold != "": // its machine may be off for maintenance
		return p.exited(i)
	}
	return p.exited(i) || h.For >= p.Prove/2 && (p.longSilent(i) || s.Move == moved && p.downByItself(i))
}

// longSilent reports whether a seat's machine has been gone for longer than a short cut in the network would explain.
func (p *step) longSilent(i int) bool {
	h := p.health(i)
	return h.Silent && h.Quiet >= shortCut && (h.Reach == health.Lost || h.Missed)
}

// downByItself reports whether a seat is down for a reason that neither a short cut nor a user's open answer explains.
func (p *step) downByItself(i int) bool {
	h := p.health(i)
	return h.Down() && !h.Doubted && (h.Heard && !h.Ready || h.For >= shortCut)
}

// vanished reports whether a seat has been missing for longer than a short cut in the network would explain.
func (p *step) vanished(i int) bool { return p.missing(i) && p.health(i).Quiet >= shortCut }

// missing reports whether a machine that was sound when it was given the release has gone, too early or too
// quietly to count against it. A rollout must not go on losing machines that way either, so no other takes its place.
func (p *step) missing(i int) bool {
	s, h := p.Seats[i], p.health(i)
	return s.Unheard && p.inService(i) && h.Silent && (h.Reach == health.Lost || h.Missed)
}

// overdue reports whether a seat has had all the time that it gets to come up on the new release.
func (p *step) overdue(i int) bool {
	switch s, h := p.Seats[i], p.health(i); {
	case p.picture.Partial:
		return false
	case s.Move == restarting && h.Up(): // on another release, so it has not even begun to stop
		return p.launching(s) > min(p.Limits.Restart, ignoredFor)
	case s.Move == restarting:
		return p.launching(s) > p.Limits.Restart
	default:
		return s.Proving && h.Heard && (s.State == manifest.Out && p.inService(i) && p.since(s) > p.Limits.Restart || h.Down() && h.For > p.Limits.Restart)
	}
}

// hopeless reports whether a seat should go back to its old release.
func (p *step) hopeless(i int) bool {
	s, h := p.Seats[i], p.health(i)
	crashing := p.exited(i) && h.Crashes >= hopelessCrashes
	switch {
	case s.Move != restarting && s.Move != moved || p.well(i):
		return false
	case s.Excused && s.Proving:
		return h.Heard && (crashing || s.Strikes >= hopelessCrashes || p.overdue(i))
	case s.Excused: // only if its old release is likely to do better
		return s.Move == restarting && !s.Broken && h.Heard && (crashing || p.overdue(i) && (!h.Ready || !p.launched(i)))
	}
	// A halt may be weeks old, so one reboot of a seat that has proved the release is no reason.
	rebooted := s.Move == moved && !s.Proving && !p.exited(i) && h.Returns < hopelessCrashes && (!h.Heard || h.Steady < p.Limits.Restart)
	gaveUp := crashing || s.Proving && s.Strikes >= hopelessCrashes || p.Rollout.Phase == api.Halted && !rebooted
	return p.against(i) && gaveUp || p.overdue(i)
}

// sendBack gives a seat its old release again or, if that is withdrawn or is the one that failed, the fleet's.
func (p *step) sendBack(s *Seat, as move) {
	s.Move, s.Proving, s.Able, s.Slow, s.Broken, s.Unheard = as, false, 0, false, false, false
	if s.State == manifest.Out {
		s.Since = p.now.UnixMilli()
	}
	if p.Usable(s.Was) && (as != failed || s.Was != s.Release) {
		s.Release = s.Was
	} else if p.Usable(p.Current) {
		s.Release = p.Current
	}
}

// follow moves one seat on through its trial of the new release.
func (p *step) follow(i int) {
	switch s, h := &p.Seats[i], p.health(i); {
	case p.Rollout.Phase == api.Halted && p.vanished(i):
		p.sendBack(s, staying)
	case s.Move == restarting && p.fetching(i) && (h.Silent || p.since(*s) > p.Limits.Restart):
		s.Slow, s.Excused = true, true
		if h.Heard && h.Ready && !s.Broken && p.Usable(s.Was) { // its old node serves meanwhile
			s.Release, s.Move, s.Able = s.Was, waiting, 0
		}
	case (s.Move == restarting || s.Proving) && h.Silent && (h.Reach == health.Reached && h.For >= p.Prove/2 || h.Finishing || s.Finishing):
		// It serves and nobody can say what, or it fell silent while its old node still ran.
		// Gateways may notice a hung machine later than the controller does, so their word counts only once it has lasted.
		s.Unheard = s.Unheard || !s.Excused
		s.Proving, s.Excused = false, true
	case s.Proving && s.Excused && h.Silent:
		s.Proving = false
	case p.hopeless(i):
		s.Excused = s.Excused || h.Heard && !p.launched(i)
		p.sendBack(s, failed)
	case s.Move == restarting && p.well(i) && (s.State == manifest.Live || !p.inService(i)):
		p.arrive(s)
	case s.Move == failed && s.Release == p.Rollout.Target && s.State == manifest.Live && p.well(i) && h.For >= p.Prove:
		s.Move = moved // it had nowhere to go back to, and has come up after all
	case s.Proving && s.State == manifest.Live && p.sick(i):
		s.Since = 0
	case s.Proving && s.State == manifest.Live && s.Since == 0: // its proof starts again
		s.Since = p.Clock
	case s.Proving && s.State == manifest.Live && p.hasProved(i):
		s.Proving = false
		p.set(s, manifest.Live)
	}
}

// unable reports whether a seat's platform could not restart it on the new release now. The rollout goes on
// without such a seat, and comes back to it.
func (p *step) unable(i int) bool {
	s, h := p.Seats[i], p.health(i)
	return h.Silent || !h.Heard && p.sick(i) || s.Slow && p.fetching(i)
}

// awaited reports whether a restarting seat may still come up. Nothing waits long for one that was sick before.
func (p *step) awaited(i int) bool {
	s := p.Seats[i]
	if !s.Excused {
		return true
	}
	return p.health(i).Heard && !p.unable(i) && (!s.Broken || !p.exited(i)) && p.launching(s) <= p.Limits.Restart
}

// failing reports whether a seat's platform is there and its old release is not, for more than a moment.
// A new release may mend that.
func (p *step) failing(i int) bool {
	h := p.health(i)
	return p.Seats[i].Move == waiting && h.Heard && h.Down() && (!h.Ready && h.Crashes > 0 || h.Returns >= hopelessCrashes || h.For >= p.Limits.Restart)
}

// shunned reports whether a seat's platform is heard, and no gateway has reached the seat for long, be it ready or not.
// Reach is then unknown only if they miss most of the fleet, since they may be at fault. So may its release.
func (p *step) shunned(i int) bool {
	h := p.health(i)
	return h.Heard && h.Reach == health.Unknown && h.MissedFor >= p.Limits.Restart
}
