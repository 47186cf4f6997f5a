package plan

import (
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// Progress describes the latest rollout, or is nil if there was none.
func (f *Fleet) Progress() *api.Progress {
	r := f.Rollout
	if r == nil {
		return nil
	}
	p := &api.Progress{
		Release: f.Measurement(r.Target), From: f.Measurement(r.wayBack()), Back: r.terms().Back, Except: r.terms().Except,
		Phase: r.Phase, Reason: r.Reason, Started: r.Start,
	}
	for i, s := range f.Seats {
		switch {
		case s.behind() && r.Phase == api.Done:
			p.Behind = append(p.Behind, f.number(i))
		case s.Move == waiting && s.State == manifest.Draining:
			p.Draining++
		case s.Move == waiting:
			p.Waiting++
		case s.Move == restarting:
			p.Restarting++
		case s.Proving:
			p.Proving++
		case s.Move == moved:
			p.Moved++
		case s.Move == failed:
			p.Failed = append(p.Failed, f.number(i))
			if s.Release == r.Target {
				p.Stranded = append(p.Stranded, f.number(i))
			}
		}
	}
	return p
}

// Holdup says what a running rollout waits for, beyond turns, drains, restarts and proofs that are on time.
// It is empty if there is nothing else.
func (f *Fleet) Holdup(now time.Time, picture *health.Picture, limits Limits) string {
	if !f.Rollout.running() {
		return ""
	}
	p := f.Clone().newStep(now, picture, limits)
	if picture.Partial {
		return unheardFleet()
	}
	if f.Cramped(now, picture, limits) {
		return noSeatToSpare(f.InService())
	}
	for _, wait := range []struct {
		words string
		holds func(int, Seat, health.Seat) bool
	}{
		{"too few gateways agree on whether seats %s can be reached", func(_ int, s Seat, h health.Seat) bool {
			return (s.behind() || s.Proving) && h.Heard && h.Ready && h.Reach == health.Unknown && h.For >= p.Prove
		}},
		{"seats %s are finishing long answers", func(_ int, s Seat, h health.Seat) bool {
			makesRoom := s.Move == waiting && time.Duration(h.RoomWait)*time.Second > max(p.Drain, p.since(s)-p.Drain)
			return h.Heard && (makesRoom || s.Move == restarting && h.Finishing) && p.since(s) > p.Drain
		}},
		{"the platforms of seats %s are still downloading the release", func(i int, s Seat, h health.Seat) bool {
			return s.behind() && h.Heard && p.fetching(i) && (s.Slow || p.drained(s) || s.Move == restarting && p.since(s) > p.Drain/4)
		}},
	} {
		var seats []attest.Seat
		for i, s := range p.Seats {
			if wait.holds(i, s, p.health(i)) {
				seats = append(seats, f.number(i))
			}
		}
		if seats != nil {
			return p.withFloor(fmt.Sprintf(wait.words, manifest.NewRoster(seats...)))
		}
	}
	if why := p.withFloor(""); why != "" {
		return why
	}
	if why := p.moveSeats(); why != nil {
		return why()
	}
	return ""
}

// Overrun returns the least time by which a running rollout will miss the time that it was given, or zero.
// Each live seat that answers must drain and restart, and only the seats above the floor can do so together.
func (f *Fleet) Overrun(now time.Time, picture *health.Picture, limits Limits) time.Duration {
	r := f.Rollout
	if !r.running() || r.Over == 0 {
		return 0
	}
	p, waiters := f.newStep(now, picture, limits), 0
	for i, s := range f.Seats {
		if s.Move == waiting && s.live() && f.inService(i) && p.well(i) {
			waiters++
		}
	}
	if waiters == 0 {
		return 0
	}
	together := max(f.InService()-limits.Floor, 1)
	end := now.Add((limits.Drain + f.Restart) * time.Duration(waiters) / time.Duration(min(together, waiters)))
	return max(end.Sub(time.UnixMilli(r.Began).Add(r.Over)), 0)
}

// Cramped reports whether a running rollout has done all that it can until the operator puts another seat into service.
func (f *Fleet) Cramped(now time.Time, picture *health.Picture, limits Limits) bool {
	if !f.Rollout.running() || f.InService() > limits.Floor || picture.Partial {
		return false
	}
	p := f.newStep(now, picture, limits)
	for i, s := range f.Seats {
		if s.Move == waiting && p.health(i).Heard && (!f.inService(i) || !p.sound(i)) && !p.unable(i) {
			return false // it needs no seat to stand in for it
		}
	}
	c := p.census()
	return c.left > 0 && c.inFlight+c.doubtful == 0
}

func noSeatToSpare(seats int) string {
	return fmt.Sprintf("all %d seats in service are needed to keep the floor", seats)
}

func unheardFleet() string { return "the controller has not heard from the whole fleet" }

// withFloor adds to a reason that sick or absent seats leave none to spare, if they do.
func (p *step) withFloor(reason string) string {
	left := p.available(p.picture)
	if left > p.Floor || left == p.InService() {
		return reason
	}
	if reason != "" {
		reason += "; "
	}
	return reason + fmt.Sprintf("only %d seats are well or restarting, and the floor is %d", left, p.Floor)
}
