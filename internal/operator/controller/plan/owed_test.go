package plan

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestASeatThatWasLeftBehindMovesWhateverRolloutsFollow(t *testing.T) {
	t.Parallel()
	trial := func(w *world) { w.moveTo(releaseC, 1, 2, 3, 4, 5, 6, 7, 8, 9) }
	for name, c := range map[string]struct {
		then func(*world)
		want attest.Measurement
	}{
		"a trial that excepts it": {trial, releaseB},
		"a rollout that halts": {func(w *world) {
			w.flaws[releaseC] = exitsAtStart
			w.rollout(api.Rollout{Release: releaseC})
			w.await(api.Halted)
		}, releaseB},
		"a trial, and its release fails there": {func(w *world) { trial(w); w.machines[7].allergy = releaseB }, releaseA},
		"a trial, and its disk is full":        {func(w *world) { trial(w); w.machines[7].full = true }, releaseA},
		"a rollback that excepts it": {func(w *world) {
			w.rollout(api.Rollout{Release: releaseA, Back: true, Except: []attest.Seat{7}})
			w.await(api.Done)
		}, releaseA},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSlowWorld(t, 10)
			w.machines[7].mute = true
			w.run(20 * time.Second)
			w.moveTo(releaseB)
			c.then(w)
			w.elect(time.Hour)
			w.machines[7].mute = false
			w.run(5 * time.Minute)
			if w.wantLive(10); w.machines[7].running != c.want || w.undrained > 0 {
				t.Errorf("it runs %.1s, and %d seats left undrained", w.machines[7].running[:], w.undrained)
			}
		})
	}
}

func TestALaterRolloutTakesThePlaceOfADebt(t *testing.T) {
	t.Parallel()
	for name, returnsFirst := range map[string]bool{"the seat is away at the trial": false, "it is proving the release": true} {
		t.Run(name, func(t *testing.T) {
			w := newSlowWorld(t, 10)
			w.fleet.Publish(Release{Measurement: releaseD})
			m := &w.machines[7]
			m.mute = true
			w.run(20 * time.Second)
			w.moveTo(releaseB)
			m.dead, m.mute = true, false
			w.run(20 * time.Second)
			w.moveTo(releaseC)
			if returnsFirst {
				m.dead = false
				w.until("it is back", func() bool { return w.fleet.Seats[7].Proving })
			}
			w.moveTo(releaseD, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			m.dead = false
			w.run(5 * time.Minute)
			if w.wantLive(10); m.running != releaseC {
				t.Errorf("it runs %.1s", m.running[:])
			}
		})
	}
}

func TestARolloutIsNotCrampedByASeatThatIsHeldOut(t *testing.T) {
	t.Parallel()
	for _, now := range []bool{false, true} {
		w := newWorld(t, 4)
		w.rollout(api.Rollout{Release: releaseB})
		w.until("the last seat drains", func() bool { return w.fleet.Progress().Moved == 3 && w.fleet.Progress().Draining == 1 })
		last := slices.IndexFunc(w.fleet.Seats, Seat.behind)
		if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: []attest.Seat{attest.Seat(last)}, Now: now}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
		w.until("it is done", func() bool {
			if w.fleet.Cramped(w.clock(), w.picture, w.limits) {
				t.Fatalf("it is said to be unable to finish: %+v", w.fleet.Progress())
			}
			return w.fleet.Rollout.Phase == api.Done
		})
	}
}

func TestAnOrderToANewLeaderNamesASeatThatIgnoresItsRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 5)
	w.machines[4].running, w.machines[4].stuck = releaseB, true
	w.elect(0)
	w.moveTo(releaseA)
	if p := w.fleet.Progress(); !slices.Equal(p.Behind, []attest.Seat{4}) {
		t.Errorf("the rollout is %+v", p)
	}
}

func TestAnAbsentSeatGoesBackIfTheReleaseEndsSoonAfterEachStart(t *testing.T) {
	t.Parallel()
	for _, returnsWhen := range []func(*world) bool{
		func(w *world) bool { return w.fleet.Progress().Moved > 0 },
		func(w *world) bool { return !w.fleet.Rollout.active() },
	} {
		w := newSlowWorld(t, 10)
		w.machines[2].dead, w.machines[2].frailty = true, releaseB
		w.run(20 * time.Second)
		w.rollout(api.Rollout{Release: releaseB})
		w.until("its time to return", func() bool { return returnsWhen(w) })
		w.machines[2].dead = false
		w.run(3 * time.Minute)
		w.await(api.Done)
		if w.wantLive(10); w.machines[2].running != releaseA || !slices.Equal(w.fleet.Progress().Failed, []attest.Seat{2}) {
			t.Errorf("it runs %.1s, and the rollout is %+v", w.machines[2].running[:], w.fleet.Progress())
		}
	}
}

func TestARolloutSaysWhenOnlyTheOperatorCanMakeRoom(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	order := func(action api.SeatAction) {
		if err := w.fleet.SetSeats(api.SeatOrder{Action: action, Seats: []attest.Seat{6, 7, 8, 9}}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
	}
	cramped := func() bool { return w.fleet.Cramped(w.clock(), w.picture, w.limits) }
	w.rollout(api.Rollout{Release: releaseB})
	w.until("some have moved", func() bool { return cramped() || w.fleet.Progress().Moved > 0 })
	if cramped() {
		t.Fatal("it has room, and says that it has none")
	}
	order(api.Out)
	w.until("it says so", cramped)
	order(api.In)
	w.await(api.Done)
	w.wantAllOn(releaseB)
}

func TestMaintenanceSaysNothingOfAProvenRelease(t *testing.T) {
	t.Parallel()
	for _, halted := range []bool{true, false} {
		w := newSlowWorld(t, 20)
		w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(time.Hour)})
		w.until("three have moved", func() bool { return w.fleet.Progress().Moved == 3 })
		var seats []attest.Seat
		for i, s := range w.fleet.Seats {
			if s.Move == moved {
				seats = append(seats, attest.Seat(i))
			}
		}
		reboot := func(seats ...attest.Seat) {
			for _, dead := range []bool{true, false} {
				for _, i := range seats {
					w.machines[i].dead = dead
				}
				w.run(30 * time.Second)
			}
		}
		if halted {
			reboot(seats[:2]...)
			w.await(api.Halted)
			seats = seats[2:]
		} else if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: seats}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
		w.run(time.Minute)
		reboot(seats...)
		if p := w.fleet.Progress(); w.machines[seats[0]].running != releaseB || (p.Phase == api.Halted) != halted {
			t.Errorf("seat %d runs %.1s, and the rollout is %+v", seats[0], w.machines[seats[0]].running[:], p)
		}
	}
}

func TestASeatWhoseNodeEndsOnAnyReleaseDoesNotGoBack(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	m := &w.machines[2]
	w.down, m.frailty = time.Second, releaseA
	w.until("it is up between two exits", func() bool { return m.crashes > 2 && w.fleet.Well(w.fleet.Seats[2], w.picture.Seat(2)) })
	w.rollout(api.Rollout{Release: releaseB})
	w.until("it has the release", func() bool { return m.running == releaseB })
	m.frailty = releaseB
	w.run(40 * time.Second)
	m.frailty = attest.Measurement{}
	w.await(api.Done)
	w.run(2 * time.Minute)
	w.wantAllOn(releaseB)
}

// leftBehind returns a fleet on B whose seat 7 is silent and is owed that release, and which has tried C on seat 0 since.
func leftBehind(t *testing.T) *world {
	w := newSlowWorld(t, 10)
	w.machines[7].mute = true
	w.run(20 * time.Second)
	w.moveTo(releaseB)
	w.moveTo(releaseC, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	return w
}

func TestASeatThatCatchesUpGoesBackUnlessItProvesTheRelease(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*world){
		"it soon exits": func(w *world) { w.machines[7].frailty = releaseB },
		"it freezes": func(w *world) {
			w.until("it serves the release", func() bool { return w.machines[7].running == releaseB && w.live() == 10 })
			w.machines[7].upAt = w.now.Add(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := leftBehind(t)
			w.machines[7].mute = false
			spoil(w)
			w.run(10 * time.Minute)
			if w.wantLive(10); w.machines[7].running != releaseA {
				t.Errorf("it runs %.1s", w.machines[7].running[:])
			}
		})
	}
}

// Chats wait for a marked seat, so only one that is expected back may have the mark.
func TestASeatThatCatchesUpIsMarkedOnlyWhileItIsExpectedBack(t *testing.T) {
	t.Parallel()
	marked := func(w *world) bool {
		var m manifest.Manifest
		w.fleet.Describe(&m)
		return m.Restarting(7)
	}
	out := func(w *world) bool { return w.fleet.Seats[7].State == manifest.Out }
	t.Run("it restarts", func(t *testing.T) {
		w := leftBehind(t)
		w.machines[7].mute, w.machines[7].answers = false, 5*time.Minute
		w.until("it is back", func() bool {
			if marked(w) != out(w) {
				t.Fatalf("it is %+v", w.fleet.Seats[7])
			}
			return w.liveOn(releaseB) == 9
		})
	})
	for name, fault := range map[string]func(*world){
		"it dies before its turn": func(w *world) { w.machines[7].dead = true },
		"it dies as it restarts": func(w *world) {
			w.until("it is out", func() bool { return out(w) })
			w.machines[7].dead = true
		},
		"its platform ignores the order": func(w *world) { w.machines[7].stuck = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := leftBehind(t)
			w.machines[7].mute = false
			fault(w)
			if w.run(4 * time.Minute); marked(w) {
				t.Errorf("it is marked, and is %+v", w.fleet.Seats[7])
			}
		})
	}
}
