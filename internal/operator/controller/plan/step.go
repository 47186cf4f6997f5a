package plan

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// An evicted seat must be well for 2 s before it returns, and for twice as long after each
	// further eviction, up to 64 s.
	maxStrikes = 6
	// forgiveAfter is how long a seat serves to halve that wait.
	forgiveAfter = time.Hour
	// batchesPerDrain bounds how many manifests routine changes make in the time of one drain.
	batchesPerDrain = 56
)

// A step is one pass over the fleet.
type step struct {
	*Fleet
	Limits
	picture *health.Picture
	now     time.Time
	live    int
	evicted []attest.Seat
	// hurried says that the rollout would miss the time that it was given, at the usual pace.
	hurried bool
}

func (f *Fleet) newStep(now time.Time, picture *health.Picture, limits Limits) *step {
	p := &step{Fleet: f, Limits: limits, picture: picture, now: now, live: f.Count(manifest.Live)}
	p.hurried = p.isBehind()
	return p
}

// spareSeats saves each step of a large fleet a megabyte of garbage.
var spareSeats = sync.Pool{New: func() any { return new([]Seat) }}

// Step brings the fleet up to date with its orders and its health. What protects phones happens
// at once. Routine changes wait to share a manifest. It returns the sick seats that it took out.
func (f *Fleet) Step(now time.Time, picture *health.Picture, limits Limits) (evicted []attest.Seat) {
	p := f.newStep(now, picture, limits)
	f.Clock = now.UnixMilli()
	p.age()
	spare := spareSeats.Get().(*[]Seat)
	defer spareSeats.Put(spare)
	*spare = append((*spare)[:0], f.Seats...)
	before := *spare
	p.withdraw()
	p.judgeRollout()
	p.keepDebts()
	p.callBack()
	p.fillFloor()
	p.evict()
	urgent := p.live < p.Floor || !slices.Equal(before, f.Seats)
	if !urgent && now.Sub(f.batched) < p.batchTime() {
		return nil
	}
	if p.admit() {
		p.evict() // each seat that joins a fleet at its floor frees a dead one
	}
	p.moveSeats()
	p.catchUp()
	if !slices.Equal(before, f.Seats) {
		f.batched = now
	}
	return p.evicted
}

func (p *step) batchTime() time.Duration { return p.Drain / batchesPerDrain }

func (p *step) health(i int) health.Seat { return p.picture.Seat(i) }

func (p *step) well(i int) bool { return p.Well(p.Seats[i], p.health(i)) }
func (p *step) sick(i int) bool { return p.Sick(p.Seats[i], p.health(i)) }

// sound reports whether phones may use a seat, and it is not known to fail them.
func (p *step) sound(i int) bool { return p.Seats[i].State != manifest.Out && !p.sick(i) }

func (p *step) since(s Seat) time.Duration { return p.now.Sub(time.UnixMilli(s.Since)) }

func (p *step) set(s *Seat, state manifest.State) {
	if s.State == manifest.Live {
		p.live--
	}
	if state == manifest.Live {
		p.live++
	}
	s.State, s.Since = state, 0
	if state != manifest.Draining && (s.Strikes > 0 || s.Proving || s.Move == restarting) {
		s.Since = p.Clock
	}
}

// age starts the clock of drains and restarts that the last step began, since only now are they
// known to be public, and forgives evictions.
func (p *step) age() {
	for i := range p.Seats {
		s, h := &p.Seats[i], p.health(i)
		s.Switching = s.Switching && s.Move == restarting && p.since(*s) < timing.Switch
		if h.Heard || s.Move != restarting {
			s.Finishing = s.Move == restarting && h.Finishing
		}
		s.Unheard = s.Unheard && (h.Silent || !h.Heard) && p.InRoster(i)
		// A machine that phones do not draw may be stopped, and started again, at any moment.
		s.Excused = s.Excused || p.Rollout.active() && !p.InRoster(i) && s.Move != failed && !p.exited(i)
		if s.Move == restarting {
			p.timeDownload(i)
			p.timeLaunch(i)
		}
		switch {
		case s.State == manifest.Draining && s.Since == 0:
			s.Since = p.Clock
		case s.State == manifest.Live && s.Strikes > 0 && !s.Proving && p.since(*s) >= forgiveAfter:
			s.Strikes--
			p.set(s, manifest.Live)
		}
	}
}

// withdraw takes out the seats that phones may no longer use, whatever the floor. Those whose
// release is gone restart at once on the one that the fleet is moving to, or else runs.
func (p *step) withdraw() {
	if r := p.Rollout; r.active() && !p.Usable(r.Target) {
		p.halt("its release was withdrawn")
	} else if r != nil && !p.Usable(r.Target) && p.count(Seat.behind) > 0 {
		p.dismiss()
	}
	for i := range p.Seats {
		s := &p.Seats[i]
		usable := p.Usable(s.Release)
		if s.State != manifest.Out && (!usable || !p.InRoster(i)) {
			p.set(s, manifest.Out)
		}
		switch {
		case usable || s.Release == 0:
		case s.Move == waiting:
			h := p.health(i)
			p.restart(i, s.Excused || !h.Heard || s.Strikes > 0 && h.Down())
		case p.Usable(p.Current):
			s.Release, s.Proving = p.Current, false
			if s.Move != failed {
				s.Move = staying
			}
		}
	}
}

// Backoff returns how long a seat must have been well before it goes live.
func (s Seat) Backoff() time.Duration {
	if s.Strikes == 0 {
		return 0
	}
	return time.Second << min(s.Strikes, maxStrikes)
}

// admit makes well seats live, and reports whether there were any.
// A fleet that is coming up is admitted whole, so that the log shows
// no small fleet that an attacker could hold a phone on. A rollout that ends an outage does not wait for that.
func (p *step) admit() bool {
	var ready []*Seat
	mayLinger, room := p.hurried && p.canSpare(), p.room((*step).liveOverFloor)
	for i := range p.Seats {
		s := &p.Seats[i]
		if mayLinger && p.awaitsProof(i) {
			continue
		}
		if s.State == manifest.Out && p.inService(i) && p.well(i) && (p.health(i).For >= s.Backoff() || room.lacks(i)) {
			ready = append(ready, s)
		}
	}
	after := p.live + len(ready)
	if p.live < p.Floor && after < p.InService() && (after < p.Floor || p.picture.Starting && !p.Rollout.active()) {
		return false
	}
	for _, s := range ready {
		if s.Move == restarting {
			p.arrive(s)
		}
		p.set(s, manifest.Live)
	}
	return len(ready) > 0
}

// evict takes out sick seats, as far as the floor allows.
func (p *step) evict() {
	if p.picture.Starting {
		return
	}
	var sick []int
	room := p.room((*step).liveOverFloor)
	for i, s := range p.Seats {
		if (s.State == manifest.Draining || s.State == manifest.Live && room.spares(i)) && p.sick(i) {
			sick = append(sick, i)
		}
	}
	slices.SortStableFunc(sick, p.byHope)
	for _, i := range sick {
		if s := &p.Seats[i]; s.State == manifest.Draining || room.spares(i) {
			if s.live() {
				room.take(i)
			}
			p.evicted = append(p.evicted, p.number(i))
			s.Strikes = min(s.Strikes+1, maxStrikes)
			p.set(s, manifest.Out)
		}
	}
}

// byHope orders sick seats so that those which the floor keeps listed are the likeliest to answer again soon: such a seat
// serves the moment that it is back. First come the seats that are held out, then those whose platform is not heard,
// and within each group the one that has been down longest.
func (p *step) byHope(a, b int) int {
	group := func(i int) int {
		switch {
		case p.Seats[i].Hold != "":
			return 0
		case !p.health(i).Heard:
			return 1
		}
		return 2
	}
	return cmp.Or(group(a)-group(b), cmp.Compare(p.health(b).For, p.health(a).For))
}

// drainsOn reports whether a seat may keep its drain while the rollout is paused. Only a hurried
// rollout lets it, in the hope that the outage is short.
func (p *step) drainsOn(s Seat) bool { return p.hurried && p.since(s) < 2*p.Drain }

// callBack returns to service the draining seats that have no more reason to leave or whose platform cannot
// restart them, and as many others as the floor and the load need.
// The load never takes a running rollout's last seat.
func (p *step) callBack() {
	var leaving []int
	for i := range p.Seats {
		switch s := &p.Seats[i]; {
		case s.State != manifest.Draining || p.sick(i):
		case s.Hold == "" && (!p.catchesUp(*s) && (s.Move != waiting || !p.Rollout.running() && !p.drainsOn(*s)) || p.unable(i)):
			p.set(s, manifest.Live)
		case s.Hold == "" && p.drained(*s) && p.fetching(i) && p.since(*s) > p.Drain+p.Limits.Restart:
			s.Slow = true
			p.set(s, manifest.Live)
		default:
			leaving = append(leaving, i)
		}
	}
	if leaving == nil {
		return
	}
	p.sortByTurn(leaving)
	for _, shift := range slices.Backward(p.shifts()) {
		own := slices.DeleteFunc(slices.Clone(leaving), func(i int) bool { return p.Seats[i].live() || !shift.InRoster(i) })
		serving, needed := shift.serving(), seatsFor(shift.picture.Demand, callBackLoad)
		paused := p.Rollout.active() && !p.Rollout.running()
		if paused {
			needed = max(needed, shift.Floor+shift.leastReserve(shift.InService()))
		}
		for k, i := range slices.Backward(own) {
			if s := &p.Seats[i]; serving < shift.Floor || serving < needed && s.Hold == "" && (k > 0 || paused) {
				p.set(s, manifest.Live)
				serving++
			}
		}
	}
}
