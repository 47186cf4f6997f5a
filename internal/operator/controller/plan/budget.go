package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	// So many seats try a release first, and each that proves it lets so many more try.
	firstTrials, trialsPerProof = 3, 6
	// A rollout drains seats while the others' slots would be at most drainLoad full, and calls
	// them back above callBackLoad. Blind draws begin to queue between the two.
	drainLoad, callBackLoad = 0.82, 0.9
	// shortfallShare is the inverse of the most that restarts may leave the floor short of well
	// seats when a zone fails. A phone's budget earns one redraw in as many questions.
	shortfallShare = 32
	// A hurried rollout may leave it short by the inverse of briefShare, if restarts take under
	// briefRestart. That costs phones about as many redraws as the second in which the zone is still listed.
	briefShare   = 8
	briefRestart = 8 * time.Second
)

func seatsFor(demand, load float64) int { return int(math.Ceil(demand / load)) }

// A budget says whether one more seat may restart. A draining seat can be called back and a
// restarting one cannot, so this is what bounds the harm of a bad release, or of a zone that
// fails meanwhile. A seat begins to drain only if the budget foresees room when the drain ends.
type budget struct {
	floor, most int
	// brief is how many more seats may be down, once the release is proven, because they will soon be back.
	brief int
	// up counts the seats that are live or could be called back, and down those that restart.
	up, down tally
	// unproven seats have been given the release and have not yet served it for long enough.
	unproven, proven int
}

// A tally counts seats by zone.
type tally struct {
	in    map[string]int
	total int
}

func (t *tally) add(zone string, n int) { t.in[zone], t.total = t.in[zone]+n, t.total+n }

func (t *tally) outside(zone string) int { return t.total - t.in[zone] }

// budgetIn returns the budget as it will be after some time, if restarts go as they have.
func (p *step) budgetIn(ahead time.Duration) *budget {
	b := &budget{floor: p.Floor, most: p.Rollout.Most, up: tally{in: map[string]int{}}, down: tally{in: map[string]int{}}}
	if p.hurried && p.Fleet.Restart > 0 && p.Fleet.Restart < briefRestart {
		b.brief = p.Floor / briefShare
	}
	for i, s := range p.Seats {
		if !p.inService(i) {
			if s.Move == restarting && !p.health(i).Ready && p.atStake(i) && p.awaited(i) {
				b.unproven++
			}
			continue
		}
		zone, listed := p.health(i).Zone, s.State != manifest.Out && !p.sick(i)
		back, inFlight := p.backIn(i, ahead > 0)
		switch {
		case inFlight && back > ahead:
			b.down.add(zone, 1)
		case inFlight || listed:
			b.up.add(zone, 1)
		}
		// Until some restart has been timed, its length is a guess, so only the first seats' proofs are foreseen.
		guessed := p.Fleet.Restart == 0 && s.Move == waiting && s.Place >= firstTrials
		switch {
		case inFlight && (guessed || back+p.Prove > ahead), s.Proving && !s.Excused && !inFlight, s.Move != failed && p.against(i), p.missing(i):
			b.unproven++
		case inFlight || listed && s.Release == p.Rollout.Target && p.health(i).Heard:
			b.proven++
		}
	}
	return b
}

// backIn returns how soon a seat in flight should be live on the new release, or was.
// A draining seat is in flight only to one who looks ahead.
func (p *step) backIn(i int, lookingAhead bool) (back time.Duration, inFlight bool) {
	const never = 1000 * time.Hour
	s, takes := p.Seats[i], p.restartTime()
	switch {
	case s.Excused && s.Move != waiting:
		return 0, false
	case s.Move == waiting && s.State == manifest.Draining && lookingAhead && s.Since == 0:
		return p.Drain + takes, true
	case s.Move == waiting && s.State == manifest.Draining && lookingAhead:
		return max(p.Drain-p.since(s), 0) + takes, true
	case s.Move == restarting && p.since(s) > takes+takes/2+p.batchTime():
		return never, true
	case s.Move == restarting:
		return max(takes-p.since(s), 1), true
	case s.Proving && s.State == manifest.Live && s.Since == 0:
		return 0, true
	case s.Proving && s.State == manifest.Live:
		return -min(p.since(s), p.Prove-1), true
	}
	return 0, false
}

// limit returns how many seats outside a zone may be down, in case that zone fails. A
// fleet that cannot spare a zone and a seat together still moves, a few seats at a time.
func (b *budget) limit(lost string) int {
	spare := b.up.outside(lost) + b.down.outside(lost) - b.floor
	if b.proven > 0 {
		spare += b.brief
	}
	return max(spare, b.floor/shortfallShare, 1)
}

func (b *budget) mayTry() bool { return b.unproven < firstTrials+trialsPerProof*b.proven }

// A holdup says why a seat must wait. It is called only if somebody wants to know.
type holdup func() string

// take reserves room for a seat of a zone, or says why there is none.
func (b *budget) take(zone string) holdup {
	if !b.mayTry() {
		return func() string { return "more seats restart as those before them prove the release" }
	}
	if b.most > 0 && b.down.total >= b.most {
		return func() string { return fmt.Sprintf("a wave has only %d seats", b.most) }
	}
	// The seat's own zone does not matter, since its loss would take the seat anyway.
	atRisk, found := "", false
	for other := range b.up.in {
		if other != zone && len(b.up.in) > 2 && b.down.outside(other) >= b.limit(other) && (!found || other < atRisk) {
			atRisk, found = other, true
		}
	}
	if found {
		return func() string {
			return fmt.Sprintf("losing zone %q would leave %d well seats for a floor of %d, so only %d in other zones restart at once",
				atRisk, b.up.outside(atRisk)+b.down.outside(atRisk), b.floor, b.limit(atRisk))
		}
	}
	b.up.add(zone, -1)
	b.down.add(zone, 1)
	b.unproven++
	return nil
}

// sortByTurn puts seats that the operator holds out first, and then a rollout's in their order.
func (p *step) sortByTurn(seats []int) {
	slices.SortStableFunc(seats, func(a, b int) int {
		return cmp.Or(cmp.Compare(p.Seats[b].Hold, p.Seats[a].Hold), p.Seats[a].Place-p.Seats[b].Place)
	})
}

func (p *step) drained(s Seat) bool {
	return s.State == manifest.Draining && s.Since != 0 && p.since(s) >= p.Drain
}

// moveSeats drains and takes out the seats that the operator holds, and then moves a rollout's.
// It returns the first reason for which one of those had to wait.
func (p *step) moveSeats() holdup {
	if !slices.ContainsFunc(p.Seats, func(s Seat) bool { return s.Hold != "" && s.State != manifest.Out || s.Move == waiting }) {
		return nil
	}
	var waiters []int
	room := p.room((*step).servingOverFloor)
	for i := range p.Seats {
		switch s := &p.Seats[i]; {
		case s.Hold != "" && p.drained(*s):
			p.set(s, manifest.Out)
		case s.Hold != "" && s.State == manifest.Live && room.spares(i):
			p.set(s, manifest.Draining)
			room.take(i)
		case s.Move == waiting && p.Rollout.active() && !p.unable(i):
			waiters = append(waiters, i)
		}
	}
	if waiters == nil {
		return nil
	}
	p.sortByTurn(waiters)
	p.restartIdle(waiters)
	switch {
	case !p.Rollout.running():
		return nil
	case p.picture.Partial:
		return unheardFleet
	case p.picture.Starting:
		return func() string { return "most of the fleet has just been down" }
	}
	if why := p.restartDrained(waiters); why != nil {
		return why
	}
	return p.startDrains(waiters)
}

// restartIdle gives the release to seats that serve nobody, and so need no drain.
func (p *step) restartIdle(waiters []int) {
	b, running := p.budgetIn(0), p.Rollout.running()
	// Sick seats are poor judges of a release, so they wait until a sound one has proved it. If no sound
	// one can try it, or a pause would end each one's drain, they are the fleet's only way up.
	stuck := !running || !p.canTry(waiters) || p.relapses()
	spared, trials := p.canSpare(), p.trialsLeft()
	for _, i := range waiters {
		counted := p.atStake(i)
		switch s, h := &p.Seats[i], p.health(i); {
		case trials <= 0 && !counted && !p.runsNothing(i):
		case p.shunned(i):
			if s.State == manifest.Draining {
				p.set(s, manifest.Out)
			}
			p.restart(i, true)
		case p.sound(i) || !h.Heard || !running && !p.failing(i):
		case p.well(i) && p.inService(i):
			// It is about to return from a fault. That would only be to drain again.
			if spared && b.mayTry() && !p.now.Before(p.Rollout.turnOf(*s)) {
				p.restart(i, s.Strikes > 1)
				b.unproven++
			}
		case !stuck && b.proven == 0:
		case h.Ready && h.Down() && b.proven == 0 && !p.failing(i):
			// Only gateways miss it, and the fault may be theirs.
		case s.Excused || h.For >= p.Prove || p.failing(i) && (stuck || h.Returns >= hopelessCrashes):
			// One that has only just fallen sick may be in a failing zone.
			p.restart(i, true)
		}
		if !counted && p.atStake(i) {
			trials--
		}
	}
}

// trialsLeft returns how many more seats may be given the release with no drain. Only a seat that answers on it
// lets more try, so seats that seem sick because their gateways are down do not all get an unproven release.
func (p *step) trialsLeft() int {
	left := firstTrials + trialsPerProof*p.reachedOnTarget()
	for i := range p.Seats {
		if p.atStake(i) {
			left--
		}
	}
	return left
}

// atStake reports whether a seat has left a release that ran, and is not known to answer on the new one, or on that of an earlier order.
// If its node is ready and only gateways miss it, a forced rollout waits no longer than a restart may take.
func (p *step) atStake(i int) bool {
	s, h := p.Seats[i], p.health(i)
	waits := h.Heard && (!h.Ready || !p.Rollout.terms().Force)
	return s.Move == restarting && !s.Broken && (waits || p.awaited(i)) || (s.Move == moved || s.Move == waiting) && s.Was != s.Release && waits && !p.well(i)
}

// reachedOnTarget counts the seats that answer on the new release.
func (p *step) reachedOnTarget() (n int) {
	for i, s := range p.Seats {
		if s.Release == p.Rollout.Target && p.well(i) {
			n++
		}
	}
	return n
}

// canTry reports whether a sound seat is trying the release, or can be spared to.
func (p *step) canTry(waiters []int) bool {
	serving := p.serving()
	for i, s := range p.Seats {
		trying := s.Move == waiting && s.State == manifest.Draining || (s.Move == restarting || s.Proving) && !s.Excused
		if trying && serving >= p.Floor && p.inService(i) && p.health(i).Heard {
			return true
		}
	}
	room := p.room((*step).servingOverFloor)
	return slices.ContainsFunc(waiters, func(i int) bool { return p.sound(i) && room.spares(i) })
}

// restartDrained restarts the seats whose draws have run out. It returns a holdup only if no more should
// drain: one has waited long, and those that drain already will keep the restarts busy for a whole drain.
func (p *step) restartDrained(waiters []int) (first holdup) {
	b := p.budgetIn(0)
	for _, i := range waiters {
		s := &p.Seats[i]
		if s.Move != waiting || s.Hold != "" || !p.drained(*s) || !p.well(i) {
			continue
		}
		var why holdup
		switch {
		case p.fetching(i):
			why = func() string { return "platforms are still downloading the release" }
		case p.awaitsStandby(i):
			why = func() string { return "the next nodes are still loading their models" }
		case p.awaitsLull(i):
			why = func() string { return "seats with no room for two nodes wait for a moment with no open answer" }
		default:
			why = b.take(p.health(i).Zone)
		}
		switch {
		case why == nil:
			p.set(s, manifest.Out)
			p.restart(i, false)
			s.Switching = p.health(i).Standby == api.Loaded
		case first == nil && p.since(*s) > p.Drain+p.Drain/4:
			first = why
		}
	}
	if time.Duration(p.Count(manifest.Draining))*p.restartTime() < time.Duration(max(b.down.total, 1))*p.Drain {
		return nil
	}
	return first
}

// restartTime returns how long a restart should take. Until one has been timed, it guesses low.
func (p *step) restartTime() time.Duration { return cmp.Or(p.Fleet.Restart, p.Drain/8) }

// mayDrain returns how many more seats of a shift a rollout may take, and how many stay live. The first may always go, above the floor.
func (p *step) mayDrain(waiters []int, proven bool) (spare, keep int) {
	now, serving := p.budgetIn(0), p.serving()
	out := now.up.total + now.down.total - serving + p.felled()
	waiting := len(slices.DeleteFunc(slices.Clone(waiters), func(i int) bool { return !p.InRoster(i) }))
	keep = max(p.Floor+p.reserve(serving+out, waiting), p.forLoad(serving+out), p.Floor)
	if !proven && !p.hurried {
		keep = max(keep, p.unshrunk(serving+out))
		onTrial := p.onTrial()
		serving, out = serving-onTrial, out+onTrial
	}
	return min(serving-p.Floor, max(serving-keep, 1-out)), keep
}

// startDrains marks the seats whose turn has come, and for which there will be room.
func (p *step) startDrains(waiters []int) (first holdup) {
	proven := p.budgetIn(0).proven > 0
	room := p.room(func(shift *step) int { spare, _ := shift.mayDrain(waiters, proven); return spare })
	then := p.budgetIn(p.Drain + 2*p.batchTime())
	for _, i := range waiters {
		s := &p.Seats[i]
		switch {
		case s.State != manifest.Live || s.Move != waiting || !p.well(i):
			continue
		case p.now.Before(p.Rollout.turnOf(*s)):
			return first
		}
		if shift := room.under(1, i); shift != nil {
			first = func() string {
				_, keep := shift.mayDrain(waiters, proven)
				return fmt.Sprintf("%d well seats stay live, for the load and above the floor of %d", keep, shift.Floor)
			}
			if shift == p {
				return first
			}
		} else if why := then.take(p.health(i).Zone); why == nil {
			p.set(s, manifest.Draining)
			room.take(i)
		} else if first == nil {
			first = why
		}
	}
	return first
}
