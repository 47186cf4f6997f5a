package plan

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Rollout moves seats to a release.
type Rollout struct {
	Target ReleaseID `json:"target"`
	// From is the release that the fleet had settled on when the rollout was ordered, or zero. A rollback goes there.
	// A rollback's own From is its Target, so repeating it goes nowhere else.
	From ReleaseID `json:"from"`
	// Checked says that From is no guess of an earlier release. Leaders of those releases drop the field.
	Checked bool      `json:"checked,omitempty"`
	Start   time.Time `json:"start"`
	// Period is the least time between two seats' turns, which count from Began on the fleet's clock.
	Period time.Duration `json:"period"`
	Began  int64         `json:"began,omitempty"`
	// Over is the time that the operator gave it, or zero.
	Over time.Duration `json:"over,omitempty"`
	// Most bounds the seats that restart at once, unless it is zero.
	Most   int       `json:"most,omitempty"`
	Phase  api.Phase `json:"phase"`
	Reason string    `json:"reason,omitempty"`
	// Terms is nil if a leader of the first two releases stored the rollout. It is never changed in place.
	Terms *Terms `json:"terms,omitempty"`
	// Trial says that the order left at least half of its pool as it was, so that it is for its other seats alone.
	// Joined are the seats that a trial also leaves as they are, since they were not in the pool's roster at the order.
	Trial  bool            `json:"trial,omitempty"`
	Joined manifest.Roster `json:"joined,omitzero"`
}

// Terms are the rest of the order that began a rollout.
type Terms struct {
	Back   bool          `json:"back,omitempty"`
	Force  bool          `json:"force,omitempty"`
	Waves  int           `json:"waves,omitempty"`
	Except []attest.Seat `json:"except,omitempty"`
}

func (r *Rollout) running() bool { return r != nil && r.Phase == api.Running }
func (r *Rollout) active() bool  { return r.running() || r != nil && r.Phase == api.Paused }
func (r *Rollout) terms() Terms  { return *cmp.Or(r.Terms, &Terms{}) }

func (r *Rollout) excepts(seat attest.Seat) bool {
	_, found := slices.BinarySearch(r.terms().Except, seat)
	return found || r.Joined.Has(seat)
}

func (r *Rollout) turnOf(s Seat) time.Time {
	return time.UnixMilli(r.Began).Add(time.Duration(s.Place) * r.Period)
}

// StartRollout plans a rollout in place of any other. Repeating the order for one that is under
// way changes nothing. After an error, discard f.
func (f *Fleet) StartRollout(order api.Rollout, now time.Time, picture *health.Picture, limits Limits) error {
	p, target, latest := f.newStep(now, picture, limits), f.Find(order.Release), f.Rollout
	if err := f.checkOrder(order, target); err != nil {
		return err
	}
	next := &Rollout{
		Target: target, Checked: true, Start: now, Began: now.UnixMilli(), Over: time.Duration(order.Over), Phase: api.Running,
		Terms: &Terms{Back: order.Back, Force: order.Force, Waves: order.Waves, Except: manifest.NewRoster(order.Except...).Seats()},
	}
	again := latest != nil && latest.Target == target
	switch {
	case order.Back:
		next.From = target
	case again:
		next.From, next.Terms.Back = latest.wayBack(), latest.terms().Back
	case f.settled() != target:
		next.From = f.settled()
	}
	if again && latest.active() && latest.Over == next.Over && reflect.DeepEqual(latest.Terms, next.Terms) {
		return nil
	}

	if !again && latest.active() && latest.terms().Back && f.Usable(latest.Target) {
		f.adoptIfAhead() // the operator has given up the fleet's release, whatever becomes of this rollout
	}
	f.keepLeftBehind(target)
	queued, mends := p.begin(next, again)
	f.turnFrom(latest)
	if queued > 0 && !mends && f.InService() <= limits.Floor {
		return problem.New(problem.Conflict,
			"all %d seats are needed to keep the floor; add a seat, or revoke the running release first", f.InService())
	}
	// The last seat's turn comes early enough to drain, and twice as long again to restart.
	next.Period = max(0, next.Over-3*limits.Drain) / time.Duration(max(1, queued-1))
	return nil
}

// turnFrom deals with the release of the rollout before one that has just enlisted its seats.
func (f *Fleet) turnFrom(latest *Rollout) {
	switch r := f.Rollout; {
	case latest == nil || latest.Target == r.Target:
	case r.Terms.Back && f.leads(r.Target):
		f.cancelDebts(latest.Target)
	case !r.Terms.Back && latest.active() && latest.Terms != nil && f.Usable(latest.Target) && f.leads(latest.Target):
		f.Current = latest.Target // a trial has overtaken a rollout that had moved most seats, and leaves them there
	}
}

// begin makes r the latest rollout. It returns how many sound seats wait for their turn, and whether a sick one in service does.
func (p *step) begin(r *Rollout, again bool) (queued int, mends bool) {
	p.Rollout = r
	p.confineTrial(r)
	byZone := map[string][]int{}
	for i := range p.Seats {
		p.enlist(i, r.excepts(p.number(i)), again)
		switch {
		case p.Seats[i].Move != waiting:
		case p.sound(i):
			byZone[p.health(i).Zone] = append(byZone[p.health(i).Zone], i)
		case p.inService(i) && p.health(i).Heard:
			mends = true
		}
	}
	queue := p.interleave(byZone)
	for place, i := range queue {
		p.Seats[i].Place = place
	}
	if r.Terms.Waves > 0 {
		r.Most = 1 + (len(p.Seats)-1)/r.Terms.Waves
	}
	return len(queue), mends
}

// confineTrial finds out whether r is a trial, and then keeps it from the seats that have yet to be approved.
func (f *Fleet) confineTrial(r *Rollout) {
	var tried, left int
	var outside []attest.Seat
	for i, s := range f.Seats {
		switch n := f.number(i); {
		case s.Hold == api.Retire:
		case r.excepts(n):
			left++
		case f.InRoster(i) || f.pool.Has(n):
			tried++
		default:
			outside = append(outside, n)
		}
	}
	if r.Trial = !r.Terms.Back && tried > 0 && tried <= left; r.Trial {
		r.Joined = manifest.NewRoster(outside...)
	}
}

func (f *Fleet) checkOrder(order api.Rollout, target ReleaseID) error {
	switch {
	case target == 0:
		return notLogged(order.Release)
	case order.Back && target != f.Rollout.wayBack():
		return problem.New(problem.Conflict, "another order was given meanwhile, and %s is no longer the release to go back to", order.Release)
	case f.Releases[target-1].Revoked:
		return problem.New(problem.Conflict, `release %s is revoked: name another with "blindlot release rollout"`, order.Release)
	case !f.Usable(target):
		return problem.New(problem.Forbidden, `approval %d does not list release %s: the app team adds it with "blindlot approval draft"`, f.Approval.Serial, order.Release)
	case order.Waves < 0:
		return problem.New(problem.Malformed, "a rollout cannot have %d waves", order.Waves)
	case order.Over < 0:
		return problem.New(problem.Malformed, "a rollout cannot take %v", time.Duration(order.Over))
	}
	return nil
}

// keepLeftBehind takes the way back from seats that were absent when the others settled on their release,
// so that a rollout to another target returns them to that release, and not to the one before it.
func (f *Fleet) keepLeftBehind(target ReleaseID) {
	for i := range f.Seats {
		s := &f.Seats[i]
		if s.Move == restarting && s.Excused && s.Release != target && f.Usable(s.Release) && (f.Rollout.Phase == api.Done || s.Release == f.Current) {
			s.Was = s.Release
		}
	}
}

// enlist gives a seat its part in a new rollout. With again, the rollout before it had the same target.
func (p *step) enlist(i int, excepted, again bool) {
	s, sound := &p.Seats[i], p.sound(i)
	onTrial := s.Move == restarting || s.Proving
	s.Place, s.Unheard = 0, false
	if target := p.Rollout.Target; s.Move == moved && !onTrial || excepted && s.Owed == target || !excepted && s.Release == target && !onTrial {
		s.Owed = 0
	}
	if s.Hold == api.Retire || again && (onTrial || s.Move == moved && sound) {
		return
	}
	was := s.Release
	stillUnproven := s.Move == waiting && !sound // since the order before the last
	if (onTrial || stillUnproven) && s.Was != p.Rollout.Target && p.Usable(s.Was) {
		was = s.Was // it has not yet shown that it can run its own
	}
	if excepted && s.Move == restarting && !sound {
		p.sendBack(s, staying)
	}
	s.Move, s.Was, s.Proving, s.Able, s.Slow, s.Broken = staying, 0, false, 0, false, false
	s.Excused = !sound && (p.Usable(s.Release) || !p.inService(i))
	switch {
	case excepted:
	case s.Release != p.Rollout.Target:
		s.Move, s.Was = waiting, was
	case stillUnproven && was != s.Release:
		s.Move, s.Was, s.Since = restarting, was, p.now.UnixMilli()
	case !sound, p.health(i).Running != attest.Measurement{} && !p.launched(i):
		// It has been given the release, and has yet to serve it.
		s.Move, s.Was, s.Since, s.Broken = restarting, s.Release, p.now.UnixMilli(), true
	case !p.launched(i):
		// No word of it has reached this leader, so it may not have the release.
		s.Move, s.Was, s.Since, s.Broken, s.Excused = restarting, s.Release, p.now.UnixMilli(), true, true
	}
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
