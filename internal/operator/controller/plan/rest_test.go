package plan

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// newRoomy has 100 seats in the large pool, and 50 in the small one. So two may rest in the first, and one in the second.
func newRoomy(t *testing.T) *pooled {
	w := newPooled(t)
	w.approve(func(t *pool.Table) {
		t.Pools[0].Roster, t.Pools[1].Roster = t.Pools[0].Roster.With(seatsFrom(40, 110)), t.Pools[1].Roster.With(seatsFrom(110, 150))
	})
	w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Add, Seats: seatsFrom(40, 150).Seats()}, w.picture))
	w.run(10 * time.Second)
	w.want(0, releaseA, 100)
	w.want(1, releaseC, 50)
	return w
}

func (w *pooled) setLate(ms int, seats ...attest.Seat) {
	for _, seat := range seats {
		w.nodes[seat].Speed.Late = time.Duration(ms) * time.Millisecond
	}
}

func (w *pooled) wantResting(want ...attest.Seat) {
	w.t.Helper()
	got := w.fleet.RestingSeats().Seats()
	for _, seat := range got {
		if state, _ := w.manifest.Seat(seat); state != manifest.Draining {
			w.t.Fatalf("seat %d rests, and is listed as %v", seat, state)
		}
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("seats %v rest, want %v", got, want)
	}
}

// checkRests holds each manifest to the limits of resting, as phones see them.
func (w *pooled) checkRests() {
	resting := w.fleet.RestingSeats()
	for i := 0; resting.Len() > 0 && i < len(w.fleet.Approved()); i++ {
		p := w.fleet.Approved()[i].At(w.now)
		n, live := resting.Len()-resting.Without(p.Roster).Len(), p.Live(w.manifest)
		if n > 0 && (100*n > 2*p.Size() || 100*live < 97*p.Size() || live <= p.Floor()) {
			w.t.Fatalf("%d of the %d seats of pool %s rest, and %d are live", n, p.Size(), p.Name, live)
		}
	}
}

func TestTheSlowestSeatsOfEachPoolRestUntilTheyAreSoundAgain(t *testing.T) {
	t.Parallel()
	w := newRoomy(t)
	w.setLate(20, 3, 31)
	w.setLate(30, 5, 7, 32)
	w.run(14 * time.Second)
	w.wantResting()
	w.run(4 * time.Second)
	w.wantResting(5, 7, 32)
	if got := w.fleet.Slow(); !slices.Equal(got, []attest.Seat{3, 5, 7, 31, 32}) {
		t.Errorf("seats %v are slow", got)
	}
	w.setLate(35, 3)
	w.run(2 * time.Minute)
	w.wantResting(5, 7, 32)
	w.setLate(100, 3)
	w.run(20 * time.Second)
	w.wantResting(3, 5, 32)
	w.setLate(0, 3, 5, 7, 31, 32)
	w.run(20 * time.Second)
	w.wantResting(3)
	w.run(time.Minute)
	w.wantResting()
	w.want(0, releaseA, 100)
}

func TestRelapsesRestLongerThroughChangesOfLeaderAndAreForgiven(t *testing.T) {
	t.Parallel()
	w := newRoomy(t)
	rest := func(want time.Duration) {
		t.Helper()
		w.setLate(30, 5)
		for began := w.now; !w.fleet.Resting(5) && w.now.Sub(began) < 35*time.Second; {
			w.run(time.Second)
		}
		w.setLate(0, 5)
		w.run(want / 2)
		w.jump(w.now.Add(3 * time.Hour))
		w.run(want/2 - 2*time.Second)
		w.wantResting(5)
		w.run(2 * restRound)
		w.wantResting()
	}
	rest(time.Minute)
	rest(2 * time.Minute)
	rest(4 * time.Minute)
	w.now = w.now.Add(time.Hour)
	w.run(20 * time.Second)
	if len(w.fleet.Rests) > 0 {
		t.Fatalf("the fleet still stores %v", w.fleet.Rests)
	}
	rest(time.Minute)
}

func TestANewLeaderKeepsASeatThatIsStillSlowAtRest(t *testing.T) {
	t.Parallel()
	w := newRoomy(t)
	w.setLate(30, 5)
	w.run(2 * time.Minute)
	w.elect()
	for range 100 {
		w.run(2 * tick)
		w.wantResting(5)
	}
}

func TestRestsGiveWayToFaultsAndRollouts(t *testing.T) {
	t.Parallel()
	w := newRoomy(t)
	w.setLate(30, 5, 7)
	w.run(20 * time.Second)
	w.dead = manifest.NewRoster(9, 10)
	w.run(5 * time.Second)
	w.wantResting(5)
	w.dead = manifest.NewRoster(5)
	w.run(40 * time.Second)
	w.wantResting(7)
	if state, _ := w.manifest.Seat(5); state != manifest.Out {
		t.Fatalf("a resting seat that has died is %v", state)
	}
	w.dead = manifest.Roster{}
	w.roll("large", api.Rollout{Release: releaseB})
	w.run(3 * time.Minute)
	w.wantResting(5, 7)
	for _, seat := range w.fleet.Approved()[0].Roster.Seats() {
		if _, release := w.manifest.Seat(seat); release != releaseB {
			t.Errorf("seat %d has not moved", seat)
		}
	}
}

func TestNoSeatRestsThatTheFloorOrTheLoadNeeds(t *testing.T) {
	t.Parallel()
	w := newRoomy(t)
	w.approve(func(t *pool.Table) { t.Pools[0].LeastLive = 97 })
	for _, seat := range w.fleet.Approved()[1].Roster.Seats() {
		w.nodes[seat].Load = 1
	}
	w.run(20 * time.Second)
	w.setLate(30, 5, 32)
	w.run(time.Minute)
	w.wantResting()
}

func TestRestsKeepToTheLimitsOfBothShiftsInAChange(t *testing.T) {
	t.Parallel()
	w := newRoomy(t)
	w.approve(func(t *pool.Table) { t.Pools[0].Shifts = viewtest.Nights(100, 50) })
	midnight := w.now.Truncate(24 * time.Hour).Add(24 * time.Hour)
	night := w.fleet.Approved()[0].At(midnight.Add(time.Hour)).Roster.Seats()
	w.jump(midnight.Add(-2 * time.Hour))
	w.setLate(30, night[:2]...)
	w.run(20 * time.Second)
	w.wantResting(night[:2]...)
	for at := -time.Hour; at < time.Hour; at += 5 * time.Minute {
		w.jump(midnight.Add(at))
		w.run(2 * time.Second)
	}
	w.wantResting(night[0])
}
