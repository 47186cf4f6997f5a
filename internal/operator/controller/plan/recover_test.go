package plan

import (
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func (w *world) manifest() *manifest.Manifest {
	m := manifest.Manifest{Approval: w.fleet.Approval}
	w.fleet.Describe(&m)
	return &m
}

// restore rebuilds the fleet from some earlier manifests and the present one.
func (w *world) restore(earlier ...*manifest.Manifest) {
	var h History
	for _, r := range w.fleet.Releases {
		h.Release(Release{Measurement: r.Measurement})
	}
	for _, m := range append(earlier, w.manifest()) {
		h.Manifest(m)
	}
	w.fleet = h.Recover()
	w.elect(0)
	w.run(5 * time.Second)
}

func (w *world) orderSeat(action api.SeatAction, seat attest.Seat) error {
	return w.fleet.SetSeats(api.SeatOrder{Action: action, Seats: []attest.Seat{seat}, Now: true}, w.picture, w.limits.Floor)
}

func TestARetiredSeatStaysRetiredAfterARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	if err := errors.Join(w.orderSeat(api.Retire, 5), w.orderSeat(api.Out, 4)); err != nil {
		t.Fatal(err)
	}
	w.restore()
	if held, retired := w.orderSeat(api.In, 4), w.orderSeat(api.In, 5); held != nil || !errors.Is(retired, problem.Conflict) {
		t.Errorf("returning the held seat gave %v, and the retired one %v", held, retired)
	}
}

func TestARestoreWithNoSeatListedKnowsTheFleetsRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 4)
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
}

func TestSeatsThatLeftTheRosterHaveNoSayInARestoredFleetsRelease(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 9)
	onA := w.manifest()
	w.fleet.Approval = &manifest.Approval{Releases: []attest.Measurement{releaseA, releaseB}, Roster: manifest.NewRoster(5, 6, 7, 8)}
	w.limits.Floor = 3
	w.moveTo(releaseB)
	w.restore(onA)
	if current := w.fleet.Measurement(w.fleet.Current); current != releaseB {
		t.Errorf("the fleet's release is %.1s", current[:])
	}
}
