package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// setDead takes the first machines away, or brings them back.
func (w *world) setDead(machines int, dead bool) {
	for i := range machines {
		w.machines[i].dead = dead
	}
}

func TestALostMajorityLeavesDownToTheFloorAndComesBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ seats, dead int }{{24, 13}, {24, 14}, {24, 23}, {24, 24}, {2000, 1500}} {
		for name, also := range map[string]struct {
			fault  func(*world)
			within time.Duration
		}{
			"nothing":    {func(*world) {}, 9 * time.Second},
			"a gateway":  {func(w *world) { w.gateways[0].dead = true }, 9 * time.Second},
			"the leader": {func(w *world) { w.elect(time.Hour) }, 26 * time.Second},
		} {
			t.Run(fmt.Sprint(c, " and ", name), func(t *testing.T) {
				w := newWorld(t, c.seats)
				w.setDead(c.dead, true)
				also.fault(w)
				w.run(also.within)
				w.wantLive(w.limits.Floor)
				if w.run(5 * time.Minute); w.manifests > 2 || slices.Contains(w.fleet.Listed()[c.dead:], false) {
					t.Errorf("after %d manifests it lists %v", w.manifests, w.fleet.Listed())
				}
				w.setDead(c.dead, false)
				w.run(4 * time.Second)
				w.wantAllOn(releaseA)
			})
		}
	}
}

func TestSeatsThatReturnTakeThePlacesOfTheDeadAtTheFloor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.setDead(30, true)
	w.run(time.Minute)
	for i, listed := range w.fleet.Listed() {
		w.machines[i].dead = listed
	}
	w.run(5 * time.Second)
	w.wantLive(18)
	for i, listed := range w.fleet.Listed() {
		if !listed && !w.machines[i].dead {
			t.Errorf("seat %d answers, and dead ones are listed in its place", i)
		}
	}
}

func TestGatewaysThatMissMostSeatsNeedASecondZoneAndTheLeader(t *testing.T) {
	t.Parallel()
	blind := [3]bool{true, true, false}
	muteTwoZones := func(w *world) {
		for i := range w.machines {
			w.machines[i].mute = blind[w.machines[i].zone]
		}
	}
	for name, fault := range map[string]func(*world){
		"the leader hears the platforms": func(w *world) { w.gateways = []gateway{{blind: blind}, {blind: blind}, {blind: blind}} },
		"the gateways reach the seats":   muteTwoZones,
		"the leader hears one zone's gateways": func(w *world) {
			muteTwoZones(w)
			w.gateways = []gateway{{blind: blind, zone: "c"}, {dead: true}, {blind: blind, zone: "c"}}
		},
		"one gateway still reaches them": func(w *world) {
			muteTwoZones(w)
			w.gateways = []gateway{{blind: blind}, {blind: blind}, {}}
		},
		"the cut lasts four seconds": func(w *world) {
			w.setDead(20, true)
			w.run(4 * time.Second)
			w.setDead(20, false)
		},
		"the leader was paused meanwhile": func(w *world) {
			w.setDead(20, true)
			w.now = w.now.Add(time.Minute)
			w.run(2 * time.Second)
			w.setDead(20, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30)
			fault(w)
			if w.run(5 * time.Minute); w.manifests > 0 {
				t.Errorf("it logged %d manifests, with as few as %d seats live", w.manifests, w.leastLive)
			}
		})
	}
}

func TestGatewaysThatAllStandInOneZoneNeedOnlyTheLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.gateways = slices.Repeat([]gateway{{zone: "a", onlyZone: true}}, 3)
	w.setDead(20, true)
	w.run(9 * time.Second)
	w.wantLive(w.limits.Floor)
}

func TestALeaderThatHearsOnlyGatewaysHasTimeToGiveWayBeforeItCallsTheFleetUnheard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	for i := range w.machines {
		w.machines[i].mute = true
	}
	if _, changes := w.watchUnheard(false, 25*time.Second); changes > 0 {
		t.Error("it calls a fleet that serves unheard, before a peer could take over")
	}
	if is, _ := w.watchUnheard(false, 10*time.Second); !is {
		t.Error("no peer has taken over, and it still says nothing")
	}
}

// With most seats dead, the liar is the only gateway that says it reaches half of the fleet.
func TestOneLyingGatewayEvictsNoSeatThatTheOthersReach(t *testing.T) {
	t.Parallel()
	for dead := range 24 {
		w := newWorld(t, 24)
		w.setDead(dead, true)
		w.gateways[0].lies = true
		if w.run(time.Minute); w.wronged > 0 || slices.Contains(w.fleet.Listed()[dead:], false) {
			t.Errorf("with %d dead, it lists %v", dead, w.fleet.Listed())
		}
	}
}

// watchUnheard runs the world, and returns the verdict on whether the fleet is unheard, and how often that changed.
func (w *world) watchUnheard(is bool, d time.Duration) (_ bool, changes int) {
	for range d / w.tick {
		w.step()
		if w.fleet.Unheard(w.picture, is) != is {
			is, changes = !is, changes+1
		}
	}
	return is, changes
}

func TestAFleetThatGatewaysMostlyMissIsUnheard(t *testing.T) {
	t.Parallel()
	blindTo := func(zones ...[3]bool) (gateways []gateway) {
		for _, blind := range zones {
			gateways = append(gateways, gateway{blind: blind})
		}
		return gateways
	}
	two := [3]bool{true, true, false}
	for name, fault := range map[string]func(*world){
		"all miss two zones":        func(w *world) { w.gateways = blindTo(two, two, two) },
		"each reaches only its own": func(w *world) { w.gateways = blindTo([3]bool{false, true, true}, [3]bool{true, false, true}, two) },
		"they miss one zone, and another is dead": func(w *world) {
			w.gateways = blindTo([3]bool{true}, [3]bool{true}, [3]bool{true})
			w.setZone(1, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30)
			fault(w)
			if is, changes := w.watchUnheard(false, 15*time.Second); !is || changes != 1 {
				t.Fatalf("after %d changes, unheard is %v", changes, is)
			}
			w.elect(0)
			if _, changes := w.watchUnheard(true, time.Minute); changes > 0 {
				t.Errorf("a new leader changed the verdict %d times", changes)
			}
			w.gateways = make([]gateway, 3)
			if is, _ := w.watchUnheard(true, time.Second); is {
				t.Error("the verdict outlasts the fault")
			}
		})
	}
}

func TestASoundFleetIsNeverUnheard(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*world){
		"a rollout":                     func(w *world) { w.rollout(api.Rollout{Release: releaseB, Over: 1}) },
		"an election":                   func(w *world) { w.elect(time.Hour) },
		"a lost zone":                   func(w *world) { w.setZone(0, true) },
		"a gateway that is cut off":     func(w *world) { w.gateways[0].blind = [3]bool{true, true, true} },
		"gateways that send no reports": func(w *world) { w.gateways = []gateway{{dead: true}} },
		"a cold start with slow models": func(w *world) {
			for i := range w.machines {
				w.machines[i].upAt = w.now.Add(time.Duration(60+i) * time.Second)
			}
			w.elect(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30)
			event(w)
			if _, changes := w.watchUnheard(false, 5*time.Minute); changes > 0 {
				t.Errorf("the verdict changed %d times", changes)
			}
		})
	}
}

func TestAMachineThatFlapsAtHalfDoesNotFlapTheVerdict(t *testing.T) {
	t.Parallel()
	w, unheard, changes := newWorld(t, 24), false, 0
	w.setDead(12, true)
	for turn := range 100 {
		w.machines[12].dead = turn%2 == 0
		is, n := w.watchUnheard(unheard, 7*time.Second)
		unheard, changes = is, changes+n
	}
	if changes > 2*hopelessCrashes {
		t.Errorf("the verdict changed %d times, at a manifest each", changes)
	}
	if is, _ := w.watchUnheard(unheard, time.Minute); is {
		t.Error("half of the fleet has served for a minute, and the verdict stands")
	}
}

// The story of seed 501640. Gateways vouched for the seats until the leader was cut off from them too.
func TestALeaderThatIsCutOffKeepsSeatsWhosePlatformsWereSilentBefore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	for i := range 10 {
		w.machines[i].mute = true
	}
	w.run(time.Minute)
	w.deaf = true
	w.run(time.Minute)
	w.wantLive(30)
}

func TestTheFloorKeepsTheSickSeatsThatAreLikeliestToReturn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.setDead(4, true)
	w.run(time.Minute)
	// The fleet is at its floor, and four more fall sick. Each seat that returns then frees one of them.
	w.machines[4].broken = true
	for _, i := range []int{6, 5, 7} {
		w.run(10 * time.Second)
		w.machines[i].dead = true
	}
	w.run(10 * time.Second)
	w.fleet.Seats[7].Hold = api.Out
	for returned, freed := range []int{7, 6, 5, 4} {
		w.machines[returned].dead = false
		w.run(10 * time.Second)
		if w.wantLive(6); w.fleet.Seats[freed].State != manifest.Out {
			t.Fatalf("seat %d should be out, and the fleet lists %v", freed, w.fleet.Listed())
		}
	}
}

func TestALostMajorityPausesARolloutAndBlamesNoRelease(t *testing.T) {
	t.Parallel()
	for after := 10 * time.Second; after < 2*time.Minute; after += 7 * time.Second {
		w := newWorld(t, 30)
		w.rollout(api.Rollout{Release: releaseB, Waves: 10})
		w.run(after)
		w.setDead(20, true)
		w.run(time.Minute)
		if p := w.fleet.Progress(); p.Phase != api.Paused {
			t.Fatalf("lost after %v, the rollout is %+v", after, p)
		}
		w.setDead(20, false)
		w.await(api.Done)
		w.run(time.Minute)
		w.wantAllOn(releaseB)
	}
}
