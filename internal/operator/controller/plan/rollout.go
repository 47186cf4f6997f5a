package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A move is how far one seat has come in a rollout.
type move uint8

const (
	staying move = iota
	waiting      // for its wave, or draining
	restarting
	moved
	failed
)

// A Rollout moves seats to a release. Wave w starts to drain at Start + w·Period.
type Rollout struct {
	Target ReleaseID     `json:"target"`
	From   ReleaseID     `json:"from"`
	Start  time.Time     `json:"start"`
	Period time.Duration `json:"period"`
	Phase  api.Phase     `json:"phase"`
	Reason string        `json:"reason,omitempty"`
}

func (r *Rollout) active() bool { return r.Phase == api.Running || r.Phase == api.Paused }

const (
	defaultWaves = 12
	// A node that has exited this often in a row will not come up.
	hopelessCrashes = 3
	// A node that has failed this many questions, and more than it answered,
	// is not serving.
	hopelessFailures = 5
	// A node that still serves its old release this long after the order is stuck.
	ignoredFor = 30 * time.Second
)

// StartRollout plans a rollout in place of any other. Repeating the order for
// one that is under way changes nothing.
func (f *Fleet) StartRollout(order api.Rollout, now time.Time, health []Health, limits Limits) error {
	target := f.Find(order.Release)
	switch {
	case target == 0:
		return notLogged(order.Release)
	case !f.Usable(target):
		return problem.New(problem.Conflict, "release %s is revoked", order.Release)
	case order.Waves < 0:
		return problem.New(problem.Malformed, "a rollout cannot have %d waves", order.Waves)
	case f.Rollout != nil && f.Rollout.Target == target && f.Rollout.active():
		return nil
	}
	from := f.Current
	if f.Rollout != nil && from == target {
		from = f.Rollout.other(target)
	}
	byZone := map[string][]int{}
	serving := false
	for i := range f.Seats {
		s := &f.Seats[i]
		s.Move, s.Wave, s.Was = staying, 0, 0
		if s.Release != target && s.Hold != api.Retire && !slices.Contains(order.Except, attest.Seat(i)) {
			s.Move, s.Was = waiting, s.Release
			if s.State != manifest.Out && f.Well(*s, health[i]) {
				serving = true
				byZone[health[i].Zone] = append(byZone[health[i].Zone], i)
			} // any other seat has nothing to lose, and goes with the first wave
		}
	}
	if serving && f.InService() <= limits.Floor {
		return problem.New(problem.Conflict,
			"all %d seats are needed to keep the floor; add a seat, or revoke the running release first", f.InService())
	}
	queue := interleave(byZone)
	waves := max(1, min(cmp.Or(order.Waves, defaultWaves), len(queue)))
	for place, i := range queue {
		f.Seats[i].Wave = place * waves / len(queue)
	}
	// The last wave starts early enough to drain, and twice as long again to restart.
	spread := max(0, time.Duration(order.Over)-3*limits.Drain)
	f.Rollout = &Rollout{Target: target, From: from, Start: now, Period: spread / time.Duration(max(1, waves-1)), Phase: api.Running}
	return nil
}

// other returns the release at the far end of r from id.
func (r *Rollout) other(id ReleaseID) ReleaseID {
	if r.Target == id {
		return r.From
	}
	return r.Target
}

// interleave orders seats so that every stretch has each zone's fair share.
func interleave(byZone map[string][]int) []int {
	position := map[int]float64{}
	var queue []int
	for _, seats := range byZone {
		for k, i := range seats {
			position[i] = (float64(k) + 0.5) / float64(len(seats))
		}
		queue = append(queue, seats...)
	}
	slices.SortFunc(queue, func(a, b int) int { return cmp.Or(cmp.Compare(position[a], position[b]), a-b) })
	return queue
}

// due reports whether s should be leaving for a rollout now.
func (p *step) due(s Seat) bool {
	r := p.Rollout
	return s.Move == waiting && r.Phase == api.Running &&
		(!p.Usable(s.Release) || !p.now.Before(r.Start.Add(time.Duration(s.Wave)*r.Period)))
}

// leavers returns the seats with a reason to drain: held ones, then by wave.
func (p *step) leavers() []int {
	var seats []int
	for i, s := range p.Seats {
		if p.leaving(s) {
			seats = append(seats, i)
		}
	}
	slices.SortStableFunc(seats, func(a, b int) int {
		return cmp.Or(cmp.Compare(p.Seats[b].Hold, p.Seats[a].Hold), p.Seats[a].Wave-p.Seats[b].Wave)
	})
	return seats
}

func (p *step) restart(s *Seat) {
	s.Release, s.Move, s.Since = p.Rollout.Target, restarting, p.now.UnixMilli()
}

// judgeRollout sends back the seats on which the release fails, and pauses,
// resumes, halts or ends the rollout.
func (p *step) judgeRollout() {
	r := p.Rollout
	if r == nil || !r.active() {
		return
	}
	var count [failed + 1]int
	silent := 0
	for i := range p.Seats {
		s, h := &p.Seats[i], p.health[i]
		if s.Hold == "" && !h.Heard {
			silent++
		}
		if s.Move == restarting && s.Hold != "" && p.well(i) {
			s.Move = moved
		}
		if p.hopeless(*s, h) && (s.State != manifest.Live || p.live > p.Floor) {
			p.set(s, manifest.Out)
			s.Move = failed
			if p.Usable(s.Was) {
				s.Release = s.Was
			}
		}
		if h.Heard || s.Move == moved || s.Move == failed { // nothing waits for a silent seat
			count[s.Move]++
		}
	}
	left := count[waiting] + count[restarting]
	switch {
	case count[failed]*3 > count[moved] && (count[failed] > 1 || left == 0 && count[moved] == 0):
		p.halt(fmt.Sprintf("the release failed on %d of the %d seats that tried it", count[failed], count[failed]+count[moved]))
	case silent*5 > p.InService() && silent > 1:
		r.Phase, r.Reason = api.Paused, "over a fifth of the fleet is silent"
	case left == 0:
		p.finish()
	default:
		r.Phase, r.Reason = api.Running, ""
	}
}

func (p *step) hopeless(s Seat, h Health) bool {
	if s.Move != restarting && s.Move != moved || !h.Heard {
		return false
	}
	if h.Running == p.Measurement(s.Release) &&
		(h.Crashes >= hopelessCrashes || h.Failed >= hopelessFailures && h.Failed > h.Answered) {
		return true
	}
	patience := p.Restart
	if h.Ready { // on another release, so it has not even begun to stop
		patience = min(patience, ignoredFor)
	}
	return s.Move == restarting && !p.Well(s, h) && p.since(s) > patience
}

// finish ends the rollout. Seats that were silent come back on the new release.
func (p *step) finish() {
	p.Rollout.Phase, p.Rollout.Reason, p.Current = api.Done, "", p.Rollout.Target
	for i := range p.Seats {
		s := &p.Seats[i]
		if s.Move == waiting && s.State == manifest.Out {
			s.Release = p.Current
		}
		if s.Move == waiting || s.Move == restarting {
			s.Move = staying
		}
	}
}

// halt stops the rollout. Seats that have not come up go back, and seats that
// serve the new release stay on it until the operator rolls back.
func (f *Fleet) halt(reason string) {
	f.Rollout.Phase, f.Rollout.Reason = api.Halted, reason
	for i := range f.Seats {
		s := &f.Seats[i]
		if (s.Move == restarting || s.Move == moved && !f.Usable(s.Release)) && f.Usable(s.Was) {
			s.Release, s.Move = s.Was, staying
		}
		if s.Move == waiting || s.Move == restarting {
			s.Move = staying
		}
	}
}
