package plan

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func (w *world) rollBack() {
	w.t.Helper()
	w.rollout(api.Rollout{Release: w.fleet.Progress().From, Back: true})
}

func (w *world) moveTo(release attest.Measurement, except ...attest.Seat) {
	w.t.Helper()
	w.rollout(api.Rollout{Release: release, Except: except})
	w.await(api.Done)
}

func (w *world) revoke(release attest.Measurement) {
	w.t.Helper()
	if err := w.fleet.Revoke(release); err != nil {
		w.t.Fatalf("%v", err)
	}
}

func TestARepeatedRollbackGoesNoFurther(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	w.moveTo(releaseB)
	w.rollBack()
	w.until("some are back", func() bool { return w.liveOn(releaseA) > 2 })
	for range 2 { // while it runs, and once it is done
		w.elect(time.Hour)
		w.rollBack()
		w.await(api.Done)
		w.wantAllOn(releaseA)
	}
	if err := w.fleet.StartRollout(api.Rollout{Release: releaseB, Back: true}, w.clock(), w.picture, w.limits); !errors.Is(err, problem.Conflict) {
		t.Errorf("a rollback that was worked out before the last one: %v", err)
	}
}

func TestARolloutThatOvertakesARollbackIsNotRolledBackToTheBadRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	w.moveTo(releaseB)
	w.rollBack()
	w.run(time.Minute)
	if w.moveTo(releaseC); w.fleet.Progress().From != (attest.Measurement{}) {
		t.Errorf("a rollback would go to %s", w.fleet.Progress().From)
	}
}

// The first two releases stored a rollback as any other rollout, from the bad release.
func TestAStoredRolloutThatMayBeARollbackHasNoWayBack(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 5)
	for _, stored := range []Rollout{{Target: 1, From: 2, Phase: api.Done}, {Target: 2, From: 1, Phase: api.Running}} {
		w.fleet.Rollout = &stored
		if from := w.fleet.Progress().From; from != (attest.Measurement{}) {
			t.Errorf("a rollback of %+v would go to %s", stored, from)
		}
	}
	if w.rollout(api.Rollout{Release: releaseC}); w.fleet.Progress().From != (attest.Measurement{}) {
		t.Errorf("a rollback of the rollout that overtook it would go to %s", w.fleet.Progress().From)
	}
}

func TestAnOvertakenRollbackOutlastsHotfixesThatFail(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	w.fleet.Publish(Release{Measurement: releaseD})
	w.moveTo(releaseB)
	w.rollBack()
	w.until("some are back", func() bool { return w.liveOn(releaseA) > 2 })
	for _, hotfix := range []attest.Measurement{releaseC, releaseD} {
		w.flaws[hotfix] = exitsAtStart
		w.rollout(api.Rollout{Release: hotfix})
		w.await(api.Halted)
		w.run(time.Minute)
	}
	if p := w.fleet.Progress(); p.From != (attest.Measurement{}) || w.fleet.Measurement(w.fleet.Current) != releaseA {
		t.Errorf("a rollback would go to %.1q, and new seats get release %d", p.From[:], w.fleet.Current)
	}
	w.moveTo(releaseA)
	w.wantAllOn(releaseA)
}

func TestASeatThatMissedARolloutNeverServesTheOldRelease(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"nothing": func(*world) {},
		"a reboot, with a slow download": func(w *world) {
			w.machines[9] = machine{dead: true, download: 2 * w.limits.Restart, arrives: w.machines[9].arrives, tried: w.machines[9].tried}
		},
		"a trial": func(w *world) { w.moveTo(releaseC, 1, 2, 3, 4, 5, 6, 7, 8, 9) },
	} {
		w := newSlowWorld(t, 10)
		m := &w.machines[9]
		m.dead, m.download = true, 20*time.Second
		w.run(time.Minute)
		w.moveTo(releaseB)
		meanwhile(w)
		w.run(2 * w.limits.Restart)
		m.dead = false
		if w.until("it serves", func() bool { return w.live() == 10 }); m.running != releaseB {
			t.Errorf("after %s, it serves %.1s", name, m.running[:])
		}
	}
}

func TestARollbackAfterARestoreLeavesTheBadRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	w.rollout(api.Rollout{Release: releaseB})
	began := w.manifest()
	w.until("most have moved", func() bool { return w.liveOn(releaseB) >= 7 && w.fleet.Count(manifest.Out) == 0 })
	w.earlierLog = true
	if from := w.recovered().Progress().From; from != (attest.Measurement{}) {
		t.Errorf("with no word of where the seats came from, a rollback would go to %.1s", from[:])
	}
	w.restore(began)
	w.moveTo(releaseB)
	w.rollBack()
	w.await(api.Done)
	w.wantAllOn(releaseA)
}

func TestASecondOrderForTheSameReleaseKeepsItsOptions(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.rollout(api.Rollout{Release: releaseB})
	w.run(time.Second)
	if w.moveTo(releaseB, 5); w.liveOn(releaseA) != 1 {
		t.Errorf("%d seats stayed", w.liveOn(releaseA))
	}
	w.rollout(api.Rollout{Release: releaseC, Except: []attest.Seat{3, 4, 5}, Over: config.Duration(time.Hour)})
	w.run(time.Second)
	w.rollout(api.Rollout{Release: releaseC})
	if took := w.await(api.Done); took > 10*time.Minute {
		t.Errorf("took %v", took)
	}
	w.wantAllOn(releaseC)
}

func TestASecondOrderDoesNotEndTheFirstSeatsTrial(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 30)
	w.flaws[releaseB] = neverReady
	w.rollout(api.Rollout{Release: releaseB})
	w.until("seats restart", func() bool { return w.fleet.Progress().Restarting > 0 })
	w.rollout(api.Rollout{Release: releaseB, Waves: 5})
	w.await(api.Halted)
	w.run(time.Minute)
	if w.wantAllOn(releaseA); len(w.tried) > 4 {
		t.Errorf("%d seats tried it", len(w.tried))
	}
}

func TestASoundReleaseEndsAnOutageWhateverASeatStillRuns(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	w.flaws[releaseB] = exitsAtStart
	w.rollout(api.Rollout{Release: releaseB, Except: []attest.Seat{0}})
	w.run(time.Second)
	w.revoke(releaseA)
	w.await(api.Halted)
	w.run(time.Minute)
	if p := w.fleet.Progress(); len(p.Stranded) == 0 {
		t.Errorf("seats are said to have gone back to a revoked release: %+v", p)
	}
	w.rollout(api.Rollout{Release: releaseC})
	if took := w.until("all serve", func() bool { return w.liveOn(releaseC) == 10 }); took > 2*w.down {
		t.Errorf("took %v", took)
	}
}

func TestARollbackMendsAFleetAtOrUnderItsFloor(t *testing.T) {
	t.Parallel()
	for _, sick := range []int{4, 5, 9} {
		for _, before := range []bool{true, false} { // they fail before the order, or just after it
			w := newSlowWorld(t, 10)
			w.moveTo(releaseB)
			for i := range sick {
				w.machines[i].allergy = releaseB
			}
			if before {
				w.run(time.Minute)
			}
			w.rollBack()
			w.await(api.Done)
			w.run(time.Minute)
			w.wantAllOn(releaseA)
		}
	}
}

func TestARollbackLeavesAReleaseThatNoGatewayCanReach(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 20)
	w.moveTo(releaseB)
	w.flaws[releaseB] = refusesGateways
	w.rollBack()
	w.await(api.Done)
	w.run(time.Minute)
	w.wantAllOn(releaseA)
}

func TestSeatOutRefusesWhenTooFewAreWell(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.machines[0].dead, w.machines[3].dead, w.machines[6].dead = true, true, true
	w.run(5 * time.Second)
	out := func(seats ...attest.Seat) error {
		return w.fleet.Clone().SetSeats(api.SeatOrder{Action: api.Out, Seats: seats}, w.picture, w.limits.Floor)
	}
	if err := out(1, 2); !errors.Is(err, problem.Conflict) || !strings.Contains(err.Error(), "5 well seats") {
		t.Errorf("two more seats: %v", err)
	}
	if err := errors.Join(out(1), out(0, 3, 6)); err != nil {
		t.Error(err)
	}
}

func TestSeatOutNowSkipsADrainThatHasBegun(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	for _, now := range []bool{false, true} {
		if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Out, Seats: []attest.Seat{4}, Now: now}, w.picture, w.limits.Floor); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
	}
	if !slices.Equal(w.fleet.Listed()[3:6], []bool{true, false, true}) {
		t.Errorf("%+v", w.fleet.Seats)
	}
}

func TestAReleaseThatHangsMachinesHaltsThoughGatewaysNoticeLate(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 2 * time.Second, 4 * time.Second} {
		w := newWorld(t, 30)
		w.moveTo(releaseB)
		w.flaws[releaseC], w.lag = hangsAtQuestion, lag
		w.rollout(api.Rollout{Release: releaseC})
		w.until("it ends", func() bool { return !w.fleet.Rollout.active() || len(w.tried) > firstTrials })
		if w.fleet.Rollout.Phase != api.Halted {
			t.Errorf("with a lag of %v it reached %d seats, and is %s", lag, len(w.tried), w.fleet.Rollout.Phase)
		}
	}
}

// The machine hangs 4 s after its order, whether its old node has finished by then or not.
func TestARolloutThatLosesMachinesHaltsWheneverTheyHang(t *testing.T) {
	t.Parallel()
	for slow := range 1 << firstTrials {
		for _, lag := range []time.Duration{0, 4 * time.Second, 8 * time.Second} {
			for _, elects := range []bool{false, true} {
				w := newWorld(t, 30)
				w.down, w.lag, w.flaws[releaseB] = time.Second, lag, hangsAtOrder
				for i := range w.machines {
					if slow>>(i%firstTrials)&1 == 1 {
						w.machines[i].answers = 15 * time.Second
					}
				}
				w.rollout(api.Rollout{Release: releaseB, Waves: 3, Over: config.Duration(10 * time.Second)})
				w.until("a machine hangs", func() bool { return slices.ContainsFunc(w.machines, func(m machine) bool { return m.dead }) })
				if w.run(3 * time.Second); elects {
					w.elect(time.Hour)
				}
				w.run(15 * time.Second)
				most := firstTrials + 1
				if lag > w.limits.Prove/2 { // each passes for a seat whose platform alone is silent, until gateways notice
					most = 2 * firstTrials
				}
				if p := w.fleet.Progress(); p.Phase != api.Halted || len(w.tried) > most || w.fleet.count(func(s Seat) bool { return s.Release != 1 && s.State == manifest.Out }) > 0 {
					t.Errorf("long answers on seats %03b, lag %v, election %v: it reached %d seats, and is %s", slow, lag, elects, len(w.tried), p.Phase)
				}
			}
		}
	}
}

func TestOnePlatformThatFallsSilentWhileItsNodeFinishesHaltsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.machines[0].answers = 3 * time.Minute
	w.rollout(api.Rollout{Release: releaseB})
	w.until("it finishes its answers", func() bool { return w.picture.Seat(0).Finishing })
	w.machines[0].mute = true
	w.await(api.Done)
	w.machines[0].mute = false
	w.run(4 * time.Minute)
	w.wantAllOn(releaseB)
}

func TestAShortCutOfSeatsThatAreFinishingHaltsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.limits.Prove = time.Second // which must not shorten the patience
	for i := range firstTrials {
		w.machines[i].answers = 30 * time.Second
	}
	w.rollout(api.Rollout{Release: releaseB})
	w.until("they finish their answers", func() bool { return w.picture.Seat(0).Finishing && w.picture.Seat(1).Finishing })
	w.run(5 * time.Second)
	w.machines[0].dead, w.machines[1].dead = true, true
	w.run(shortCut - time.Second)
	w.machines[0].dead, w.machines[1].dead = false, false
	w.await(api.Done)
	w.run(time.Minute)
	w.wantAllOn(releaseB)
}

// The story of seed 700993. The fleet's release is the one that fails, and the seat had come from another.
func TestAHaltDoesNotSendASeatBackTwice(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.moveTo(releaseB, 2, 3, 4, 5)
	w.machines[0].allergy, w.machines[1].allergy = releaseA, releaseA
	w.rollout(api.Rollout{Release: releaseA, Back: true, Waves: 6})
	w.until("one has gone back", func() bool { return len(w.fleet.Progress().Failed) == 1 })
	first := w.fleet.Progress().Failed[0]
	w.machines[first].mute = true
	w.await(api.Halted)
	if run, _ := w.fleet.Duty(first); w.fleet.Measurement(run) != releaseB {
		t.Errorf("seat %d is told to run release %d, which failed on it", first, run)
	}
}
