package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/wire/problem"
)

var fiveMinutes = api.Rollout{Release: releaseB, Waves: 12, Over: config.Duration(5 * time.Minute)}

func TestRolloutDrainsFirstAndEndsInTime(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 5, 16, 20, 200, 2000} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			t.Parallel()
			w := newSlowWorld(t, seats)
			w.rollout(fiveMinutes)
			w.run(150 * time.Second)
			w.elect(-24 * time.Hour)
			took := 150*time.Second + w.await(api.Done)
			if t.Logf("took %v and %d manifests, with %d live at least", took, w.manifests, w.leastLive); took > 5*time.Minute {
				t.Error("too slow")
			}
			w.wantAllOn(releaseB)
		})
	}
}

// Whenever a zone fails, enough well seats are left to fill the floor, the
// rollout waits, and it ends once the zone is back.
func TestZoneFailsDuringRollout(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{20, 200} {
		for at := time.Second; at < 300*time.Second; at += 7 * time.Second {
			w, zone := newSlowWorld(t, seats), int(at/time.Second)%3
			w.rollout(api.Rollout{Release: releaseB, Waves: 4})
			if w.run(at); w.fleet.Progress().Waiting == 0 {
				break
			}
			w.setZone(zone, true)
			w.run(3 * time.Minute)
			if p := w.fleet.Progress(); w.leastServing < w.limits.Floor || p.Draining > 0 || p.Phase != api.Paused {
				t.Fatalf("%d seats, zone lost at %v: %d were well, floor %d, %+v", seats, at, w.leastServing, w.limits.Floor, p)
			}
			w.setZone(zone, false)
			for i := zone; i < seats; i += 3 { // they come up one by one
				w.machines[i].upAt = w.now.Add(time.Duration(seats-i) * 30 * time.Second / time.Duration(seats))
			}
			w.await(api.Done)
			w.run(time.Minute)
			w.wantAllOn(releaseB)
		}
	}
}

func TestAZoneThatReturnsDuringARolloutNeedsNoDrain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 45)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("some have moved", func() bool { return w.fleet.Progress().Moved >= 6 })
	w.setZone(1, true)
	w.run(12 * time.Second)
	w.setZone(1, false)
	w.run(w.down + 5*time.Second)
	for i := 1; i < 45; i += 3 {
		if s := w.fleet.Seats[i]; s.State != manifest.Live || w.fleet.Measurement(s.Release) != releaseB {
			t.Errorf("seat %d is %+v", i, s)
		}
	}
}

func TestABadReleaseHaltsInItsFirstSeats(t *testing.T) {
	t.Parallel()
	for _, flaw := range flaws {
		for _, c := range []struct{ seats, chosen int }{{3, 3}, {20, 20}, {300, 100}, {600, 600}} {
			t.Run(fmt.Sprint(flaw, ", ", c.chosen, " of ", c.seats), func(t *testing.T) {
				t.Parallel()
				w, order := newSlowWorld(t, c.seats), fiveMinutes
				w.flaws[releaseB], w.down = flaw, 40*time.Second
				for i := c.chosen; i < c.seats; i++ {
					order.Except = append(order.Except, attest.Seat(i))
				}
				w.rollout(order)
				w.await(api.Halted)
				w.run(3 * time.Minute)
				if len(w.tried) > 4 || w.fleet.Measurement(w.fleet.Current) != releaseA {
					t.Errorf("%d seats tried it: %+v", len(w.tried), w.fleet.Progress())
				}
				for i := range w.machines {
					if m := &w.machines[i]; m.dead { // it is rebooted
						m.dead, m.running = false, attest.Measurement{}
					}
				}
				w.run(2 * time.Minute)
				w.wantAllOn(releaseA)
			})
		}
	}
}

// Monitors alert on a dip that no moved seats end, so a rollout that halts must not have made one.
// A release that hangs machines is left out, since the seats that it takes are really lost.
func TestARolloutThatHaltsHasNotShrunkTheFleet(t *testing.T) {
	t.Parallel()
	for _, flaw := range []flaw{exitsAtStart, neverReady, diesAtQuestion, refusesGateways, freezesSoon} {
		for _, seats := range []int{5, 8, 12, 16, 29, 60} {
			t.Run(fmt.Sprint(flaw, ", ", seats), func(t *testing.T) {
				t.Parallel()
				w := newSlowWorld(t, seats)
				w.flaws[releaseB] = flaw
				w.rollout(api.Rollout{Release: releaseB})
				w.await(api.Halted)
				w.run(time.Minute)
				w.wantAllOn(releaseA)
				if w.leastLive < amend.Unshrunk(seats) || len(w.tried) > min(4, seats/2) {
					t.Errorf("as few as %d seats were live, and %d tried it", w.leastLive, len(w.tried))
				}
			})
		}
	}
}

func TestAReleaseThatFailsLateHaltsAndRollsBack(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 240)
	w.rollout(fiveMinutes)
	w.until("half have moved", func() bool { return w.liveOn(releaseB) >= 120 })
	w.flaws[releaseB] = diesAtQuestion
	if took := w.await(api.Halted); took > 2*time.Second {
		t.Errorf("it went on for %v", took)
	}
	w.rollout(api.Rollout{Release: w.fleet.Progress().From})
	w.await(api.Done)
	w.run(15 * time.Second)
	w.wantAllOn(releaseA)
}

func TestSickMachinesHaltNothing(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(*machine){
		"broken":   func(m *machine) { m.broken, m.upAt = true, m.upAt.Add(time.Hour); m.running = attest.Measurement{} },
		"dead":     func(m *machine) { m.dead = true },
		"expired":  func(m *machine) { m.expired = true },
		"flapping": func(m *machine) { m.lasts = 20 * time.Second },
		"mute":     func(m *machine) { m.mute = true },
	} {
		for _, held := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", held ", held), func(t *testing.T) {
				t.Parallel()
				w, sick := newSlowWorld(t, 300), []attest.Seat{0, 1, 2, 3, 140}
				for _, i := range sick {
					sicken(&w.machines[i])
				}
				if held {
					if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: sick}, w.picture, w.limits.Floor); err != nil {
						t.Fatal(err)
					}
				}
				for _, release := range []attest.Measurement{releaseB, releaseA, releaseC} {
					w.run(time.Minute)
					w.rollout(api.Rollout{Release: release})
					if took := w.await(api.Done); w.liveOn(release) < 295 || took > 5*time.Minute {
						t.Fatalf("%d seats moved in %v", w.liveOn(release), took)
					}
				}
			})
		}
	}
}

func TestSlowDownloadsHaltNothing(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 60)
	for i := range w.machines {
		w.machines[i].fetchedAt = w.now.Add(100 * time.Second)
	}
	w.rollout(api.Rollout{Release: releaseB})
	w.until("it says why it waits", func() bool { return strings.Contains(w.holdup(), "downloading") })
	w.await(api.Done)
	w.wantAllOn(releaseB)
}

func TestStuckSeatGoesBackAndHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ seats, stuck int }{{200, 7}, {200, 0}, {20, 0}, {20, 10}} {
		w := newSlowWorld(t, c.seats)
		w.machines[c.stuck].stuck = true
		w.rollout(fiveMinutes)
		took := w.await(api.Done)
		if t.Log(c, took); took > 5*time.Minute {
			t.Errorf("%v: took %v", c, took)
		}
		if p := w.fleet.Progress(); !slices.Equal(p.Failed, []attest.Seat{attest.Seat(c.stuck)}) || w.liveOn(releaseA) != 1 {
			t.Errorf("%+v, with %d seats left behind", p, w.liveOn(releaseA))
		}
	}
}

// A seat that is draining takes no questions. It should not drain long before there is room to restart it.
func TestARolloutDrainsOnlyWhatItIsAboutToRestart(t *testing.T) {
	t.Parallel()
	for _, order := range []api.Rollout{{Release: releaseB}, fiveMinutes} {
		t.Run(fmt.Sprint(order.Over), func(t *testing.T) {
			t.Parallel()
			w := newSlowWorld(t, 2000)
			w.tick = time.Second
			w.down = 90 * time.Second // a model loads
			w.rollout(order)
			mostIdle := 0
			took := w.until("the rollout ends", func() bool {
				idle := 0
				for i, s := range w.fleet.Seats {
					if s.State == manifest.Draining && w.now.Sub(w.drainingSince[i]) > w.limits.Drain+5*time.Second {
						idle++
					}
				}
				mostIdle = max(mostIdle, idle)
				return !w.fleet.Rollout.active()
			})
			if t.Logf("took %v, with %d live at least and %d idle at most", took, w.leastLive, mostIdle); w.leastLive < 1600 || mostIdle > 60 {
				t.Error("too many were drained")
			}
			w.wantAllOn(releaseB)
		})
	}
}

// The seats that stay live are at most 85% full, and a third of those above the floor stay.
func TestARolloutLeavesRoomForTheLoad(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seats  int
		demand float64
		least  int
	}{{200, 0, 147}, {2000, 0.6, 1412}, {2000, 0.7, 1648}, {100, 0.7, 83}, {20, 0.95, 19}, {8, 0, 6}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newSlowWorld(t, c.seats)
			w.demand = c.demand
			w.run(30 * time.Second)
			w.rollout(api.Rollout{Release: releaseB})
			took := w.await(api.Done)
			if t.Logf("took %v, with %d live at least", took, w.leastLive); w.leastLive < c.least {
				t.Errorf("want %d live", c.least)
			}
			w.wantAllOn(releaseB)
		})
	}
}

func TestAHurriedRolloutUsesItsReserveButKeepsClearOfTheFloor(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 100)
	w.down = 2 * time.Second
	w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(time.Minute)})
	if w.await(api.Done); w.leastLive != 63 {
		t.Errorf("as few as %d seats were live", w.leastLive)
	}
}

func TestRevokingARollbacksStragglersKeepsTheFloor(t *testing.T) {
	t.Parallel()
	for moved := 60; moved < 100; moved += 4 {
		w := newSlowWorld(t, 100)
		w.rollout(api.Rollout{Release: releaseB})
		w.until("most have moved", func() bool { return w.liveOn(releaseB) >= moved })
		if err := w.fleet.Revoke(releaseA); err != nil {
			t.Fatal(err)
		}
		took := w.until("all serve", func() bool { return w.liveOn(releaseB) == 100 })
		if w.leastLive < w.limits.Floor || took > w.down+2*time.Second {
			t.Errorf("with %d moved, the fleet fell to %d and was whole after %v", moved, w.leastLive, took)
		}
	}
}

func TestSeatsThatWereLostBeforeARevocationHaltNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 31)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("some have moved", func() bool { return w.fleet.Progress().Moved >= 6 })
	w.setZone(2, true)
	w.run(10 * time.Second)
	if err := w.fleet.Revoke(releaseA); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	w.setZone(2, false)
	w.await(api.Done)
	w.run(time.Minute)
	w.wantAllOn(releaseB)
}

func TestServingSeatsWhosePlatformsFallSilentHaltNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("the first seats serve it", func() bool { return w.liveOn(releaseB) == 3 })
	for i, s := range w.fleet.Seats {
		w.machines[i].mute = s.Proving
	}
	w.await(api.Done)
	w.wantAllOn(releaseB)
}

func TestALeaderThatKnowsLittleHaltsNothing(t *testing.T) {
	w := newSlowWorld(t, 100)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("half have moved", func() bool { return w.fleet.Progress().Moved >= 50 })
	w.machines[0].dead, w.machines[1].dead = true, true
	w.run(10 * time.Second)
	for i := range w.gateways {
		w.gateways[i].dead = true
	}
	w.run(5 * time.Second)
	clear(w.gateways)
	w.await(api.Done)
}

func TestRevokingTheRunningRelease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	if err := w.fleet.Revoke(releaseA); err != nil {
		t.Fatal(err)
	}
	w.step()
	w.wantLive(0)
	w.run(time.Minute)
	if err := w.fleet.StartRollout(api.Rollout{Release: releaseA}, w.clock(), w.picture, w.limits); !errors.Is(err, problem.Conflict) {
		t.Errorf("rolling out a revoked release: %v", err)
	}
	w.rollout(fiveMinutes)
	if took := w.until("all serve", func() bool { return w.liveOn(releaseB) == 20 }); took > w.down+time.Second {
		t.Errorf("the seats are back after %v; with nothing to drain, all move at once", took)
	}
	w.await(api.Done)
}

func TestAFleetThatCannotStartRollsBack(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 20)
	w.flaws[releaseA] = exitsAtStart
	w.run(time.Minute)
	w.wantLive(12)
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Done)
	w.run(time.Second)
	w.wantAllOn(releaseB)
}

// After any step, the loss of any zone would leave the floor filled with well seats. If the fleet has
// nothing to spare for that, the rollout makes it worse by one seat, or a 32nd of the floor, at most.
func TestUnevenZones(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sizes  [3]int
		within time.Duration
	}{
		{[3]int{667, 667, 666}, 5 * time.Minute},
		{[3]int{750, 750, 500}, 6 * time.Minute},
		{[3]int{800, 800, 400}, 8 * time.Minute},
		{[3]int{400, 800, 800}, 8 * time.Minute},
		{[3]int{1000, 500, 500}, 8 * time.Minute},
		{[3]int{80, 80, 40}, 10 * time.Minute},
		{[3]int{8, 8, 4}, 5 * time.Minute},
		{[3]int{6, 5, 5}, 5 * time.Minute},
	} {
		t.Run(fmt.Sprint(c.sizes), func(t *testing.T) {
			t.Parallel()
			w := newZones(t, c.sizes)
			seats, floor := len(w.machines), w.limits.Floor
			w.rollout(fiveMinutes)
			took := w.until("the rollout ends", func() bool {
				var well [3]int
				for i, s := range w.fleet.Seats {
					if m := &w.machines[i]; s.State != manifest.Out && w.serves(m) {
						well[m.zone]++
					}
				}
				for zone, size := range c.sizes {
					least := min(floor, seats-size-max(1, floor/32))
					if left := well[0] + well[1] + well[2] - well[zone]; left < least {
						t.Fatalf("losing zone %d would leave %d well seats, under %d", zone, left, least)
					}
				}
				return !w.fleet.Rollout.active()
			})
			if t.Log("took", took); took > c.within {
				t.Error("too slow")
			}
			w.wantAllOn(releaseB)
		})
	}
}

// newZones returns a world whose zones have the given numbers of seats.
func newZones(t *testing.T, sizes [3]int) *world {
	w := newSlowWorld(t, sizes[0]+sizes[1]+sizes[2])
	rest := w.machines
	for zone, size := range sizes {
		for i := range size {
			rest[i].zone = zone
		}
		rest = rest[size:]
	}
	w.run(3 * time.Second)
	return w
}

func TestARolloutSaysWhatHoldsItBack(t *testing.T) {
	t.Parallel()
	want := func(w *world, order api.Rollout, words string) {
		t.Helper()
		w.rollout(order)
		w.until("it says "+words, func() bool { return strings.Contains(w.holdup(), words) })
		if w.await(api.Done); w.holdup() != "" {
			t.Errorf("a finished rollout is held back: %s", w.holdup())
		}
	}
	fast := api.Rollout{Release: releaseB}
	want(newZones(t, [3]int{80, 80, 40}), fast, `would leave 120 well seats for a floor of 120, so only 3 in other zones`)
	want(newSlowWorld(t, 240), fast, "prove the release")
	want(newSlowWorld(t, 240), api.Rollout{Release: releaseB, Waves: 60}, "a wave has only 4 seats")
	want(newSlowWorld(t, 240), fast, "176 well seats stay live")
}

// After any history of faults and orders, no manifest has broken a rule, and a
// last rollout brings every seat to one release.
func TestAnyHistory(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		seats := rapid.IntRange(3, 60).Draw(t, "seats")
		w := newWorld(t, seats)
		w.flaws[releaseB] = rapid.SampledFrom(append([]flaw{"", "", ""}, flaws...)).Draw(t, "flaw")
		w.demand = rapid.Float64Range(0, 0.8).Draw(t, "demand")
		seat, zone, release := rapid.IntRange(0, seats-1), rapid.IntRange(0, 2), rapid.SampledFrom([]attest.Measurement{releaseA, releaseB})
		t.Repeat(map[string]func(*rapid.T){
			"wait":   func(t *rapid.T) { w.run(time.Duration(rapid.IntRange(1, 240).Draw(t, "ticks")) * tick) },
			"linger": func(*rapid.T) { w.run(time.Minute) },
			"machine": func(t *rapid.T) {
				m := &w.machines[seat.Draw(t, "seat")]
				*[]*bool{&m.dead, &m.mute, &m.expired, &m.broken}[rapid.IntRange(0, 3).Draw(t, "fault")] = rapid.Bool().Draw(t, "on")
			},
			"zone": func(t *rapid.T) { w.setZone(zone.Draw(t, "zone"), rapid.Bool().Draw(t, "dead")) },
			"cut": func(t *rapid.T) {
				w.gateways[0].blind[zone.Draw(t, "zone")] = rapid.Bool().Draw(t, "on")
			},
			"deaf":  func(t *rapid.T) { w.deaf = rapid.IntRange(0, 3).Draw(t, "deaf") == 3 },
			"elect": func(t *rapid.T) { w.elect(time.Duration(rapid.IntRange(-48, 48).Draw(t, "hours")) * time.Hour) },
			"rollout": func(t *rapid.T) {
				_ = w.fleet.StartRollout(api.Rollout{Release: release.Draw(t, "release")}, w.clock(), w.picture, w.limits)
			},
			"revoke": func(t *rapid.T) {
				if rapid.IntRange(0, 4).Draw(t, "really") == 4 {
					_ = w.fleet.Revoke(release.Draw(t, "release"))
					w.step()
				}
			},
		})
		clear(w.flaws)
		w.deaf, w.gateways = false, make([]gateway, 3)
		for i, m := range w.machines {
			w.machines[i] = machine{zone: m.zone, ordered: m.ordered, running: m.running, upAt: m.upAt}
		}
		w.run(2 * time.Minute)
		w.rollout(api.Rollout{Release: releaseC})
		w.await(api.Done)
		w.run(time.Minute)
		w.wronged = 0 // a lone gateway with a cut has misled the controller
		w.wantAllOn(releaseC)
	})
}
