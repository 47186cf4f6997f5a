package plan

import (
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// A step is one pass over the fleet.
type step struct {
	*Fleet
	Limits
	now    time.Time
	health []Health // by seat
	live   int
}

// Step brings the fleet up to date with its health, which has one item a seat.
// While starting is true, health is incomplete or nodes are still coming up, so
// no seat is judged by its silence.
func (f *Fleet) Step(now time.Time, health []Health, starting bool, limits Limits) {
	p := &step{Fleet: f, Limits: limits, now: now, health: health, live: f.Count(manifest.Live)}
	for i := range f.Seats {
		// A drain counts from the first step after the one that began it: only
		// then is it known to be public.
		if s := &f.Seats[i]; s.State == manifest.Draining && s.Since == 0 {
			s.Since = now.UnixMilli()
		}
	}
	p.admit(starting)
	if starting {
		return
	}
	p.judgeRollout()
	p.callBack()
	p.evict()
	p.finishDrains()
	p.startDrains()
}

func (p *step) well(i int) bool { return p.Well(p.Seats[i], p.health[i]) }

func (p *step) set(s *Seat, state manifest.State) {
	if s.State == manifest.Live {
		p.live--
	}
	if state == manifest.Live {
		p.live++
	}
	s.State, s.Since = state, 0
}

// admit makes well seats live. A fleet that is coming up is admitted whole, so
// that the log shows no small fleet that an attacker could hold a phone on.
func (p *step) admit(starting bool) {
	var ready []*Seat
	for i := range p.Seats {
		s := &p.Seats[i]
		if s.State == manifest.Out && s.Hold == "" && p.well(i) && (p.health[i].Steady || p.live < p.Floor) && !p.due(*s) {
			ready = append(ready, s)
		}
	}
	if p.live < p.Floor && p.live+len(ready) < p.InService() && (starting || p.live+len(ready) < p.Floor) {
		return
	}
	for _, s := range ready {
		p.set(s, manifest.Live)
		if s.Move == restarting {
			s.Move = moved
		}
	}
}

// leaving reports whether there is a reason to drain s.
func (p *step) leaving(s Seat) bool { return s.Hold != "" || p.due(s) }

// wellAndLive counts the seats that phones draw and that can answer them.
func (p *step) wellAndLive() (n int) {
	for i, s := range p.Seats {
		if s.State == manifest.Live && p.well(i) {
			n++
		}
	}
	return n
}

// callBack returns to service the draining seats that have no more reason to
// leave, and as many others as it takes to fill the floor with well seats.
func (p *step) callBack() {
	short := p.Floor - p.wellAndLive()
	for _, needed := range []bool{false, true} {
		for i := range p.Seats {
			s := &p.Seats[i]
			if s.State == manifest.Draining && p.well(i) && (!p.leaving(*s) || needed && short > 0) {
				p.set(s, manifest.Live)
				short--
			}
		}
	}
}

func (p *step) evict() {
	for i := range p.Seats {
		s := &p.Seats[i]
		if !p.well(i) && (s.State == manifest.Draining || s.State == manifest.Live && p.live > p.Floor) {
			p.set(s, manifest.Out)
		}
	}
}

// finishDrains takes out the seats whose draws have run out, and restarts those
// that a rollout is waiting for.
func (p *step) finishDrains() {
	room := p.newRoom()
	for i := range p.Seats {
		s := &p.Seats[i]
		drained := p.drained(*s)
		switch {
		case drained && s.Hold != "":
			p.set(s, manifest.Out)
		case p.due(*s) && s.State == manifest.Out && p.health[i].Heard,
			p.due(*s) && drained && room.take(*s, p.health[i].Zone):
			p.set(s, manifest.Out)
			p.restart(s)
		}
	}
}

func (p *step) drained(s Seat) bool {
	return s.State == manifest.Draining && s.Since != 0 && p.since(s) >= p.Drain
}

func (p *step) since(s Seat) time.Duration { return p.now.Sub(time.UnixMilli(s.Since)) }

// startDrains marks the seats that are to leave, earliest wave first, as far as
// the floor allows.
func (p *step) startDrains() {
	spare := p.wellAndLive() - p.Floor
	for _, i := range p.leavers() {
		if s := &p.Seats[i]; spare > 0 && s.State == manifest.Live && p.well(i) {
			p.set(s, manifest.Draining)
			spare--
		}
	}
}
