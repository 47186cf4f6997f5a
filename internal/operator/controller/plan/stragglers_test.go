package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

func (w *world) wantFailed(seats ...attest.Seat) {
	w.t.Helper()
	if p := w.fleet.Progress(); !slices.Equal(p.Failed, seats) || len(p.Stranded) > 0 {
		w.t.Fatalf("%+v, want the failed seats to be %v", p, seats)
	}
}

func TestAnySeatThatFailsGoesBackAndIsNamed(t *testing.T) {
	t.Parallel()
	for seat := range attest.Seat(6) {
		for _, held := range []api.SeatAction{api.In, api.Out} {
			w := newSlowWorld(t, 6)
			w.machines[seat].allergy = releaseB
			if err := w.fleet.SetSeats(api.SeatOrder{Action: held, Seats: []attest.Seat{seat}}, w.picture, w.limits.Floor); err != nil {
				t.Fatal(err)
			}
			for range 2 { // the second time it alone is left to move
				w.moveTo(releaseB)
				w.wantFailed(seat)
				if w.run(time.Minute); w.machines[seat].running != releaseA {
					t.Fatalf("seat %d did not go back", seat)
				}
			}
		}
	}
}

func TestASeatThatIsAddedJoinsTheRollout(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.rollout(api.Rollout{Release: releaseB})
	w.until("one has moved", func() bool { return w.liveOn(releaseB) > 0 })
	w.machines = append(w.machines, machine{})
	if err := w.fleet.SetSeats(api.SeatOrder{Action: api.Add, Seats: []attest.Seat{6}}, w.picture, w.limits.Floor); err != nil {
		t.Fatal(err)
	}
	w.await(api.Done)
	w.wantAllOn(releaseB)
}

// The seat's node serves throughout.
func TestASeatWhosePlatformIsSilentMovesWhenItReturns(t *testing.T) {
	t.Parallel()
	for _, silentFrom := range []time.Duration{0, 5 * time.Second} { // the second is in its drain
		w := newSlowWorld(t, 6)
		w.machines[0].mute = silentFrom == 0
		w.run(5 * time.Second)
		w.rollout(api.Rollout{Release: releaseB})
		w.run(silentFrom)
		w.machines[0].mute = true
		w.await(api.Done)
		if p := w.fleet.Progress(); !slices.Equal(p.Behind, []attest.Seat{0}) || p.Failed != nil || w.liveOn(releaseB) != 5 {
			t.Fatalf("%+v", p)
		}
		w.run(10 * time.Minute)
		w.elect(time.Hour)
		w.machines[0].mute = false
		w.run(time.Minute)
		w.await(api.Done)
		w.wantAllOn(releaseB)
	}
}

// It would otherwise write to the log's disks several times a second, for as long as the seat is away.
func TestARolloutThatLeftSeatsBehindStoresNothingMore(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 20)
	w.machines[0].mute, w.machines[1].dead, w.machines[2].full, w.machines[3].broken = true, true, true, true
	w.run(time.Minute)
	w.moveTo(releaseB)
	w.run(5 * time.Minute)
	stored := w.fleet.Clone()
	for range 1000 {
		if w.step(); !w.fleet.Same(stored) {
			t.Fatalf("%+v became %+v", stored, w.fleet)
		}
	}
	if p := w.fleet.Progress(); !slices.Equal(p.Behind, []attest.Seat{0, 1, 2, 3}) {
		t.Errorf("%+v", p)
	}
}

func TestSeatsThatFailAHotfixGoToTheFleetsRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 10)
	w.flaws[releaseC] = exitsAtStart
	w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(10 * time.Minute)})
	w.until("three have moved", func() bool { return w.fleet.Progress().Moved == 3 })
	w.revoke(releaseB)
	w.rollout(api.Rollout{Release: releaseC})
	w.await(api.Halted)
	w.run(time.Minute)
	w.wantAllOn(releaseA)
}

func TestATrialOnOneSeatIsNotTheFleetsRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 6)
	w.moveTo(releaseB, 1, 2, 3, 4, 5)
	if current := w.fleet.Measurement(w.fleet.Current); current != releaseA || w.liveOn(releaseB) != 1 {
		t.Errorf("the fleet's release is %s", current)
	}
	w.revoke(releaseB)
	w.run(time.Minute)
	w.wantAllOn(releaseA)
}

func TestANewLeaderHoldsNoOldExitAgainstARelease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(15 * time.Minute)})
	for seat := range 2 {
		w.until("it has moved", func() bool { return w.fleet.Seats[seat].Move == moved && !w.fleet.Seats[seat].Proving })
		w.machines[seat].upAt, w.machines[seat].crashes = w.now.Add(time.Second), 1
		w.run(15 * time.Second)
	}
	w.elect(0)
	w.await(api.Done)
	w.wantAllOn(releaseB)
}

func TestAWitnessOutageHaltsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.rollout(api.Rollout{Release: releaseB})
	w.run(w.limits.Drain - 3*time.Second)
	w.witnessesBack = w.now.Add(3 * time.Minute)
	w.await(api.Done)
	w.wantFailed()
	w.wantAllOn(releaseB)
}

func TestASlowDownloadAfterARevocationHaltsNothing(t *testing.T) {
	t.Parallel()
	for _, download := range []time.Duration{40 * time.Second, 10 * time.Minute} {
		w := newSlowWorld(t, 4)
		for i := range w.machines {
			w.machines[i].download = download
		}
		w.revoke(releaseA)
		w.rollout(api.Rollout{Release: releaseB})
		w.until("it says why it waits", func() bool { return strings.Contains(w.holdup(), "downloading") })
		w.await(api.Done)
		if w.wantAllOn(releaseB); w.fleet.Measurement(w.fleet.Current) != releaseB {
			t.Error("the revoked release is still the fleet's")
		}
	}
}

func TestSeatsWithAFullDiskServeOnAndMoveLater(t *testing.T) {
	t.Parallel()
	w, full := newSlowWorld(t, 12), []attest.Seat{0, 3, 6, 9}
	for _, i := range full {
		w.machines[i].full = true
	}
	w.moveTo(releaseB)
	if p := w.fleet.Progress(); !slices.Equal(p.Behind, full) || w.liveOn(releaseA) != 4 || w.liveOn(releaseB) != 8 {
		t.Fatalf("%+v", p)
	}
	for _, i := range full {
		w.machines[i].full = false
	}
	w.run(5 * time.Second)
	w.await(api.Done)
	w.wantAllOn(releaseB)
}
