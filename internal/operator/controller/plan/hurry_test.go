package plan

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A zone that fails calls the drains back. Its own seats then need none, and the others one more.
func TestAHurriedRolloutMakesUpForAShortOutage(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seats, zone        int
		down, lost, within time.Duration
	}{
		{29, 0, 2500 * time.Millisecond, 25 * time.Second, 2 * time.Minute},
		{29, 2, 2500 * time.Millisecond, 25 * time.Second, 2 * time.Minute},
		{43, 2, 4 * time.Second, 58 * time.Second, 2 * time.Minute},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, c.seats)
			w.down = c.down
			w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(time.Minute)})
			w.run(c.lost)
			w.setZone(c.zone, true)
			w.run(12 * time.Second)
			w.setZone(c.zone, false)
			took := c.lost + 12*time.Second + w.until("all serve", func() bool { return w.liveOn(releaseB) == c.seats })
			if t.Log("took", took); took > c.within || w.leastLive <= w.limits.Floor {
				t.Errorf("took %v, with as few as %d seats live", took, w.leastLive)
			}
			w.wantAllOn(releaseB)
		})
	}
}

func TestALongOutageCallsBackEvenAHurriedRolloutsDrains(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 120)
	w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(time.Minute)})
	w.run(time.Minute)
	w.setZone(0, true)
	w.run(2 * w.limits.Drain)
	if p := w.fleet.Progress(); p.Draining > 0 || p.Phase != api.Paused {
		t.Errorf("%+v", p)
	}
}

func TestBriefRestartsLeaveTheFloorShortByAnEighthAtMost(t *testing.T) {
	t.Parallel()
	w := newZones(t, [3]int{80, 80, 40})
	w.down = 3 * time.Second
	w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(time.Minute)})
	least := len(w.machines)
	w.until("the rollout ends", func() bool {
		well := 0
		for i, s := range w.fleet.Seats {
			if m := &w.machines[i]; m.zone != 0 && s.State != manifest.Out && w.serves(m) {
				well++
			}
		}
		least = min(least, well)
		return !w.fleet.Rollout.active()
	})
	if floor := w.limits.Floor; least < floor-floor/8 || least >= floor-floor/32 {
		t.Errorf("losing a zone would have left %d well seats for a floor of %d", least, floor)
	}
}

func TestANewLeaderGoesOnWithAProof(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("a seat serves it", func() bool { return w.liveOn(releaseB) > 0 })
	w.run(w.limits.Prove - time.Second)
	earlier := w.fleet.Clone()
	earlier.Clock -= 1000
	if w.fleet.Same(earlier) {
		t.Error("the age of the proof would not have been stored")
	}
	w.elect(time.Hour)
	if took := w.until("it has moved", func() bool { return w.fleet.Progress().Moved > 0 }); took > 2*time.Second {
		t.Errorf("the proof took %v more", took)
	}
}

func TestARolloutSaysAtOnceThatItWillMissItsTime(t *testing.T) {
	t.Parallel()
	for over, late := range map[time.Duration]bool{84 * time.Second: true, 10 * time.Minute: false} {
		w := newSlowWorld(t, 63)
		w.down = 7 * time.Second
		w.rollout(api.Rollout{Release: releaseB})
		w.await(api.Done)
		w.rollout(api.Rollout{Release: releaseA, Back: true, Waves: 7, Over: config.Duration(over)})
		said := w.fleet.Overrun(w.clock(), w.picture, w.limits)
		took := w.until("all serve", func() bool { return w.liveOn(releaseA) == 63 })
		if (said > 0) != late || said > max(took-over, 0) {
			t.Errorf("given %v, it foresaw an overrun of %v, and took %v", over, said, took)
		}
	}
}

// Each seat drains in full, and three prove the release first, though it has just served.
func TestKnownIssueAnUrgentRollbackRunsOverItsTime(t *testing.T) {
	t.Parallel()
	const over = 84 * time.Second
	w := newSlowWorld(t, 63)
	w.down = 7 * time.Second
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Done)
	w.rollout(api.Rollout{Release: releaseA, Back: true, Waves: 7, Over: config.Duration(over)})
	took := w.until("all serve", func() bool { return w.liveOn(releaseA) == 63 })
	known.Issue(t, took > over, "the rollback took %v of %v", took, over)
}
