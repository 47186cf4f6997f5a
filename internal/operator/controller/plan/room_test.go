package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// newZones returns a world whose zones have the given numbers of seats.
func newZones(t *testing.T, sizes [3]int) *world {
	w := newWorld(t, sizes[0]+sizes[1]+sizes[2])
	rest := w.machines
	for zone, size := range sizes {
		for i := range size {
			rest[i].zone = zone
		}
		rest = rest[size:]
	}
	return w
}

// After any step, the loss of any zone would leave the floor filled with well seats. If the fleet has
// nothing to spare for that, the rollout makes it worse by one seat, or a 32nd of the floor, at most.
func TestUnevenZones(t *testing.T) {
	for _, c := range []struct {
		sizes  [3]int
		within time.Duration
	}{
		{[3]int{667, 667, 666}, 5 * time.Minute},
		{[3]int{750, 750, 500}, 6 * time.Minute},
		{[3]int{800, 800, 400}, 8 * time.Minute},
		{[3]int{400, 800, 800}, 8 * time.Minute},
		{[3]int{1000, 500, 500}, 8 * time.Minute},
		{[3]int{80, 80, 40}, 10 * time.Minute},
		{[3]int{8, 8, 4}, 5 * time.Minute},
		{[3]int{6, 5, 5}, 5 * time.Minute},
	} {
		t.Run(fmt.Sprint(c.sizes), func(t *testing.T) {
			w := newZones(t, c.sizes)
			seats, floor, began := len(w.machines), w.limits.Floor, w.now
			for w.rollout(fiveMinutes); w.fleet.Rollout.active(); {
				w.step()
				var well [3]int
				for i, h := range w.health() {
					if s := w.fleet.Seats[i]; s.State != manifest.Out && w.fleet.Well(s, h) {
						well[w.machines[i].zone]++
					}
				}
				for zone, size := range c.sizes {
					least := min(floor, seats-size-max(1, floor/32))
					if left := well[0] + well[1] + well[2] - well[zone]; left < least {
						t.Fatalf("after %v, losing zone %d would leave %d well seats, under %d", w.now.Sub(began), zone, left, least)
					}
				}
			}
			took := w.now.Sub(began)
			if t.Log("took", took); took > c.within || w.liveOn(releaseB) != seats || w.undrained > 0 {
				t.Errorf("%d seats moved, %d of them without draining", w.liveOn(releaseB), w.undrained)
			}
		})
	}
}

func TestARolloutSaysWhatHoldsItBack(t *testing.T) {
	want := func(w *world, after time.Duration, words string) {
		t.Helper()
		w.run(after)
		if got := w.fleet.Holdup(w.now, w.health(), w.limits); !strings.Contains(got, words) || words == "" && got != "" {
			t.Errorf("got %q, want %q", got, words)
		}
	}
	w := newZones(t, [3]int{80, 80, 40})
	want(w, 0, "")
	w.rollout(api.Rollout{Release: releaseB, Waves: 1})
	want(w, time.Second, "than the floor of 120")
	want(w, 30*time.Second, `losing zone "1" would leave 120 well seats for a floor of 120, so only 3 in other zones`)
	w.await(api.Done)
	want(w, 0, "")

	w = newWorld(t, 240)
	w.rollout(api.Rollout{Release: releaseB, Waves: 24})
	want(w, 31*time.Second, "until wave 1 serves")

	w = newWorld(t, 240)
	w.rollout(fiveMinutes)
	want(w, 31*time.Second, "")
}
