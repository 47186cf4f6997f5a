package plan

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

var fiveMinutes = api.Rollout{Release: releaseB, Waves: 12, Over: config.Duration(5 * time.Minute)}

func TestRolloutDrainsFirstAndEndsInTime(t *testing.T) {
	for _, seats := range []int{3, 5, 16, 20, 200, 2000} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			w := newWorld(t, seats)
			w.rollout(fiveMinutes)
			w.run(150 * time.Second)
			w.crashController()
			if took := 150*time.Second + w.await(api.Done); took > 5*time.Minute {
				t.Errorf("took %v", took)
			}
			if w.liveOn(releaseB) != seats || w.undrained > 0 {
				t.Errorf("%d seats moved, %d of them without draining", w.liveOn(releaseB), w.undrained)
			}
		})
	}
}

// Whenever a zone fails, enough well seats are left to fill the floor, the
// rollout waits, and it ends once the zone is back.
func TestZoneFailsDuringRollout(t *testing.T) {
	for _, seats := range []int{20, 200} {
		for at := time.Second; at < 200*time.Second; at += 7 * time.Second {
			w := newWorld(t, seats)
			w.rollout(api.Rollout{Release: releaseB, Waves: 4})
			if w.run(at); !w.fleet.Rollout.active() {
				break
			}
			w.setZone(int(at/time.Second)%3, true)
			w.run(time.Minute)
			if p := w.fleet.Progress(); w.leastWell < w.limits.Floor || p.Draining > 0 || p.Phase != api.Paused {
				t.Fatalf("%d seats, zone lost at %v: %d were well, floor %d, %+v", seats, at, w.leastWell, w.limits.Floor, p)
			}
			w.setZone(int(at/time.Second)%3, false)
			w.await(api.Done)
			if w.run(time.Minute); w.liveOn(releaseB) != seats || w.undrained > 0 {
				t.Fatalf("%d of %d seats moved, %d without draining", w.liveOn(releaseB), seats, w.undrained)
			}
		}
	}
}

func TestReleaseThatCrashesHaltsAfterOneWave(t *testing.T) {
	w := newWorld(t, 240)
	w.broken = releaseB
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Halted)
	if tried := len(w.fleet.Progress().Failed); tried == 0 || tried > 20 {
		t.Errorf("it failed on %d seats, and a wave has 20", tried)
	}
	if w.run(15 * time.Second); w.liveOn(releaseA) != 240 {
		t.Errorf("%d seats are back", w.liveOn(releaseA))
	}
}

func TestReleaseThatFailsQuestionsHaltsAndRollsBack(t *testing.T) {
	w := newWorld(t, 240)
	w.useless = releaseB
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Halted)
	w.rollout(api.Rollout{Release: w.fleet.Progress().From})
	w.await(api.Done)
	if w.run(15 * time.Second); w.liveOn(releaseA) != 240 {
		t.Errorf("%d seats are back", w.liveOn(releaseA))
	}
}

func TestStuckSeatGoesBackAndHoldsNobodyUp(t *testing.T) {
	w := newWorld(t, 200)
	w.machines[7].stuck = true
	w.rollout(fiveMinutes)
	if took := w.await(api.Done); took > 5*time.Minute {
		t.Errorf("took %v", took)
	}
	if p := w.fleet.Progress(); !slices.Equal(p.Failed, []attest.Seat{7}) || w.liveOn(releaseA) != 1 {
		t.Errorf("%+v, with %d seats left behind", p, w.liveOn(releaseA))
	}
}

func TestRevokingTheRunningRelease(t *testing.T) {
	w := newWorld(t, 20)
	if err := w.fleet.Revoke(releaseA); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	w.wantLive(0)
	if err := w.fleet.StartRollout(api.Rollout{Release: releaseA}, w.now, w.health(), w.limits); !errors.Is(err, problem.Conflict) {
		t.Errorf("rolling out a revoked release: %v", err)
	}
	w.rollout(fiveMinutes)
	if took := w.await(api.Done); took > 15*time.Second || w.liveOn(releaseB) != 20 {
		t.Errorf("%d seats are back after %v; with nothing to drain, all move at once", w.liveOn(releaseB), took)
	}
}

func TestDeadSeatsStayListedAtTheFloor(t *testing.T) {
	w := newWorld(t, 30)
	w.setZone(0, true)
	w.run(time.Second)
	w.wantLive(20)
	w.setZone(1, true)
	w.run(time.Second)
	w.wantLive(18)
}

func TestSeatOrders(t *testing.T) {
	w := newWorld(t, 10)
	set := func(action api.SeatAction, seats ...attest.Seat) error {
		f := w.fleet.Clone()
		err := f.SetSeats(api.SeatOrder{Action: action, Seats: seats}, w.limits.Floor)
		if err == nil {
			w.fleet = f
		}
		return err
	}
	w.machines = append(w.machines, machine{})
	if err := errors.Join(set(api.Add, 10), set(api.Add, 10), set(api.Out, 1), set(api.Retire, 2)); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	w.wantLive(9)
	for name, err := range map[string]error{
		"reuse": set(api.In, 2), "add again": set(api.Add, 2), "gap": set(api.Add, 12), "floor": set(api.Out, 3, 4, 5, 6),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if err := set(api.In, 1); err != nil || w.undrained > 0 {
		t.Fatal(err, w.undrained)
	}
	w.run(time.Second)
	w.wantLive(10)
}

// After any history of faults and orders, no manifest has broken a rule, and a
// last rollout brings every seat to one release.
func TestAnyHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seats := rapid.IntRange(3, 60).Draw(t, "seats")
		w := newWorld(t, seats)
		w.broken = rapid.SampledFrom([]attest.Measurement{{1}, releaseB}).Draw(t, "broken")
		seat, release := rapid.IntRange(0, seats-1), rapid.SampledFrom([]attest.Measurement{releaseA, releaseB})
		t.Repeat(map[string]func(*rapid.T){
			"wait":  func(t *rapid.T) { w.run(time.Duration(rapid.IntRange(1, 60).Draw(t, "s")) * time.Second) },
			"seat":  func(t *rapid.T) { w.machines[seat.Draw(t, "seat")].dead = rapid.Bool().Draw(t, "dead") },
			"zone":  func(t *rapid.T) { w.setZone(rapid.IntRange(0, 2).Draw(t, "zone"), rapid.Bool().Draw(t, "dead")) },
			"crash": func(*rapid.T) { w.crashController() },
			"rollout": func(t *rapid.T) {
				_ = w.fleet.StartRollout(api.Rollout{Release: release.Draw(t, "release")}, w.now, w.health(), w.limits)
			},
			"revoke": func(t *rapid.T) { _ = w.fleet.Revoke(release.Draw(t, "release")) },
		})
		for zone := range 3 {
			w.setZone(zone, false)
		}
		w.rollout(api.Rollout{Release: releaseC})
		w.await(api.Done)
		if w.run(time.Minute); w.liveOn(releaseC) != seats || w.undrained > 0 || w.fleet.Count(manifest.Draining) > 0 {
			t.Fatalf("%d of %d seats moved, %d without draining: %+v", w.liveOn(releaseC), seats, w.undrained, w.fleet.Seats)
		}
	})
}
