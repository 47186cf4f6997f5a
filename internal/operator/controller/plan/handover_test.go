package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// longestOut plays a rollout of releaseB, calling each at every step, and returns the longest time for which a seat was out.
func (w *world) longestOut(each func()) (longest time.Duration) {
	out := make([]time.Duration, len(w.machines))
	w.rollout(api.Rollout{Release: releaseB})
	w.until("the rollout ends", func() bool {
		each()
		for i, s := range w.fleet.Seats {
			if s.State == manifest.Out {
				out[i] += w.tick
			}
		}
		return !w.fleet.Rollout.active()
	})
	w.wantAllOn(releaseB)
	return slices.Max(out)
}

func TestASeatWithRoomIsOutForASecondHoweverLongItsModelLoads(t *testing.T) {
	t.Parallel()
	for _, load := range []time.Duration{2 * time.Second, 100 * time.Second} {
		w := newWorld(t, 30)
		w.overlap, w.down = true, load
		for i := range w.machines {
			w.machines[i].answers = time.Minute
		}
		if out := w.longestOut(func() {}); out > time.Second {
			t.Errorf("with a model that loads in %v, a seat was out for %v", load, out)
		}
	}
}

func TestASeatServesItsChatsWhileALongAnswerHoldsTheHalfThatItYields(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 30)
	w.overlap, w.down = true, 100*time.Second
	held := &w.machines[10]
	held.roomAt = w.now.Add(30 * time.Minute)
	others, holdup := 0, ""
	out := w.longestOut(func() {
		if left := held.roomAt.Sub(w.now); left > 0 && left <= w.tick {
			others, holdup = w.liveOn(releaseB), w.fleet.Holdup(w.now, w.picture, w.limits)
		}
	})
	if out > 4*w.tick || others != 29 || !strings.Contains(holdup, "10 are finishing long answers") {
		t.Errorf("a seat was out for %v. Before the answer's end %d others had moved, and the holdup was %q", out, others, holdup)
	}
}

func TestTheManifestMarksASwitchOnlyWhileItPromisesToBeQuick(t *testing.T) {
	t.Parallel()
	for _, overlap := range []bool{true, false} {
		w := newWorld(t, 30)
		w.overlap = overlap
		w.longestOut(func() {
			var m manifest.Manifest
			w.fleet.Describe(&m)
			for seat := range attest.Seat(30) {
				if m.Switching(seat) != (overlap && m.Restarting(seat)) {
					t.Fatalf("with overlap %v, seat %d is restarting: %v, and switching: %v", overlap, seat, m.Restarting(seat), m.Switching(seat))
				}
			}
		})
	}
}

func TestASeatWithNoRoomIsOutForItsRestartAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	// Each node has two answers open for 45 s of every 50.
	out := w.longestOut(func() {
		for i := range w.machines {
			m := &w.machines[i]
			left := 45*time.Second - (time.Duration(w.now.UnixNano())+time.Duration(i)*7*time.Second)%(50*time.Second)
			if m.open, m.finishAt = 0, w.now.Add(left); left > 0 {
				m.open = 2
			}
			if w.fleet.Seats[i].State == manifest.Out && left > 44*time.Second { // No turn reaches a seat that is out.
				m.finishAt = w.now
			}
		}
	})
	if out > w.down+time.Second {
		t.Errorf("with a restart of %v, a seat was out for %v", w.down, out)
	}
}

func TestNobodyCanHoldARolloutUpWithAnOpenAnswer(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.machines[0].open = 1
	w.rollout(api.Rollout{Release: releaseB})
	if took := w.until("it has moved", func() bool { return w.machines[0].running == releaseB }); took > (2+lullDrains)*w.limits.Drain {
		t.Errorf("the seat took %v", took)
	}
}

func TestASeatAwaitsNoLullInAnswersThatNobodyReads(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.machines[0].open, w.machines[0].abandoned = 3, 3
	w.rollout(api.Rollout{Release: releaseB})
	if took := w.until("it has moved", func() bool { return w.machines[0].running == releaseB }); took > 2*w.limits.Drain {
		t.Errorf("the seat took %v", took)
	}
}

func TestAShortCutHaltsNoSoundRollout(t *testing.T) {
	t.Parallel()
	// The cut meets the first seats as they load, go live and prove the release.
	for after := time.Duration(0); after < 54*time.Second; after += 3 * time.Second {
		for _, cut := range []time.Duration{4 * time.Second, 8 * time.Second} {
			w := newWorld(t, 30)
			w.down = 40 * time.Second
			w.rollout(api.Rollout{Release: releaseB})
			w.until("they load it", func() bool { return w.machines[0].running == releaseB && w.machines[1].running == releaseB })
			w.run(after)
			w.machines[0].dead, w.machines[1].dead = true, true
			w.run(cut)
			w.machines[0].dead, w.machines[1].dead, w.tick = false, false, 2*tick
			if w.until("it ends", func() bool { return !w.fleet.Rollout.active() }); w.liveOn(releaseB) != 30 {
				t.Errorf("after a cut of %v at %v, the rollout is %+v", cut, after, w.fleet.Progress())
			}
		}
	}
}

func TestUsersWhoSlowTheFirstSeatsHaltNoRollout(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 30)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("two serve it", func() bool { return w.liveOn(releaseB) >= 2 })
	w.machines[0].doubted, w.machines[1].doubted = true, true
	w.run(time.Minute)
	if w.fleet.Seats[0].State != manifest.Out {
		t.Error("a seat that holds questions back is still drawn")
	}
	w.machines[0].doubted, w.machines[1].doubted = false, false
	w.await(api.Done)
}

func TestTheOperatorCanOverrideAHalt(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 30)
	for i := range 3 {
		w.machines[i].allergy = releaseB
	}
	for range 2 {
		w.rollout(api.Rollout{Release: releaseB})
		w.await(api.Halted)
		w.run(2 * time.Minute)
	}
	w.rollout(api.Rollout{Release: releaseB, Force: true})
	w.run(10 * time.Second)
	w.elect(0)
	w.await(api.Done)
	if failed := w.fleet.Progress().Failed; !slices.Equal(failed, []attest.Seat{0, 1, 2}) || w.liveOn(releaseB) != 27 || w.liveOn(releaseA) != 3 {
		t.Errorf("%d seats have moved, and %v failed", w.liveOn(releaseB), failed)
	}
}

func TestAForcedRolloutOfABadReleaseKeepsTheFloor(t *testing.T) {
	t.Parallel()
	for _, f := range flaws {
		w := newSlowWorld(t, 15)
		w.flaws[releaseB] = f
		w.rollout(api.Rollout{Release: releaseB, Force: true})
		if w.run(30 * time.Minute); w.leastServing < w.limits.Floor || w.fleet.Rollout.Phase == api.Done {
			t.Errorf("a release that %s left %d seats serving, and its rollout is %+v", f, w.leastServing, w.fleet.Progress())
		}
	}
}
