package plan

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

var days = flag.Int("shift-schedules", 60, "how many schedules TestPoolsAndShiftsUnderRandomOrders plays")

// TestPoolsAndShiftsUnderRandomOrders gives orders at any hour, restores the log, and holds the planner to five statements:
//
//  1. Once a rollout is done, no seat is listed on another release, unless it was excepted, is named as failed, or is named as behind while its machine is silent.
//  2. No order that keeps the floor leaves any shift under its own.
//  3. A restore changes no order, and nor does repeating one.
//  4. A release that no seat has proved runs on no more seats than its trial allows, whatever else is down.
//  5. A step with no news writes nothing.
func TestPoolsAndShiftsUnderRandomOrders(t *testing.T) {
	t.Parallel()
	seeds := []uint64{5013, 5196, 41000330} // each has shown a bug
	for seed := range uint64(*days) {
		seeds = append(seeds, *firstSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newShiftSim(t, seed)
			acts := []func(){s.rollOut, s.rollOut, s.rollBack, s.orderSeats, s.restore, s.restore, s.elect, s.skipAhead, s.skipAhead, s.breakMachines, s.cutGateways}
			for range 25 {
				acts[s.rand.IntN(len(acts))]()
				s.pass([]time.Duration{time.Second, 7 * time.Second, 20 * time.Second, time.Minute, 5 * time.Minute}[s.rand.IntN(5)])
			}
		})
	}
}

type shiftSim struct {
	*pooled
	rand   *rand.Rand
	story  []string
	broken manifest.Roster
	// faulty says that a machine or a gateway has failed, so that a sound release may be blamed.
	faulty bool
	// bootsAt is when each machine that the autoscaler has started will be up.
	bootsAt map[attest.Seat]time.Time
	writes  int // steps in a row that changed the stored state
}

// newShiftSim lets both pools run every release. D never comes up.
func newShiftSim(t *testing.T, seed uint64) *shiftSim {
	s := &shiftSim{pooled: newPooled(t), rand: rand.New(rand.NewPCG(seed, 0)), bootsAt: map[attest.Seat]time.Time{}}
	night := []int{4, 6, 10, 15, 27}[s.rand.IntN(5)]
	s.approve(func(t *pool.Table) {
		all := []attest.Measurement{releaseA, releaseB, releaseC, releaseD}
		t.Pools[0].Shifts, t.Pools[0].Releases, t.Pools[1].Releases = viewtest.Nights(30, night), all, all
	})
	s.bad = releaseD
	s.tell("nights of", night)
	s.jump(s.now.Truncate(24 * time.Hour).Add(23*time.Hour + 20*time.Minute))
	s.pass(5 * time.Second)
	return s
}

func (s *shiftSim) tell(words ...any) {
	s.story = append(s.story, strings.TrimSpace(fmt.Sprintln(append([]any{s.now.UTC().Format(time.TimeOnly)}, words...)...)))
}

func (s *shiftSim) fail(format string, args ...any) {
	s.tell(fmt.Sprintf(format, args...))
	for i, seat := range s.fleet.Seats {
		s.story = append(s.story, fmt.Sprintf("%d: %+v", i, seat))
	}
	s.t.Fatalf("%s\n%+v\n%+v", strings.Join(s.story, "\n"), Shift(s.fleet.Approved()[0], s.now), s.fleet.orders())
}

func (s *shiftSim) someSeats(most int) (seats []attest.Seat) {
	for first, n := s.rand.IntN(40), s.rand.IntN(most+1); len(seats) < n; {
		seats = append(seats, attest.Seat((first+len(seats))%40))
	}
	return seats
}

// give applies an order twice, unless it is refused.
func (s *shiftSim) give(order func(*Fleet) error) {
	draft := s.fleet.Clone()
	if err := order(draft); err != nil {
		s.tell("refused:", err)
		return
	}
	s.fleet = draft.Clone()
	if err := order(draft); err != nil || !reflect.DeepEqual(draft.orders(), s.fleet.orders()) {
		s.fail("repeating the order gave %v, and %+v", err, draft.orders())
	}
}

func (s *shiftSim) start(name string, order api.Rollout) {
	s.tell(fmt.Sprintf("rollout of %.1s in %s, back %v, over %v, except %v", order.Release[:], name, order.Back, order.Over, order.Except))
	s.give(func(f *Fleet) (err error) {
		for part := range f.Each() {
			if part.Pool.Name == name {
				err = part.StartRollout(order, s.now, part.Picture(s.picture), limitsOf(part))
			}
		}
		return err
	})
}

func (s *shiftSim) somePool() Part { return s.fleet.Parts()[s.rand.IntN(4)/3] }

func (s *shiftSim) rollOut() {
	order := api.Rollout{Release: []attest.Measurement{releaseA, releaseB, releaseC, releaseD}[s.rand.IntN(4)]}
	switch s.rand.IntN(5) {
	case 0:
		order.Except = s.someSeats(38)
	case 1:
		order.Over = config.Duration(20 * time.Minute)
	case 2:
		order.Force = true
	}
	s.start(s.somePool().Pool.Name, order)
}

func (s *shiftSim) rollBack() {
	if part := s.somePool(); part.Rollout.wayBack() != 0 {
		s.start(part.Pool.Name, api.Rollout{Release: part.Progress().From, Back: true})
	}
}

// orderSeats gives its order only if every floor holds, as the leader does for a retirement with --keep-floor.
func (s *shiftSim) orderSeats() {
	order := api.SeatOrder{Action: []api.SeatAction{api.Out, api.Out, api.In, api.Retire}[s.rand.IntN(4)], Seats: s.someSeats(4), Now: s.rand.IntN(2) == 0}
	s.tell("seat", order.Action, order.Seats, "now:", order.Now)
	s.give(func(f *Fleet) error {
		before := f.Clone()
		if err := f.OrderSeats(order, s.picture); err != nil {
			return err
		}
		for place := range 2 {
			for _, e := range append(f.Effects(before, place), f.LaterBreaches(before, place)...) {
				if e.BreaksFloor() {
					return fmt.Errorf("%s", e.Breach())
				}
			}
		}
		return nil
	})
}

func (s *shiftSim) restore() {
	s.tell("restore")
	before := s.fleet
	restored, inferred := s.history.Recover()
	if restored.Date = before.Date; inferred || !reflect.DeepEqual(restored.orders(), before.orders()) {
		s.fail("the orders became %+v", restored.orders())
	}
	for place, part := range restored.Parts() {
		was := before.Parts()[place]
		if r := part.Rollout; r != nil && r.Began != restored.Clock {
			s.fail("the turns of pool %d count from another time than the restore", place)
		}
		for i, seat := range part.Seats {
			triesAgain := part.Rollout.active() && was.Seats[i].Move == failed
			excepted := part.Rollout.active() && slices.Contains(part.Rollout.Terms.Except, part.number(i))
			if old := was.Seats[i]; excepted && cmp.Or(seat.Owed, seat.Release) != cmp.Or(old.Owed, old.Release) {
				s.fail("the excepted seat %d became %+v", part.number(i), seat)
			}
			if part.wanted(seat) != was.wanted(was.Seats[i]) && !triesAgain || seat.Hold != was.Seats[i].Hold {
				s.fail("seat %d became %+v", part.number(i), seat)
			}
		}
	}
	s.fleet = restored
	s.elect()
}

// skipAhead goes to just before the autoscaler's or the phones' next change.
func (s *shiftSim) skipAhead() {
	p, to := s.fleet.Approved()[0], s.now
	state := func(at time.Time) [3]manifest.Roster {
		steady, changing := onDuty(p, at)
		return [3]manifest.Roster{steady, changing, p.At(at).Roster}
	}
	for now := state(s.now); state(to.Add(3*time.Minute)) == now; {
		to = to.Add(time.Minute)
	}
	s.jump(to)
	s.tell("time has passed")
}

func (s *shiftSim) breakMachines() {
	s.broken = manifest.NewRoster(s.someSeats(5)...)
	s.faulty = s.faulty || s.broken.Len() > 0
	s.tell("broken:", s.broken)
}

func (s *shiftSim) cutGateways() {
	if s.cut = !s.cut && s.rand.IntN(2) == 0; s.cut {
		s.faulty = true
	}
	s.tell("gateways are cut off:", s.cut)
}

func (s *shiftSim) pass(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		for _, seat := range Shift(s.fleet.Approved()[0], s.now).MayStop {
			s.bootsAt[seat] = s.now.Add(time.Duration(1+seat*37%30) * 5 * time.Second)
		}
		off := s.broken.Seats()
		for seat, at := range s.bootsAt {
			if at.After(s.now) {
				off = append(off, seat)
			}
		}
		s.dead = manifest.NewRoster(off...)
		before := s.fleet.Clone()
		s.run(tick)
		s.checkFloors()
		s.checkRollouts(before)
	}
}

func (s *shiftSim) checkFloors() {
	for _, p := range s.fleet.Approved() {
		// The witnesses' time may differ from the controller's.
		for _, seen := range []time.Time{s.now.Add(-time.Minute), s.now.Add(time.Minute)} {
			if shift := p.Under(s.manifest, seen); shift.Live(s.manifest) < shift.Floor() {
				s.fail("%d of the seats %v are live", shift.Live(s.manifest), shift.Roster)
			}
		}
	}
}

func (s *shiftSim) checkRollouts(before *Fleet) {
	s.writes++
	for _, part := range s.fleet.Parts() {
		p, onBad := part.Progress(), 0
		if part.Rollout.running() || s.fleet.Same(before) {
			s.writes = 0
		}
		if p == nil {
			continue
		}
		// A rollout whose only seats are asleep halts too, since none can try the release.
		if p.Phase == api.Halted && p.Release != s.bad && !s.faulty && strings.Contains(p.Reason, "of the") {
			s.fail("a sound rollout halted: %s", p.Reason)
		}
		for _, seat := range part.numbers {
			state, release := s.manifest.Seat(seat)
			named := slices.Contains(slices.Concat(p.Except, p.Failed), seat) || s.dead.Has(seat) && slices.Contains(p.Behind, seat)
			if p.Phase == api.Done && state != manifest.Out && release != p.Release && !named {
				s.fail("the rollout is done, and seat %d is listed on %.1s", seat, release[:])
			}
			if s.nodes[seat].Running == s.bad && !s.dead.Has(seat) {
				onBad++
			}
		}
		// Seats that seem sick try it with no drain, and have a trial of their own.
		if onBad > 2*firstTrials || onBad > firstTrials && !s.faulty {
			s.fail("%d seats run a release that none has proved", onBad)
		}
	}
	if s.writes > 100 {
		s.fail("the state changes at every step")
	}
}
