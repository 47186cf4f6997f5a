package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestARollbackGoesToTheSettledReleaseOrIsRefused(t *testing.T) {
	t.Parallel()
	var refused attest.Measurement
	type act = func(*world)
	to := func(release attest.Measurement, except ...attest.Seat) act {
		return func(w *world) { w.moveTo(release, except...) }
	}
	// begin leaves a rollout under way, with some seats moved.
	begin := func(release attest.Measurement, seats int) act {
		return func(w *world) {
			w.rollout(api.Rollout{Release: release})
			w.until("they have moved", func() bool { return w.liveOn(release) >= seats })
		}
	}
	// fail has the rollout under way halt, and waits until its seats have gone back.
	fail := func(w *world) {
		release := w.fleet.Progress().Release
		w.flaws[release] = diesAtQuestion
		w.await(api.Halted)
		w.until("all have left it", func() bool { return w.live() == 6 && w.liveOn(release) == 0 })
	}
	back := func(w *world) { w.rollBack() }
	finish := func(w *world) { w.await(api.Done) }
	wait := func(w *world) { w.run(time.Minute) }
	restore := func(w *world) { w.restoreAndReturn() }
	earlierLog := func(w *world) { w.earlierLog = true }
	restoreAfterTrial := func(w *world) {
		log := []*manifest.Manifest{w.manifest()}
		w.moveTo(releaseB, 1, 2, 3, 4, 5)
		log = append(log, w.manifest())
		w.rollout(api.Rollout{Release: releaseB})
		w.restore(log...)
	}
	revoke := func(release attest.Measurement) act { return func(w *world) { w.revoke(release) } }
	failOnOne := func(w *world) { w.machines[5].allergy = releaseB }

	for name, c := range map[string]struct {
		history []act
		want    attest.Measurement
	}{
		"the first rollout":                     {[]act{to(releaseB)}, releaseA},
		"the second":                            {[]act{to(releaseB), to(releaseC)}, releaseB},
		"one under way":                         {[]act{to(releaseB), begin(releaseC, 2)}, releaseB},
		"one to an earlier release":             {[]act{to(releaseB), to(releaseA)}, releaseB},
		"one that was ordered twice":            {[]act{to(releaseB), to(releaseB)}, releaseA},
		"a trial":                               {[]act{to(releaseB, 1, 2, 3, 4, 5)}, releaseA},
		"a trial and its rollout":               {[]act{to(releaseB, 1, 2, 3, 4, 5), to(releaseB)}, releaseA},
		"one whose own release is revoked":      {[]act{to(releaseB), revoke(releaseB), wait}, releaseA},
		"a trial and its rollout, restored":     {[]act{restoreAfterTrial}, releaseA},
		"the same, from an earlier archive":     {[]act{earlierLog, restoreAfterTrial}, releaseA},
		"a finished one, restored":              {[]act{to(releaseB), restore}, releaseA},
		"after a finished one was restored":     {[]act{failOnOne, to(releaseB), restore, to(releaseC)}, releaseB},
		"after a finished rollback":             {[]act{to(releaseB), back, finish, to(releaseC)}, releaseA},
		"after a halt that left no trace":       {[]act{to(releaseB), begin(releaseC, 1), fail, to(releaseD)}, releaseB},
		"after a rollout that failed on a seat": {[]act{failOnOne, to(releaseB), to(releaseC)}, releaseB},
		"after a restore and a whole rollout":   {[]act{restore, to(releaseB), to(releaseC)}, releaseB},

		"a rollback that halted":              {[]act{to(releaseB), back, fail}, refused},
		"from a revoked release":              {[]act{to(releaseB), to(releaseC), revoke(releaseB)}, refused},
		"after a rollout that was overtaken":  {[]act{begin(releaseB, 1), to(releaseC)}, refused},
		"after one overtaken near its end":    {[]act{begin(releaseB, 6), to(releaseC)}, refused},
		"after a rollback that was overtaken": {[]act{to(releaseB), back, wait, to(releaseC)}, refused},
		"after one overtaken at once":         {[]act{to(releaseB), back, to(releaseC)}, refused},
		"after a rollback that halted":        {[]act{to(releaseB), back, fail, to(releaseC)}, refused},
		"and a hotfix that halted too":        {[]act{to(releaseB), back, fail, begin(releaseC, 1), fail, to(releaseD)}, refused},
		"after a trial of another release":    {[]act{to(releaseB, 1, 2, 3, 4, 5), to(releaseC)}, refused},
		"after a rollout that left a seat":    {[]act{to(releaseB, 5), to(releaseC)}, refused},
		"after a restore":                     {[]act{to(releaseB), back, fail, restore, to(releaseC)}, refused},
		"after a restore on the first":        {[]act{to(releaseB), to(releaseA), back, fail, restore, to(releaseC)}, refused},
		"the same, from an old archive":       {[]act{earlierLog, to(releaseB), to(releaseA), back, fail, restore, to(releaseC)}, refused},
		"to the release that it runs":         {[]act{to(releaseA)}, refused},
		// The stories of seeds 500525 and 503967.
		"when trials follow a rollback":        {[]act{to(releaseC), back, wait, begin(releaseB, 4), to(releaseC, 1, 2, 3, 4, 5)}, refused},
		"when the operator goes forward again": {[]act{to(releaseC), back, wait, begin(releaseC, 5), to(releaseB, 1, 2, 3, 4, 5)}, refused},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSlowWorld(t, 6)
			w.fleet.Publish(Release{Measurement: releaseD})
			for _, act := range c.history {
				act(w)
				w.step()
			}
			w.elect(0)
			for _, release := range []attest.Measurement{releaseA, releaseB, releaseC, releaseD} {
				err := w.fleet.Clone().StartRollout(api.Rollout{Release: release, Back: true}, w.clock(), w.picture, w.limits)
				if release == c.want && err != nil || release != c.want && !errors.Is(err, problem.Conflict) {
					t.Fatalf("a rollback to %.1s gives %v", release[:], err)
				}
			}
			if c.want == refused {
				return
			}
			w.machines[5].allergy = attest.Measurement{}
			w.rollBack()
			w.await(api.Done)
			if from := w.fleet.Progress().From; w.liveOn(c.want) != 6 || from != c.want {
				t.Errorf("%d seats went back, and a repeat would go to %.1q", w.liveOn(c.want), from[:])
			}
		})
	}
}

func TestKnownIssueALeaderOfTheLastReleaseForgetsARestore(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.moveTo(releaseB)
	w.moveTo(releaseA)
	w.rollBack()
	w.flaws[releaseB] = diesAtQuestion
	w.await(api.Halted)
	w.until("all are back", func() bool { return w.liveOn(releaseA) == 6 })
	w.earlierLog = true
	w.restoreAndReturn()
	w.fleet.Restored = false // as that leader stores it
	if w.moveTo(releaseC); w.fleet.Progress().From != releaseA {
		t.Fatal("a rollback is refused: make this an ordinary test")
	}
	t.Skip("expected to fail: a rollback goes to the fleet's first release, which the operator had tried to leave")
}

func TestOnlyATrialWaitsForTheDownloadOfASeatThatIsHeldOut(t *testing.T) {
	t.Parallel()
	for _, except := range [][]attest.Seat{{0}, {0, 1}} {
		w := newSlowWorld(t, 3)
		w.machines[2].full = true
		w.rollout(api.Rollout{Release: releaseB, Except: except})
		w.until("only seat 2 is left", func() bool { return !w.fleet.Seats[1].behind() && w.live() > 1 && w.fleet.Seats[2].Slow })
		w.until("a seat can be spared", func() bool { return w.live() == 3 })
		if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: []attest.Seat{2}}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
		w.run(5 * w.limits.Restart)
		p, trial := w.fleet.Progress(), len(except) == 2
		if trial && w.holdup() != "the platforms of seats 2 are still downloading the release" || !trial && !slices.Equal(p.Behind, []attest.Seat{2}) {
			t.Errorf("the rollout is %+v, held back: %q", p, w.holdup())
		}
		w.machines[2].full = false
		w.until("the seat has moved", func() bool { return w.machines[2].running == releaseB })
	}
}
