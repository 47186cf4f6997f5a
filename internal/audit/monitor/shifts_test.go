package monitor_test

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A night is a pooled world whose second pool has just sent most of its seats to sleep.
type night struct {
	*world
	asleep   manifest.Roster
	watching bool
}

// startNight first rolls the second pool out to a release, unless it runs that.
func startNight(t *testing.T, release uint8, watching bool) *night {
	n := &night{world: newPooledWorld(t), watching: watching}
	for i := 100; i < 120 && release != 1; i += 2 {
		n.wave(i, i+2, 1, release)
	}
	n.Log.Update(func(m *manifest.Manifest) {
		table, _ := pool.TableOf(m.Approval)
		table.Pools[1].Shifts = viewtest.Nights(20, 4)
		n.ApprovePools(m, table)
	})
	n.pass(n.now().Truncate(24 * time.Hour).Add(24*time.Hour + 3*time.Minute).Sub(n.now()))
	pools, _ := pool.All(n.Log.Manifest(), 1)
	n.asleep = pools[1].Roster.Without(pools[1].At(n.now()).Roster)
	n.setSleepers(manifest.SeatEntry{})
	n.pass(time.Hour)
	return n
}

func (n *night) pass(d time.Duration) {
	if n.wait(d); n.watching {
		n.wantAlerts(n.once())
	}
}

func (n *night) setSleepers(e manifest.SeatEntry) {
	n.Log.Update(func(m *manifest.Manifest) {
		for _, seat := range n.asleep.Seats() {
			m.Seats[seat] = e
		}
	})
}

// wake returns the first report of the day shift, whose seats came back on that release.
func (n *night) wake(release uint8) *monitor.Report {
	n.pass(6*time.Hour + 30*time.Minute)
	n.setSleepers(manifest.SeatEntry{State: manifest.Live, Release: release})
	if n.watching {
		n.once()
	}
	n.wait(30 * time.Minute)
	return n.once()
}

func TestSeatsThatWakeOnAnOlderReleaseAreAnAlert(t *testing.T) {
	for _, watching := range []bool{true, false} {
		n := startNight(t, 3, watching)
		want := []monitor.Kind{monitor.KindOldRelease}
		if watching { // It has seen the night's few seats stay ahead for ten minutes.
			want = slices.Insert(want, 0, monitor.KindLent)
		}
		n.wantAlerts(n.wake(1), want...)
	}
}

func TestSeatsThatWakeOnTheNightsNewReleaseAreNoAlert(t *testing.T) {
	for _, watching := range []bool{true, false} {
		n := startNight(t, 1, watching)
		for _, seat := range manifest.FirstSeats(120).Without(manifest.FirstSeats(100)).Without(n.asleep).Seats() {
			n.wave(int(seat), int(seat)+1, 1, 3)
		}
		n.wantAlerts(n.wake(3))
	}
}

func TestATrialThatHaltsInTheChangeOfShiftIsNoAlert(t *testing.T) {
	n := startNight(t, 1, true)
	n.pass(6*time.Hour + 30*time.Minute)
	n.setSleepers(manifest.SeatEntry{State: manifest.Live, Release: 1})
	seat := int(n.asleep.Seats()[0])
	n.wave(seat, seat+1, 1, 3)
	n.set(seat, seat+1, manifest.Out, 0)
	n.set(seat, seat+1, manifest.Live, 1)
	n.wantAlerts(n.once())
}

func TestARolloutThatRunsIntoTheMorningIsNoAlert(t *testing.T) {
	n := startNight(t, 1, true)
	n.pass(6*time.Hour + 30*time.Minute)
	n.setSleepers(manifest.SeatEntry{State: manifest.Live, Release: 1})
	n.pass(6 * time.Minute) // phones draw the day's seats from 07:40
	seat := int(manifest.FirstSeats(120).Without(manifest.FirstSeats(100)).Without(n.asleep).Seats()[0])
	n.set(seat, seat+1, manifest.Draining, 1)
	n.set(seat, seat+1, manifest.Out, 0)
	n.once()
	n.wait(2 * time.Minute)
	n.once()
	n.set(seat, seat+1, manifest.Live, 3)
	n.wantAlerts(n.once())
}

func TestANewMonitorExcusesARolloutInAnyPool(t *testing.T) {
	for first, release := range map[int]uint8{0: 0, 100: 1} {
		w := newPooledWorld(t)
		w.wait(time.Hour)
		w.wave(first, first+2, release, release+2)
		w.dir = t.TempDir()
		w.wantAlerts(w.once())
	}
}
