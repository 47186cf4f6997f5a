package plan

import (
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
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

var (
	schedules = flag.Int("schedules", 200, "how many schedules TestSimulation plays")
	firstSeed = flag.Uint64("seed", 1, "the seed of its first")
)

// releaseD is never flawed or revoked.
var releaseD = attest.Measurement{'D'}

// TestSimulation plays random orders and faults against the planner, and holds it to eight statements:
//
//  1. An order that is taken holds with its options, and repeating it changes nothing.
//  2. A rollout ends, or says what it truly waits for. A sound release brings any fleet back.
//  3. A rollout that is done names each seat that it has not moved, and those that it left behind follow.
//  4. Only a seat that ran a release, or vanished when it was given it, counts against it.
//  5. A seat that missed a finished rollout keeps its release.
//  6. A seat that a finished rollout has yet to move gets its release, unless a later order says otherwise.
//  7. A rollback goes to the release that the fleet had settled on, or is refused. The type pastOrders says what that means.
//  8. Dead seats leave down to the floor, however many they are, while a leader hears gateways of two zones.
func TestSimulation(t *testing.T) {
	t.Parallel()
	seeds := []uint64{368, 638, 3171, 3895, 5748, 9467, 9509, 11703, 13650, 14059, 500525, 501640, 503967, 700993, 701270, 27011343, 27013307, 41001357, 81000787} // each has shown a bug that no earlier one does
	for seed := range uint64(*schedules) {
		seeds = append(seeds, *firstSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newSim(t, seed).play()
		})
	}
}

func (s *sim) play() {
	for range 5 + s.rand.IntN(25) {
		s.act()
		s.pass(s.pick(0, time.Second, 5*time.Second, 20*time.Second, 40*time.Second, 3*time.Minute))
	}
	s.settle()
	s.heal()
	s.checkDebts()
	s.recover()
}

// A sim is a world with an operator, and with bad luck.
type sim struct {
	*world
	test failer
	rand *rand.Rand
	// gentle schedules have no fault that a release could be blamed for.
	gentle bool
	began  time.Time
	story  []string

	order     api.Rollout // the latest that was taken
	orderedAt time.Time
	past      pastOrders
	owed      map[int]debt // by seat
	log       []*manifest.Manifest
	phase     api.Phase
	// overdue is how long a dead seat has been live although the floor could spare it.
	overdue time.Duration
	writes  int // steps in a row that changed the stored state
}

func newSim(t *testing.T, seed uint64) *sim {
	s := &sim{test: t, rand: rand.New(rand.NewPCG(seed, 0)), owed: map[int]debt{}, past: newPastOrders()}
	s.world = newSlowWorld(t, 3+s.rand.IntN(18))
	s.t, s.began = s, s.now
	s.fleet.Publish(Release{Measurement: releaseD})
	s.pass(s.tick)
	s.gentle, s.down, s.demand = s.rand.IntN(3) == 0, s.pick(time.Second, 10*time.Second, 40*time.Second), 0.8*s.rand.Float64()
	return s
}

func (s *sim) Helper() {}

func (s *sim) Fatalf(format string, args ...any) {
	var seats strings.Builder
	for i, seat := range s.fleet.Seats {
		m, h := &s.machines[i], s.picture.Seat(i)
		fmt.Fprintf(&seats, "%d: %+v runs %.1q serves %v, heard %v, fetching %v, reach %v\n", i, seat, m.running[:], s.serves(m), h.Heard, h.Fetching, h.Reach)
	}
	s.test.Fatalf("%v: %s\n%s\nfloor %d, current %d, %+v, held back: %q\n%s", s.now.Sub(s.began), fmt.Sprintf(format, args...),
		strings.Join(s.story, "\n"), s.limits.Floor, s.fleet.Current, s.fleet.Rollout, s.holdup(), &seats)
}

func (s *sim) tell(words ...any) {
	s.story = append(s.story, strings.TrimSpace(fmt.Sprintln(append([]any{s.now.Sub(s.began)}, words...)...)))
}

func (s *sim) pick(among ...time.Duration) time.Duration { return among[s.rand.IntN(len(among))] }

func (s *sim) someRelease() attest.Measurement {
	return []attest.Measurement{releaseA, releaseB, releaseC}[s.rand.IntN(3)]
}

func (s *sim) someSeats() (seats []attest.Seat) {
	share := []float64{0.1, 0.1, 0.5, 0.9}[s.rand.IntN(4)]
	for i := range s.machines {
		if s.rand.Float64() < share {
			seats = append(seats, attest.Seat(i))
		}
	}
	return seats
}

// sicken changes some machines.
func (s *sim) sicken(what string, change func(*machine)) {
	seats := s.someSeats()
	s.tell(what, seats)
	for _, i := range seats {
		change(&s.machines[i])
	}
}

func (s *sim) act() {
	on := s.rand.IntN(3) > 0
	acts := []func(){
		s.rollOut, s.rollOut, s.rollOut, s.rollBack, s.revoke, s.orderSeats, s.elect, s.regret, s.overtakeLate,
		func() { s.tell("witness outage"); s.witnessesBack = s.now.Add(s.pick(40*time.Second, 3*time.Minute)) },
		func() {
			// A platform that falls silent while it loads a release looks like one that the release has hung.
			s.sicken(fmt.Sprint("mute ", on), func(m *machine) {
				m.mute = on && (m.mute || !s.gentle || m.told.Finishing || m.told.Ready && m.running == m.ordered)
			})
		},
		func() { s.sicken(fmt.Sprint("full ", on), func(m *machine) { m.full = on }) },
		func() {
			d := s.pick(0, 40*time.Second, 5*time.Minute)
			s.sicken(fmt.Sprint("download ", d), func(m *machine) { m.download = d })
		},
		func() {
			d := s.pick(0, 5*time.Second, 3*time.Minute)
			s.sicken(fmt.Sprint("answers ", d), func(m *machine) { m.answers = d })
		},
	}
	if !s.gentle {
		acts = append(acts,
			s.spoil, s.spoil, s.missRollout, s.leaveBehind, s.crowdOut,
			func() { s.sicken(fmt.Sprint("dead ", on), func(m *machine) { m.dead = on }) },
			func() { s.sicken(fmt.Sprint("expired ", on), func(m *machine) { m.expired = on }) },
			func() { s.sicken(fmt.Sprint("broken ", on), func(m *machine) { m.broken = on }) },
			func() { s.sicken(fmt.Sprint("stuck ", on), func(m *machine) { m.stuck = on }) },
			func() { zone := s.rand.IntN(3); s.tell("zone", zone, "dead", on); s.setZone(zone, on) },
			func() { s.tell("deaf", !on); s.deaf = !on },
		)
	} else if len(s.machines) >= 10 {
		acts = append(acts, s.exitOnce)
	}
	acts[s.rand.IntN(len(acts))]()
}

func (s *sim) elect() { s.changeLeader(s.rand.IntN(4) == 0) }

// changeLeader starts a new leader. The last one may have been of an earlier release, which drops the fields that it does not know.
func (s *sim) changeLeader(earlier bool) {
	earlier = earlier && s.fleet.Rollout != nil
	s.tell("election, after an earlier release:", earlier)
	if earlier {
		if s.order.Back && s.rand.IntN(2) == 0 { // it took the order too, as a rollout from the bad release
			s.fleet.Rollout.From = s.fleet.Find(s.past.left)
		}
		s.fleet.Rollout.Terms, s.past.due = nil, false
		for i := range s.fleet.Seats {
			seat := &s.fleet.Seats[i]
			seat.Able, seat.Slow, seat.Broken = 0, false, false
			seat.Owed, seat.Expected, seat.Finishing, seat.Unheard = 0, false, false, false
		}
		clear(s.owed)
	}
	// The last release's leader knows all but this. It takes its turn by no draw, which would change every seed's schedule.
	if r := s.fleet.Rollout; r != nil && (earlier || len(s.story)%2 == 0) {
		r.Checked, s.past.due = false, s.past.due && (s.order.Back || s.past.traced == len(s.machines))
	}
	s.overdue = 0
	s.world.elect(time.Duration(s.rand.IntN(97)-48) * time.Hour)
}

// spoil gives a release a flaw, on every machine or on some.
func (s *sim) spoil() {
	release, f := s.someRelease(), flaws[s.rand.IntN(len(flaws))]
	if s.rand.IntN(2) == 0 {
		s.sicken(fmt.Sprintf("%.1s exits on", release[:]), func(m *machine) { m.allergy = release })
		return
	}
	if s.rand.IntN(4) == 0 {
		s.sicken(fmt.Sprintf("%.1s soon exits on", release[:]), func(m *machine) { m.frailty = release })
		return
	}
	s.tell(string(release[:1]), f)
	s.flaws[release] = f
}

// exitOnce ends one node that has moved, while all is well, and waits until it has been well for long again.
func (s *sim) exitOnce() {
	i := s.rand.IntN(len(s.machines))
	if m := &s.machines[i]; s.fleet.Seats[i].Move == moved && s.serves(m) && !m.mute && s.fleet.Progress().Moved > 1 && s.live() > s.limits.Floor {
		s.tell("exit", i)
		m.upAt, m.crashes = s.now.Add(s.down), 1
		s.pass(s.down + 2*s.limits.Prove)
	}
}

// give applies an order as the leader does: to a draft, followed by a step, and only while it is not waiting for witnesses.
func (s *sim) give(order func(*Fleet) error) error {
	for s.logged != nil {
		s.pass(s.tick)
	}
	draft := s.fleet.Clone()
	if err := order(draft); err != nil {
		s.tell("refused:", err)
		return err
	}
	again := draft.Clone()
	if err := order(again); err != nil || !reflect.DeepEqual(again, draft) {
		s.Fatalf("repeating the order gave %v and\n%+v %+v, not\n%+v %+v", err, again, again.Rollout, draft, draft.Rollout)
	}
	before := s.fleet
	s.fleet = draft
	s.checkAbsent(before)
	return nil
}

func (s *sim) start(order api.Rollout, first func(*Fleet) error) error {
	s.tell(fmt.Sprintf("rollout %.1s back %v waves %d over %v except %v", order.Release[:], order.Back, order.Waves, order.Over, order.Except))
	var past pastOrders
	err := s.give(func(f *Fleet) error {
		past = s.pastWith(order)
		if err := first(f); err != nil {
			return err
		}
		order := order
		if p := f.Progress(); p != nil && p.Back && p.Phase == api.Halted && p.Release == order.Release {
			order.Back = false // the rollback would be refused, so the operator names its release
		}
		return f.StartRollout(order, s.clock(), s.picture, s.limits)
	})
	if err != nil {
		return err
	}
	if r := s.fleet.Rollout; r.Over != time.Duration(order.Over) || (r.Most == 0) != (order.Waves == 0) || !r.active() {
		s.Fatalf("the order's options were dropped")
	}
	for i, seat := range s.fleet.Seats {
		if excepted := slices.Contains(order.Except, attest.Seat(i)); excepted && seat.Move == waiting {
			s.Fatalf("seat %d is excepted, and will be moved", i)
		}
	}
	if order.Release != s.order.Release {
		s.orderedAt = s.now
	}
	s.order, s.phase, s.past = order, api.Running, past
	s.forgive()
	s.pass(s.tick)
	return nil
}

func nothing(*Fleet) error { return nil }

func (s *sim) options(release attest.Measurement) api.Rollout {
	order := api.Rollout{Release: release}
	switch s.rand.IntN(6) {
	case 0, 1:
		order.Except = s.someSeats()
	case 2:
		order.Waves, order.Over = s.rand.IntN(6), config.Duration(s.pick(0, time.Minute, 5*time.Minute))
	}
	return order
}

func (s *sim) rollOut() { _ = s.start(s.options(s.someRelease()), nothing) }

func (s *sim) rollBack() {
	p := s.fleet.Progress()
	if p == nil {
		return
	}
	s.checkWayBackAfterARestore()
	if p.Back {
		p.From = p.Release
	}
	order := s.options(p.From)
	order.Back = true
	if err := s.start(order, nothing); err == nil && !s.fleet.Usable(s.fleet.Find(p.From)) {
		s.Fatalf("a rollback to %.1q was taken", p.From[:])
	}
}

func (s *sim) revoke() {
	release, then := s.someRelease(), s.someRelease()
	s.tell("revoke", string(release[:1]))
	revoke := func(f *Fleet) error { return f.Revoke(release) }
	if s.rand.IntN(2) == 0 {
		_ = s.give(revoke)
		s.pass(s.tick)
	} else {
		_ = s.start(api.Rollout{Release: then}, revoke)
	}
}

func (s *sim) orderSeats() {
	order := api.SeatOrder{Action: []api.SeatAction{api.Add, api.Out, api.In}[s.rand.IntN(3)], Seats: s.someSeats()}
	if order.Action == api.Add {
		order.Seats = []attest.Seat{attest.Seat(len(s.machines))}
	}
	s.tell("seat", order.Action, order.Seats)
	if s.give(func(f *Fleet) error { return f.SetSeats(order, s.picture, s.limits.Floor) }) == nil && order.Action == api.Add {
		s.machines = append(s.machines, machine{zone: len(s.machines) % 3})
		if !s.fleet.Rollout.active() {
			s.order.Except = append(slices.Clone(s.order.Except), order.Seats...)
		}
	}
}

// pass lets time go by, and checks each step.
func (s *sim) pass(d time.Duration) {
	for range d / s.tick {
		before := s.fleet.Clone()
		s.step()
		s.checkWrites(before)
		s.checkAbsent(before)
		s.checkDead()
		s.noteDebts()
		if !slices.Equal(before.Seats, s.fleet.Seats) || s.log == nil {
			s.log = append(s.log, new(manifest.Manifest))
			s.fleet.Describe(s.log[len(s.log)-1])
		}
		if s.fleet.Rollout != nil && s.fleet.Clock == s.clock().UnixMilli() { // the leader is not waiting for witnesses
			s.checkBlame()
			s.checkProgress(before.Current)
			s.checkWayBack()
		}
	}
}
