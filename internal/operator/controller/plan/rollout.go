package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A move is how far one seat has come in a rollout.
type move uint8

const (
	staying move = iota
	waiting      // for its turn, or draining
	restarting
	moved
	failed // and sent back
)

// A Rollout moves seats to a release.
type Rollout struct {
	Target ReleaseID `json:"target"`
	From   ReleaseID `json:"from"`
	Start  time.Time `json:"start"`
	// Period is the least time between two seats' turns, which count from Began on the fleet's clock.
	Period time.Duration `json:"period"`
	Began  int64         `json:"began,omitempty"`
	// Over is the time that the operator gave it, or zero.
	Over time.Duration `json:"over,omitempty"`
	// Most bounds the seats that restart at once, unless it is zero.
	Most   int       `json:"most,omitempty"`
	Phase  api.Phase `json:"phase"`
	Reason string    `json:"reason,omitempty"`
}

func (r *Rollout) running() bool { return r != nil && r.Phase == api.Running }
func (r *Rollout) active() bool  { return r.running() || r != nil && r.Phase == api.Paused }

func (r *Rollout) turnOf(s Seat) time.Time {
	return time.UnixMilli(r.Began).Add(time.Duration(s.Place) * r.Period)
}

const (
	// A node that has exited this often in a row, or been evicted this often before its proof, will not come up.
	hopelessCrashes = 3
	// A node that still serves its old release this long after the order is stuck.
	ignoredFor = 30 * time.Second
)

// StartRollout plans a rollout in place of any other. Repeating the order for
// one that is under way changes nothing.
func (f *Fleet) StartRollout(order api.Rollout, now time.Time, picture *health.Picture, limits Limits) error {
	p, target := f.newStep(now, picture, limits), f.Find(order.Release)
	switch {
	case target == 0:
		return notLogged(order.Release)
	case f.Releases[target-1].Revoked:
		return problem.New(problem.Conflict, "release %s is revoked", order.Release)
	case !f.Usable(target):
		return problem.New(problem.Forbidden, `approval %d does not list release %s: the app team adds it with "blindlot approval draft"`, f.Approval.Serial, order.Release)
	case order.Waves < 0:
		return problem.New(problem.Malformed, "a rollout cannot have %d waves", order.Waves)
	case f.Rollout.active() && f.Rollout.Target == target:
		return nil
	}
	from := f.Current
	if f.Rollout != nil && from == target {
		from = f.Rollout.other(target)
	}
	except, byZone := manifest.NewRoster(order.Except...), map[string][]int{}
	for i := range f.Seats {
		s := &f.Seats[i]
		sound := s.State != manifest.Out && !p.sick(i)
		s.Move, s.Place, s.Was, s.Proving = staying, 0, 0, false
		s.Excused = !sound && (f.Usable(s.Release) || !f.inService(i))
		if s.Release != target && s.Hold != api.Retire && !except.Has(attest.Seat(i)) {
			s.Move, s.Was = waiting, s.Release
			if sound {
				byZone[p.health(i).Zone] = append(byZone[p.health(i).Zone], i)
			}
		}
	}
	queue := f.interleave(byZone)
	if len(queue) > 0 && f.InService() <= limits.Floor {
		return problem.New(problem.Conflict,
			"all %d seats are needed to keep the floor; add a seat, or revoke the running release first", f.InService())
	}
	for place, i := range queue {
		f.Seats[i].Place = place
	}
	// The last seat's turn comes early enough to drain, and twice as long again to restart.
	spread := max(0, time.Duration(order.Over)-3*limits.Drain)
	f.Rollout = &Rollout{
		Target: target, From: from, Start: now, Began: now.UnixMilli(), Over: time.Duration(order.Over),
		Period: spread / time.Duration(max(1, len(queue)-1)), Phase: api.Running,
	}
	if order.Waves > 0 {
		f.Rollout.Most = 1 + (len(f.Seats)-1)/order.Waves
	}
	return nil
}

// other returns the release at the far end of r from id.
func (r *Rollout) other(id ReleaseID) ReleaseID {
	if r.Target == id {
		return r.From
	}
	return r.Target
}

// interleave orders seats so that every stretch has each zone's fair share. Seats that were
// evicted lately come last, since they would be poor judges of a release.
func (f *Fleet) interleave(byZone map[string][]int) []int {
	position := map[int]float64{}
	var queue []int
	for _, seats := range byZone {
		slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(f.Seats[a].Strikes, f.Seats[b].Strikes) })
		for k, i := range seats {
			position[i] = (float64(k) + 0.5) / float64(len(seats))
		}
		queue = append(queue, seats...)
	}
	slices.SortFunc(queue, func(a, b int) int { return cmp.Or(cmp.Compare(position[a], position[b]), a-b) })
	return queue
}

// restart gives a seat the new release. The seat is out, or sick and held in the manifest by the floor.
func (p *step) restart(s *Seat, excused bool) {
	s.Release, s.Move, s.Excused, s.Strikes, s.Since = p.Rollout.Target, restarting, excused, 0, p.Clock
}

// arrive notes that a seat has come up on the new release.
func (p *step) arrive(s *Seat) {
	if took := p.since(*s); !s.Excused {
		p.Fleet.Restart = (3*cmp.Or(p.Fleet.Restart, took) + took) / 4
	}
	s.Move, s.Proving, s.Since = moved, !s.Excused, p.Clock
}

// hasProved reports whether a live seat has served the new release for long enough. A new leader has
// not watched it all that time, and goes by the word of the last unless the node has exited.
func (p *step) hasProved(i int) bool {
	return p.well(i) && p.since(p.Seats[i]) >= p.Prove && (p.health(i).For >= p.Prove || !p.exited(i))
}

// exited reports whether the node of a seat has ended on the new release.
func (p *step) exited(i int) bool {
	h := p.health(i)
	return h.Crashes > 0 && h.Running == p.Measurement(p.Rollout.Target)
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
	}
	return p.exited(i) || (h.Silent && h.Reach != health.Reached || s.Move == moved && h.Down()) && h.For >= p.Prove/2
}

// hopeless reports whether a seat should go back to its old release.
func (p *step) hopeless(i int) bool {
	s, h := p.Seats[i], p.health(i)
	if s.Excused || s.Move != restarting && s.Move != moved || p.well(i) {
		return false
	}
	patience := p.Limits.Restart
	if h.Up() { // on another release, so it has not even begun to stop
		patience = min(patience, ignoredFor)
	}
	gaveUp := h.Crashes >= hopelessCrashes || s.Proving && s.Strikes >= hopelessCrashes || p.Rollout.Phase == api.Halted
	awaited := s.Move == restarting || s.Proving && s.State == manifest.Out && h.Heard
	return p.against(i) && gaveUp || awaited && !p.picture.Partial && p.since(s) > patience
}

// sendBack gives a seat its old release again, if that is still allowed.
func (p *step) sendBack(s *Seat, as move) {
	s.Move, s.Proving = as, false
	if s.State == manifest.Out {
		s.Since = p.Clock
	}
	if p.Usable(s.Was) {
		s.Release = s.Was
	}
}

// outage reports whether the fleet has lost so many seats since the rollout began, for reasons
// that the release does not explain, that no more should leave and none should be judged.
func (p *step) outage() bool {
	lost := 0
	for i, s := range p.Seats {
		if (!s.Excused || s.Move == moved) && !s.Proving && s.Move != restarting && s.Move != failed && p.inService(i) && p.Usable(s.Release) &&
			p.sick(i) && !p.exited(i) {
			lost++
		}
	}
	return lost > 1 && 5*lost > p.InService()
}

// judgeRollout follows the seats that were given the release, and pauses, resumes, halts or ends the rollout.
func (p *step) judgeRollout() {
	r := p.Rollout
	if r == nil || r.Phase == api.Done {
		return
	}
	if r.active() && p.outage() {
		r.Phase, r.Reason = api.Paused, "over a fifth of the fleet has been lost"
		for i := range p.Seats {
			if s := &p.Seats[i]; s.Move == moved && p.sick(i) && !p.exited(i) || s.Move == restarting && p.health(i).Silent {
				s.Excused, s.Proving = true, false
			}
		}
		return
	}
	var good, bad, left, inFlight int
	cause := ""
	for i := range p.Seats {
		s, h := &p.Seats[i], p.health(i)
		// The platform forgets why the node ended once the seat is back on its old release.
		if cause == "" && h.Cause != "" && p.exited(i) {
			cause = fmt.Sprintf("; on seat %d it ended with %q", i, h.Cause)
		}
		switch {
		case r.Phase == api.Paused && s.Move == restarting:
			s.Since = p.Clock // the outage does not count toward its patience
		case s.Move == restarting && h.Heard && h.Finishing:
			s.Since = p.Clock // nor does the time that the old node takes over its answers
		case p.hopeless(i):
			p.sendBack(s, failed)
		case s.Move == restarting && p.well(i) && (s.State == manifest.Live || !p.inService(i)):
			p.arrive(s)
		case s.Proving && h.Silent && h.Reach == health.Reached: // it serves, and nobody can vouch for it
			s.Proving, s.Excused = false, true
		case s.Proving && s.State == manifest.Live && p.sick(i):
			s.Since = p.Clock
		case s.Proving && s.State == manifest.Live && p.hasProved(i):
			s.Proving = false
			p.set(s, manifest.Live)
		}
		switch {
		case p.against(i):
			bad++
		case s.Move == waiting && s.State != manifest.Draining && (h.Heard || !h.Silent && !p.sick(i)):
			left++
		case s.Move == waiting && s.State == manifest.Draining, s.Proving && p.inService(i), s.Move == restarting && p.awaited(i):
			inFlight++
		case s.Release == r.Target && (p.well(i) || s.State != manifest.Out && !p.sick(i)):
			good++
		}
	}
	switch {
	case r.Phase == api.Halted:
	case 3*bad > good && (bad > 1 || good+inFlight == 0 && (left == 0 || p.serving() <= p.Floor)):
		p.halt(fmt.Sprintf("the release failed on %d of the %d seats that tried it%s", bad, bad+good, cause))
	case left+inFlight > 0 || p.picture.Partial:
		r.Phase, r.Reason = api.Running, ""
	case good == 0:
		p.halt("no seat came up on the release")
	default:
		p.finish()
	}
}

// awaited reports whether a restarting seat may still come up. Nothing waits long for one that was sick before.
func (p *step) awaited(i int) bool {
	s := p.Seats[i]
	return !s.Excused || p.health(i).Heard && !p.exited(i) && p.since(s) <= p.Limits.Restart
}

// finish ends the rollout. Seats that were silent come back on the new release.
func (p *step) finish() {
	p.Rollout.Phase, p.Rollout.Reason, p.Current = api.Done, "", p.Rollout.Target
	for i := range p.Seats {
		s := &p.Seats[i]
		switch {
		case s.Move == waiting && s.State != manifest.Out && !p.sick(i):
			s.Move = failed // it serves, but its platform takes no orders
		case s.Move == waiting, s.Move == restarting:
			s.Release, s.Move = p.Current, staying
		}
		s.Proving, s.Excused, s.Place = false, false, 0
	}
}

// halt stops the rollout. Seats that serve the new release stay on it until the operator rolls
// back or they fail, and the others go back.
func (p *step) halt(reason string) {
	p.Rollout.Phase, p.Rollout.Reason = api.Halted, reason
	for i := range p.Seats {
		switch s := &p.Seats[i]; {
		case s.Move == waiting:
			s.Move = staying
		case p.against(i) && !p.well(i):
			p.sendBack(s, failed)
		case s.Move == restarting && s.State == manifest.Live && p.well(i):
			p.arrive(s)
		case s.Move == restarting:
			p.sendBack(s, staying)
		}
	}
}
