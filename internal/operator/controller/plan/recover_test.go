package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func (w *world) manifest() *manifest.Manifest {
	m := manifest.Manifest{Approval: w.fleet.Approval}
	if w.fleet.Describe(&m); w.earlierLog {
		writeAsEarlierRelease(&m, w.fleet)
	}
	return &m
}

// recovered returns the fleet that some earlier manifests and the present one make.
func (w *world) recovered(earlier ...*manifest.Manifest) *Fleet {
	var h History
	for _, r := range w.fleet.Releases {
		h.Release(Release{Measurement: r.Measurement})
	}
	for _, m := range append(slices.Clip(earlier), w.manifest()) {
		h.Manifest(0, m)
	}
	f, _ := h.Recover()
	return f
}

// restore starts a leader on that fleet.
func (w *world) restore(earlier ...*manifest.Manifest) {
	w.fleet = w.recovered(earlier...)
	w.elect(0)
	w.run(5 * time.Second)
}

func (w *world) orderSeat(action api.SeatAction, seat attest.Seat) error {
	return w.fleet.SetSeats(api.SeatOrder{Action: action, Seats: []attest.Seat{seat}, Now: true}, w.picture, w.limits.Floor)
}

func TestARetiredSeatStaysRetiredAfterARestore(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(6)
		if err := errors.Join(w.orderSeat(api.Retire, 5), w.orderSeat(api.Out, 4)); err != nil {
			t.Fatal(err)
		}
		w.restore()
		if held, retired := w.orderSeat(api.In, 4), w.orderSeat(api.In, 5); held != nil || !errors.Is(retired, problem.Conflict) {
			t.Errorf("returning the held seat gave %v, and the retired one %v", held, retired)
		}
	})
}

func TestARestoreWithNoSeatListedKnowsTheFleetsRelease(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(4)
		onA := w.manifest()
		w.moveTo(releaseB)
		onB := w.manifest()
		w.revoke(releaseB)
		w.step()
		w.restore(onA, onB)
		w.fleet.Publish(Release{Measurement: releaseD})
		if run, _ := w.fleet.Duty(0); w.fleet.Measurement(w.fleet.Current) != releaseB || run != 0 {
			t.Errorf("the fleet's release is %d, and seat 0 is to run %d", w.fleet.Current, run)
		}
	})
}

func TestSeatsThatLeftTheRosterHaveNoSayInARestoredFleetsRelease(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(9)
		onA := w.manifest()
		w.fleet.Approval = &manifest.Approval{Releases: []attest.Measurement{releaseA, releaseB}, Roster: manifest.NewRoster(5, 6, 7, 8)}
		w.limits.Floor = 3
		w.moveTo(releaseB)
		w.restore(onA)
		if current := w.fleet.Measurement(w.fleet.Current); current != releaseB {
			t.Errorf("the fleet's release is %.1s", current[:])
		}
	})
}

// restoreAndReturn restores the fleet, and puts back the seats that this holds out, as the manual says.
func (w *world) restoreAndReturn(earlier ...*manifest.Manifest) {
	w.restore(earlier...)
	for i, s := range w.fleet.Seats {
		if s.Hold == api.Out {
			if err := w.orderSeat(api.In, attest.Seat(i)); err != nil {
				w.t.Fatalf("%v", err)
			}
		}
	}
}

func TestARolloutOutlivesARestoreAtAnyMoment(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		order := api.Rollout{Release: releaseB, Waves: 5, Over: config.Duration(20 * time.Minute), Except: []attest.Seat{2}}
		for after := time.Duration(0); after < 17*time.Minute; after += 97 * time.Second {
			w := newWorld(10)
			w.rollout(order)
			began := w.manifest()
			w.run(after)
			was := *w.fleet.Rollout
			w.restoreAndReturn(began)
			r := w.fleet.Rollout
			if r == nil || !r.Start.Equal(was.Start) || r.Period != was.Period || r.Most != was.Most || r.Over != was.Over {
				t.Fatalf("after %v, %+v became %+v", after, was, r)
			}
			if w.await(api.Done); w.liveOn(releaseB) != 9 || w.machines[2].running != releaseA || w.undrained > 0 {
				t.Fatalf("after %v, %d seats have moved, %d with no drain", after, w.liveOn(releaseB), w.undrained)
			}
			w.rollBack()
			w.run(after / 8)
			w.restoreAndReturn()
			w.until("all are back", func() bool { return w.liveOn(releaseA) == 10 })
		}
	})
}

func TestARestoreSpreadsNoBadRelease(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		for _, flaw := range flaws {
			for after := time.Duration(0); after < time.Minute; after += 13 * time.Second {
				w := newWorld(30)
				w.flaws[releaseB] = flaw
				w.rollout(api.Rollout{Release: releaseB})
				began := w.manifest()
				w.run(after)
				halted := !w.fleet.Rollout.active()
				w.restore(began)
				if halted == w.fleet.Rollout.active() {
					t.Fatalf("after %v, halted is %v, and the restore gave %+v", after, halted, w.fleet.Rollout)
				}
				if !halted {
					w.await(api.Halted)
				}
				if len(w.tried) > 2*firstTrials { // a restore forgets a trial that has no verdict yet
					t.Errorf("after %v, %d seats tried a release that %s", after, len(w.tried), flaw)
				}
			}
		}
	})
}

func TestASeatThatIsLeavingStillLeavesAfterARestore(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(6)
		if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: []attest.Seat{4}}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
		w.restore()
		w.run(time.Minute)
		w.wantLive(5)
	})
}

func TestSeatsThatHaveLongBeenOutDoNotOutvoteTheListed(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(20)
		onA := w.manifest()
		out := []attest.Seat{13, 14, 15, 16, 17, 18, 19}
		if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: out, Now: true}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
		w.rollout(api.Rollout{Release: releaseB})
		w.await(api.Done)
		w.rollout(api.Rollout{Release: releaseC, Except: append(out, 6, 7, 8, 9, 10, 11, 12)})
		w.await(api.Done)
		w.restore(onA)
		if current := w.fleet.Measurement(w.fleet.Current); current != releaseB {
			t.Errorf("the fleet's release is %.1s", current[:])
		}
	})
}

func TestSeatsThatMovedBeforeARestoreStillHaltTheRolloutAndGoBack(t *testing.T) {
	fromEachArchive(t, func(_ *testing.T, newWorld func(int) *world) {
		w := newWorld(9)
		w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(time.Hour)})
		began := w.manifest()
		w.until("three have moved", func() bool { return w.fleet.Progress().Moved == 3 })
		w.restore(began)
		w.flaws[releaseB] = diesAtQuestion
		w.await(api.Halted)
		w.until("all are back", func() bool { return w.liveOn(releaseA) == 9 })
	})
}

func TestARetreatThatIsRestoredStillLeavesTheBadRelease(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(6)
		w.moveTo(releaseB)
		w.rollout(api.Rollout{Release: releaseA, Over: config.Duration(time.Hour)})
		w.until("four are back", func() bool { return w.fleet.Progress().Moved == 4 })
		w.restore()
		w.moveTo(releaseC)
		if back := w.fleet.Progress().From; back != (attest.Measurement{}) {
			t.Errorf("a rollback would go to %.1s", back[:])
		}
	})
}

// wayBackAfterAHalt restores a rollout that has moved most seats and then halts. It returns where the next one would roll back to.
func (w *world) wayBackAfterAHalt(from, to attest.Measurement) attest.Measurement {
	w.rollout(api.Rollout{Release: to, Over: config.Duration(time.Hour)})
	began := w.manifest()
	w.until("four have moved", func() bool { return w.fleet.Progress().Moved == 4 })
	w.restore(began)
	w.flaws[to] = diesAtQuestion
	w.await(api.Halted)
	w.until("all are back", func() bool { return w.liveOn(from) == 6 })
	w.moveTo(releaseC)
	return w.fleet.Progress().From
}

func TestAReleaseThatHaltsAfterARestoreIsNotTheFleets(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		if back := newWorld(6).wayBackAfterAHalt(releaseA, releaseB); back != releaseA {
			t.Errorf("a rollback would go to %.1s", back[:])
		}
	})
}

func TestAnEarlierReleaseThatHaltsAfterARestoreIsNotTheFleets(t *testing.T) {
	fromEachArchive(t, func(t *testing.T, newWorld func(int) *world) {
		w := newWorld(6)
		w.moveTo(releaseB)
		if back := w.wayBackAfterAHalt(releaseB, releaseA); back != releaseB {
			t.Errorf("a rollback would go to %.1s", back[:])
		}
	})
}

func TestARestoreKeepsTheOrderToForceARollout(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 12)
	w.rollout(api.Rollout{Release: releaseB, Force: true})
	w.restore()
	for i := range 4 {
		w.machines[i].allergy = releaseB
	}
	w.await(api.Done)
}
