package plan

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/seatcount"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestADeadPoolClosesOnlyWhileAnotherRegionCanAnswerForIt(t *testing.T) {
	f := &Fleet{Pools: make([]Course, 2), Releases: []Release{{}}, Seats: slices.Repeat([]Seat{{State: manifest.Live, Release: 1}}, 12), approved: pool.List{
		{Models: []string{"chat"}, Region: "eu", Roster: manifest.NewRoster(0, 1, 2, 3, 4)},
		{Models: []string{"chat"}, Region: "us", Roster: manifest.NewRoster(5, 6, 7, 8, 9)},
		{Models: []string{"vision"}, Region: "eu", Roster: manifest.NewRoster(10, 11)},
	}}
	verdicts := map[rune]health.Seat{
		'+': {SeatHealth: &api.SeatHealth{Ready: true}, Heard: true, Reach: health.Reached},
		'-': {SeatHealth: &api.SeatHealth{}, Reach: health.Lost, For: time.Second},
		'x': {SeatHealth: &api.SeatHealth{}, Reach: health.Lost, For: closeAfter},
		'?': {SeatHealth: &api.SeatHealth{}, For: time.Hour},
	}
	for _, step := range []struct {
		what, seats string
		live        int
	}{
		{"a region is silent", "?????+++++??", 12},
		{"it restarts", "-----+++++--", 12},
		{"all are dead", "xxxxxxxxxxxx", 12},
		{"some of a region lives", "xxx+++++++xx", 12},
		{"hardly any does", "xxxx++++++xx", 7},
		{"a new leader knows nothing", "????????????", 7},
		{"too little is back", "xxx+++++++++", 7},
		{"most is", "xx++++++++++", 12},
	} {
		var picture health.Picture
		for _, mark := range step.seats {
			picture.Seats = append(picture.Seats, verdicts[mark])
		}
		f.CloseDeadPools(&picture)
		var m manifest.Manifest
		if f.Describe(&m); seatcount.In(&m, manifest.Live) != step.live {
			t.Errorf("%s: the seats %s are closed", step.what, f.Closed)
		}
	}
}

func TestAPoolWhoseGatewaysAreDownKeepsItsTrial(t *testing.T) {
	w := newWorld(t, 8)
	lost := func(down time.Duration) *health.Picture {
		picture := new(health.Picture)
		for _, s := range w.fleet.Seats {
			ready := api.SeatHealth{Ready: true, Running: w.fleet.Measurement(s.Release)}
			picture.Seats = append(picture.Seats, health.Seat{SeatHealth: &ready, Heard: true, Reach: health.Lost, For: down})
		}
		return picture
	}
	w.picture = lost(15 * time.Second)
	w.rollout(api.Rollout{Release: releaseB})
	for down := 15 * time.Second; down < time.Hour; down += time.Second {
		w.fleet.Step(w.now.Add(down), lost(down), w.limits)
		want := 0
		if down >= unreachedTime {
			want = firstTrials
		}
		if got := w.fleet.count(func(s Seat) bool { return w.fleet.Measurement(s.Release) == releaseB }); got != want {
			t.Fatalf("after %v, %d seats have the release", down, got)
		}
	}
	for i, release := range []attest.Measurement{releaseC, releaseB, releaseC, releaseB} {
		w.picture = lost(time.Hour)
		for seat, s := range w.fleet.Seats {
			if w.fleet.Measurement(s.Release) != releaseA && i < 2 {
				w.picture.Seats[seat].For = time.Second // it has just restarted
			}
		}
		w.rollout(api.Rollout{Release: release})
		w.fleet.Step(w.now.Add(time.Hour), w.picture, w.limits)
		if got := w.fleet.count(func(s Seat) bool { return w.fleet.Measurement(s.Release) != releaseA }); got != firstTrials {
			t.Fatalf("after %d further orders, %d seats have an unproven release", i+1, got)
		}
	}
}
