package plan

import (
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestARollbackPassesOverWithdrawnReleases(t *testing.T) {
	t.Parallel()
	var none attest.Measurement
	to := func(releases ...attest.Measurement) func(*world) {
		return func(w *world) {
			for _, m := range releases {
				w.moveTo(m)
			}
		}
	}
	back := func(w *world, want api.Phase) {
		w.rollout(api.Rollout{Release: w.fleet.Progress().From, Back: true})
		w.await(want)
	}
	retreat := func(w *world) {
		w.moveTo(releaseB)
		w.rollout(api.Rollout{Release: releaseA})
		w.until("one seat is left", func() bool { return w.liveOn(releaseA) == 5 })
	}
	releaseE := attest.Measurement{'E'}
	for name, c := range map[string]struct {
		history func(*world)
		revoked []attest.Measurement
		want    attest.Measurement
	}{
		"one":                       {to(releaseB, releaseC), []attest.Measurement{releaseB}, releaseA},
		"two, and the fleet's":      {to(releaseB, releaseC, releaseD), []attest.Measurement{releaseB, releaseC, releaseD}, releaseA},
		"no further than it must":   {to(releaseB, releaseC, releaseD), []attest.Measurement{releaseC}, releaseB},
		"not to one that never ran": {to(releaseC, releaseD), []attest.Measurement{releaseC}, releaseA},
		"not to one that was left":  {to(releaseB, releaseA, releaseC), []attest.Measurement{releaseA}, none},
		"not past its own target":   {to(releaseB, releaseC, releaseB), []attest.Measurement{releaseC}, none},
		"after a halt": {func(w *world) {
			w.moveTo(releaseB)
			w.flaws[releaseC] = exitsAtStart
			w.rollout(api.Rollout{Release: releaseC})
			w.await(api.Halted)
		}, []attest.Measurement{releaseB}, releaseA},
		"not to one that was rolled back": {func(w *world) {
			w.moveTo(releaseB)
			back(w, api.Done)
			to(releaseC, releaseD)(w)
		}, []attest.Measurement{releaseC}, releaseA},
		"not to one that was left after a rollback to it": {func(w *world) {
			to(releaseB, releaseC)(w)
			back(w, api.Done)
			to(releaseA, releaseC, releaseD)(w)
		}, []attest.Measurement{releaseC}, releaseA},
		"nor from a release that the fleet has come down to": {func(w *world) {
			to(releaseB, releaseC, releaseA, releaseD, releaseC, releaseD)(w)
		}, []attest.Measurement{releaseC}, releaseA},
		"not to one that was left for a release that was published later": {to(releaseC, releaseB, releaseC, releaseD), []attest.Measurement{releaseC}, releaseA},
		"nor from one that the fleet first came down to":                  {to(releaseD, releaseC, releaseB, releaseC, releaseD), []attest.Measurement{releaseC}, none},
		"nor by an older note":                          {to(releaseC, releaseB, releaseD, releaseB, releaseC, releaseD, releaseE), []attest.Measurement{releaseD}, releaseC},
		"to one that the fleet went forward from again": {to(releaseB, releaseC, releaseB, releaseC, releaseD), []attest.Measurement{releaseC}, releaseB},
		"to the one that ran before a second try": {func(w *world) {
			to(releaseB, releaseD)(w)
			back(w, api.Done)
			to(releaseC, releaseD, releaseE)(w)
		}, []attest.Measurement{releaseD}, releaseC},
		"not to one that was left for the newest": {to(releaseC, releaseD, releaseB, releaseD, releaseE), []attest.Measurement{releaseD}, releaseA},
		"not to one that was being left by name": {func(w *world) {
			retreat(w)
			w.moveTo(releaseC)
		}, nil, releaseA},
		"nor later": {func(w *world) {
			retreat(w)
			to(releaseC, releaseD)(w)
		}, []attest.Measurement{releaseC}, releaseA},
		"not to an earlier release that few seats have reached": {func(w *world) {
			w.moveTo(releaseB)
			w.rollout(api.Rollout{Release: releaseA})
			w.moveTo(releaseC)
		}, nil, releaseB},
		"a trial of an earlier release leaves nothing": {func(w *world) {
			w.moveTo(releaseB)
			w.rollout(api.Rollout{Release: releaseA, Except: []attest.Seat{1, 2, 3, 4, 5}})
			w.moveTo(releaseC)
		}, nil, releaseB},
		"not past a rollback that halted": {func(w *world) {
			w.moveTo(releaseB)
			w.flaws[releaseA] = exitsAtStart
			back(w, api.Halted)
			to(releaseC, releaseD)(w)
		}, []attest.Measurement{releaseC}, none},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSlowWorld(t, 6)
			w.fleet.Publish(Release{Measurement: releaseD})
			w.fleet.Publish(Release{Measurement: releaseE})
			c.history(w)
			for _, m := range c.revoked {
				if err := w.fleet.Revoke(m); err != nil {
					t.Fatal(err)
				}
			}
			w.step()
			w.elect(0)
			if from := w.fleet.Progress().From; from != c.want {
				t.Fatalf("a rollback would go to %.1q", from[:])
			}
			if c.want == none {
				return
			}
			back(w, api.Done)
			if from := w.fleet.Progress().From; w.liveOn(c.want) != 6 || from != c.want {
				t.Errorf("%d seats went back, and a repeat would go to %.1q", w.liveOn(c.want), from[:])
			}
		})
	}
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
