package plan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestWeeksOfThinNightsSaveAQuarterAndGiveEachSeatItsShare(t *testing.T) {
	const seats, weeks, step = 2000, 5, time.Minute
	zones := []manifest.Roster{seatsFrom(0, 667), seatsFrom(667, 1334), seatsFrom(1334, seats)}
	a := new(manifest.Approval)
	err := drafting.FillPools(pool.Table{Zones: zones, Pools: pool.List{{Name: "chat", Roster: seatsFrom(0, seats), LeastLive: 1, Shifts: viewtest.Nights(seats, seats/5)}}}, a)
	table, _ := pool.TableOf(a)
	if err != nil {
		t.Fatal(err)
	}
	p, start := table.Pools[0], time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

	running, all := 0, 0
	for now := start; now.Sub(start) < 7*24*time.Hour; now = now.Add(step) {
		steady, changing := onDuty(p, now)
		running, all = running+steady.Len()+changing.Len(), all+seats
	}
	saved := 1 - float64(running)/float64(all)
	if t.Logf("%.2f%% of machine hours are saved", 100*saved); saved < 0.24 {
		t.Error("that is under 24%")
	}

	// The load follows the shift's size, so each seat reads as much in each hour that it is drawn.
	var hours [seats]int
	for hour := range weeks * pool.WeekHours {
		shift := p.At(start.Add(time.Duration(hour) * time.Hour)).Roster
		for _, seat := range shift.Seats() {
			hours[seat]++
		}
		for _, zone := range zones {
			if in := shift.Len() - shift.Without(zone).Len(); math.Abs(float64(in)-float64(shift.Len())/3) > 1 {
				t.Fatalf("in hour %d one zone has %d of %d seats", hour, in, shift.Len())
			}
		}
	}
	if least, most := slices.Min(hours[:]), slices.Max(hours[:]); least != most {
		t.Errorf("seats are drawn for %d to %d hours", least, most)
	}
}

// newNightly has the large pool work nights with 6 of its 30 seats, and waits until so long before a midnight.
func newNightly(t *testing.T, before time.Duration) *pooled {
	w := newPooled(t)
	w.approve(func(t *pool.Table) { t.Pools[0].Shifts = viewtest.Nights(30, 6) })
	w.jump(w.now.Truncate(24 * time.Hour).Add(24*time.Hour - before))
	return w
}

func (w *pooled) jump(to time.Time) {
	w.now = to
	w.elect()
}

// scale runs the fleet under an autoscaler, and returns the fewest seats that phones found live, as a share of their shift.
// It fails if the manifest bars a seat, other than the broken ones, that a chat of the last drain may have.
// A seat that is marked as restarting is not barred, since its chats wait for it, but it must be back at the next look.
func (w *pooled) scale(d time.Duration, broken manifest.Roster) (least float64) {
	least = 1
	p, outAt := w.fleet.Approved()[0], map[attest.Seat]time.Time{}
	for end := w.now.Add(d); w.now.Before(end); {
		w.dead = manifest.NewRoster(Shift(p, w.now).MayStop...).With(broken)
		w.run(5 * time.Second)
		// The witnesses' time may differ from the controller's.
		for _, seen := range []time.Time{w.now.Add(-time.Minute), w.now.Add(time.Minute)} {
			shift := p.At(seen)
			least = min(least, float64(shift.Live(w.manifest))/float64(shift.Size()))
			for _, seat := range p.At(seen.Add(-p.Shifts.Drain)).Roster.Without(shift.Roster).Without(broken).Seats() {
				state, _ := shift.Seat(w.manifest, seat)
				if w.fleet.Rollout.running() && w.manifest.Restarting(seat) && outAt[seat].IsZero() {
					outAt[seat] = w.now
				}
				if state == manifest.Draining {
					continue
				}
				if w.excused++; !outAt[seat].Equal(w.now) {
					w.t.Fatalf("at %v, seat %d is %v", seen, seat, state)
				}
			}
		}
		if w.fleet.OnDuty().Unheard(w.picture, false) {
			w.t.Fatalf("at %v the fleet counts as unheard", w.now)
		}
	}
	return least
}

func TestAChangeOfShiftLeavesEverySeatOfBothInService(t *testing.T) {
	w := newNightly(t, 40*time.Minute)
	evening := w.scale(50*time.Minute, manifest.Roster{})
	w.want(0, releaseA, 6)
	w.jump(w.now.Add(7*time.Hour + 10*time.Minute))
	morning := w.scale(50*time.Minute, manifest.Roster{})
	if w.want(0, releaseA, 30); evening != 1 || morning != 1 || w.least[1] != 10 || w.fleet.count(func(s Seat) bool { return s.Strikes > 0 }) > 0 {
		t.Errorf("%v and %v of the shifts stayed live: %+v", evening, morning, w.fleet.Seats)
	}
}

func TestAThinShiftMeetsItsFloorThoughHalfOfItWasEvictedByDay(t *testing.T) {
	w := newNightly(t, 40*time.Minute)
	broken := manifest.NewRoster(Shift(w.fleet.Approved()[0], w.now).Next.Seats()[:3]...)
	if least := w.scale(50*time.Minute, broken); least < 0.6 {
		t.Errorf("only %v of a shift was live", least)
	}
}

// rollIntoANight starts a rollout as the shift changes, and returns what scale found until after midnight.
func rollIntoANight(t *testing.T) (w *pooled, least float64) {
	w = newNightly(t, 40*time.Minute)
	w.scale(time.Minute, manifest.Roster{})
	w.roll("large", api.Rollout{Release: releaseB, Over: config.Duration(30 * time.Minute)})
	return w, w.scale(50*time.Minute, manifest.Roster{})
}

func TestKnownIssueARolloutRestartsASeatThatIsGoingOffShift(t *testing.T) {
	w, _ := rollIntoANight(t)
	known.Issue(t, w.excused > 0, "%d times a seat was out where it should have been draining", w.excused)
}

func TestARolloutGoesOnAcrossANight(t *testing.T) {
	w, evening := rollIntoANight(t)
	w.want(0, releaseB, 6)
	w.jump(w.now.Add(7*time.Hour + 10*time.Minute))
	morning := w.scale(50*time.Minute, manifest.Roster{})
	if w.want(0, releaseB, 30); min(evening, morning) < 0.6 || w.fleet.Rollout.Phase != api.Done {
		t.Errorf("%v and %v of the shifts stayed live, and the rollout is %+v", evening, morning, w.fleet.Parts()[0].Progress())
	}
}

func TestALogThatIsRestoredAtNightWakesAllButTheSeatsThatWereHeldOut(t *testing.T) {
	w := newNightly(t, -time.Hour)
	w.scale(10*time.Second, manifest.Roster{})
	w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Out, Seats: w.dead.Seats()[:1]}, w.picture))
	w.run(time.Second)
	w.fleet, _ = w.history.Recover()
	w.dead = manifest.Roster{}
	w.jump(w.now.Add(8 * time.Hour))
	w.run(10 * time.Second)
	w.want(0, releaseA, 29)
}

// inAChange returns a pool that runs B, with all 30 seats well, so long before the morning's or the evening's hour.
func inAChange(t *testing.T, morning bool, before time.Duration) *pooled {
	w := newNightly(t, time.Hour)
	hour := w.now.Add(time.Hour)
	if morning {
		hour = hour.Add(8 * time.Hour)
	}
	w.roll("large", api.Rollout{Release: releaseB})
	w.run(3 * time.Minute)
	w.jump(hour.Add(-before))
	w.run(10 * time.Second)
	w.want(0, releaseB, 30)
	return w
}

func inEachChange(t *testing.T, test func(*testing.T, *pooled)) {
	t.Parallel()
	for _, morning := range []bool{true, false} {
		for _, before := range []time.Duration{30 * time.Minute, 15 * time.Minute} {
			t.Run(fmt.Sprint("morning ", morning, ", ", before), func(t *testing.T) { test(t, inAChange(t, morning, before)) })
		}
	}
}

func TestARollbackInAChangeOfShiftMovesTheSeatsOfBoth(t *testing.T) {
	inEachChange(t, func(t *testing.T, w *pooled) {
		w.roll("large", api.Rollout{Release: releaseA, Back: true})
		if least := w.scale(3*time.Minute, manifest.Roster{}); least < 0.6 || w.fleet.Rollout.Phase != api.Done {
			t.Errorf("%v of a shift stayed live, and the rollback is %+v", least, w.fleet.Rollout)
		}
		w.want(0, releaseA, 30)
	})
}

func TestSeatsAreHeldOutInAChangeOfShiftAsAtNoon(t *testing.T) {
	inEachChange(t, func(t *testing.T, w *pooled) {
		steady, changing := onDuty(w.fleet.Approved()[0], w.now)
		for _, tooMany := range [][]attest.Seat{steady.Seats()[:3], changing.Seats()[:13]} {
			if w.fleet.Clone().OrderSeats(api.SeatOrder{Action: api.Out, Seats: tooMany}, w.picture) == nil {
				t.Errorf("seats %v were taken out", tooMany)
			}
		}
		seat := changing.Seats()[0]
		w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Out, Seats: []attest.Seat{seat}}, w.picture))
		if w.run(5 * time.Second); w.fleet.Seats[seat].State != manifest.Draining {
			t.Errorf("it is %v before its drain is over", w.fleet.Seats[seat].State)
		}
	})
}

func TestARetirementIsHeldToTheFloorOfEveryShift(t *testing.T) {
	inEachChange(t, func(t *testing.T, w *pooled) {
		breaks := func(seats []attest.Seat) bool {
			after := w.fleet.Clone()
			w.check(after.OrderSeats(api.SeatOrder{Action: api.Retire, Seats: seats}, w.picture))
			return slices.ContainsFunc(append(after.Effects(w.fleet, 0), after.LaterBreaches(w.fleet, 0)...), api.Effect.BreaksFloor)
		}
		for day := range 5 {
			night, _ := onDuty(w.fleet.Approved()[0], w.now.AddDate(0, 0, day))
			if breaks(night.Seats()[:2]) || !breaks(night.Seats()[:3]) {
				t.Errorf("the night of %v is not held to a floor of 4", night)
			}
		}
	})
}

func TestDeadSeatsThatAreGoingOffShiftHoldNothingUp(t *testing.T) {
	w := inAChange(t, false, 15*time.Minute)
	steady, changing := onDuty(w.fleet.Approved()[0], w.now)
	w.dead = manifest.NewRoster(append(changing.Seats()[:13], steady.Seats()[0])...)
	w.run(10 * time.Second)
	w.roll("large", api.Rollout{Release: releaseA, Back: true})
	w.run(4 * time.Minute)
	w.want(0, releaseA, 16)
	w.want(0, releaseB, 0)
}
